package dev.tidepool.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.env.Role;
import dev.tidepool.env.Scheduler;
import dev.tidepool.rpc.PathProbe;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.transport.system.Endpoint;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(30)
class AddressBookTest {
    private final AtomicLong nowNs = new AtomicLong();
    private byte requests;
    private final AtomicInteger lookUpsOfFirst = new AtomicInteger();

    @Test
    void inALargeBookANameIsLookedUpAgainOnlyWhenItsNodeStopsAnswering() throws InterruptedException {
        try (var book = new AddressBook(nowNs::get, this::portCountsLookUps)) {
            for (int node = 2_800; node >= 1; node--) {
                book.put(node, "n" + node + ":7400");
            }
            awaitPortOfFirst(book, 1);

            for (int use = 0; use < 100; use++) {
                book.answered(1, PathProbe.NO_TAG);
                nowNs.addAndGet(Scheduler.SECOND);
                var unused = book.get(1);
                Thread.sleep(1);
            }
            assertThat(lookUpsOfFirst).hasValue(1);

            nowNs.addAndGet(Scheduler.SECOND);
            awaitPortOfFirst(book, 2);
            assertThat(lookUpsOfFirst).hasValue(2);
        }
    }

    @Test
    void aCredentialKeepsItsHolderFromRemovedNodes(@TempDir Path folder) throws IOException {
        ClusterFile cluster = ClusterFile.generate(1, true, List.of(new ClusterFile.Seed("n1", "127.0.0.1:7400")))
                .withRemoved(List.of("lost"));
        Credential credential = Credential.issue(cluster, Role.SERVER, "s1", 0, Instant.now());
        Path file = folder.resolve("s1.credential");
        CredentialFile.of(cluster, credential)
                .with(credential)
                .withSeeds(cluster.seeds())
                .write(file);
        try (var book = AddressBook.of(AccessFile.read(file))) {
            book.put(NodeInfo.idOf("lost"), "127.0.0.2:7400");
            assertThat(book.get(NodeInfo.idOf("lost"))).isNull();
            assertThat(book.get(NodeInfo.idOf("n1"))).isNotNull();
        }
    }

    @Test
    void onlyALiteralAddressIsResolvedByTheCaller() throws InterruptedException {
        Thread caller = Thread.currentThread();
        var byCaller = new ArrayList<String>();
        try (var book = new AddressBook(nowNs::get, address -> {
            if (Thread.currentThread().equals(caller)) {
                byCaller.add(address);
            }
            return List.of();
        })) {
            var all = List.of("127.0.0.1:1", "[::1]:1", "127.0.0.1.:1", "127.0.0.01:1", "127.0.0.256:1", "n1:1");
            all.forEach(address -> book.put(all.indexOf(address), address));
            assertThat(byCaller).containsExactly("127.0.0.1:1", "[::1]:1");
            while (book.unresolved().size() < all.size()) {
                Thread.sleep(1);
            }
            assertThat(book.unresolved()).containsExactlyInAnyOrderElementsOf(all);
        }
    }

    @Test
    void aNameThatIsWantedPassesSlowOnes() throws InterruptedException {
        var never = new CompletableFuture<List<InetSocketAddress>>();
        try (var book = new AddressBook(
                nowNs::get,
                address -> address.startsWith("far")
                        ? never.join()
                        : List.of(endpoint(1).toSocketAddress()))) {
            for (int node = 2; node < 20; node++) {
                book.put(node, "far" + node + ":7400");
                assertThat(book.get(node)).isNull();
            }
            book.put(1, "near:7400");
            awaitPortOfFirst(book, 1);
            assertThat(book.found()).containsOnlyKeys("near:7400");
        } finally {
            never.complete(List.of());
        }
    }

    @Test
    void whatWasFoundBeforeIsUsedWithNoLookUp() {
        String earlier = AddressBook.textOf(endpoint(1).toSocketAddress());
        try (var book = new AddressBook(nowNs::get, address -> List.of())) {
            book.remember(Map.of("n1:7400", earlier));
            book.put(1, "n1:7400");
            assertThat(book.get(1)).isEqualTo(endpoint(1));
        }
    }

    @Test
    void ofTwoAddressesTheOneThatAnswersStaysInUse() throws InterruptedException {
        var answer = new AtomicReference<>(List.of(1, 2));
        try (var book = new AddressBook(nowNs::get, address -> {
            return answer.get().stream()
                    .map(port -> endpoint(port).toSocketAddress())
                    .toList();
        })) {
            book.put(1, "n1:7400");
            awaitPortOfFirst(book, 1);
            book.answered(1, trials(book).get(1).tag());
            assertThat(book.get(1)).isEqualTo(endpoint(2));
            assertThat(trials(book)).isEmpty();

            answer.set(List.of(3, 2));
            nowNs.addAndGet(60 * Scheduler.SECOND);
            while (!tried(book).contains(endpoint(3))) {
                assertThat(book.get(1)).isEqualTo(endpoint(2));
                Thread.sleep(1);
            }
            assertThat(book.found())
                    .containsValue(AddressBook.textOf(endpoint(2).toSocketAddress()));
        }
    }

    @Test
    void bothAreTriedAtOnceWhileNeitherHasAnswered() throws InterruptedException {
        try (var book = bookOfTwoAddresses()) {
            assertThat(tried(book)).containsExactly(endpoint(1), endpoint(2));

            book.answered(1, PathProbe.NO_TAG);
            nowNs.addAndGet(25 * Scheduler.MS);
            var trials = trials(book);
            assertThat(trials).as("only an echo tells which address works").hasSize(2);

            book.answered(1, trials.get(1).tag());
            assertThat(book.get(1)).isEqualTo(endpoint(2));
            nowNs.addAndGet(99 * Scheduler.MS);
            assertThat(tried(book)).isEmpty();

            nowNs.addAndGet(Scheduler.MS);
            assertThat(tried(book)).as("that one has fallen silent").containsExactly(endpoint(1), endpoint(2));
        }
    }

    @ParameterizedTest
    @CsvSource({"99, 1", "100, 2"})
    void theAddressInUseIsLeftOnlyForOneThatIsMuchQuicker(int lagMs, int port) throws InterruptedException {
        try (var book = bookOfTwoAddresses()) {
            var trials = trials(book);
            book.answered(1, trials.get(1).tag());
            nowNs.addAndGet(lagMs * Scheduler.MS);
            book.answered(1, trials.get(0).tag());
            assertThat(book.get(1)).isEqualTo(endpoint(port));
        }
    }

    @Test
    void aDeadAddressGetsFewEchoesThoughItsNodeOftenPauses() throws InterruptedException {
        try (var book = bookOfTwoAddresses()) {
            int toDead = 0;
            for (int pause = 0; pause < 100; pause++) {
                assertThat(book.get(1)).isEqualTo(endpoint(1));
                nowNs.addAndGet(100 * Scheduler.MS);
                var trials = trials(book);
                book.answered(1, trials.get(0).tag());
                toDead += trials.size() - 1;
            }
            assertThat(toDead).isBetween(10, 20);
        }
    }

    @ParameterizedTest
    @CsvSource({"true, 2", "false, 1"})
    void aSmallRequestThatIsRepeatedLeavesANarrowAddressForAWideOne(boolean secondIsWide, int port)
            throws InterruptedException {
        try (var book = bookOfTwoAddresses()) {
            for (int repeat = 0; repeat < 4; repeat++) {
                for (var trial : book.takeTrials(1, new byte[1])) {
                    if (!trial.large() || (secondIsWide && trial.address().equals(endpoint(2)))) {
                        book.answered(1, trial.tag());
                    }
                }
                nowNs.addAndGet(100 * Scheduler.MS);
            }
            assertThat(book.get(1)).isEqualTo(endpoint(port));
        }
    }

    @Test
    void aDeadNodeGetsNoLargeEchoes() throws InterruptedException {
        try (var book = bookOfTwoAddresses()) {
            for (int repeat = 0; repeat < 20; repeat++) {
                assertThat(book.takeTrials(1, new byte[1])).noneMatch(AddressChoice.Trial::large);
                nowNs.addAndGet(100 * Scheduler.MS);
            }
        }
    }

    private AddressBook bookOfTwoAddresses() throws InterruptedException {
        var book = new AddressBook(
                nowNs::get,
                address -> List.of(endpoint(1).toSocketAddress(), endpoint(2).toSocketAddress()));
        book.put(1, "n1:7400");
        awaitPortOfFirst(book, 1);
        return book;
    }

    /** Each is for a new, small request. */
    private List<AddressChoice.Trial> trials(AddressBook book) {
        return book.takeTrials(1, new byte[] {requests++});
    }

    private List<Endpoint> tried(AddressBook book) {
        return trials(book).stream().map(AddressChoice.Trial::address).toList();
    }

    private static Endpoint endpoint(int port) {
        return Endpoint.of(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
    }

    private List<InetSocketAddress> portCountsLookUps(String address) {
        int port = address.equals("n1:7400") ? lookUpsOfFirst.incrementAndGet() : 7400;
        return List.of(endpoint(port).toSocketAddress());
    }

    private static void awaitPortOfFirst(AddressBook book, int port) throws InterruptedException {
        while (!endpoint(port).equals(book.get(1))) {
            Thread.sleep(1);
        }
    }
}

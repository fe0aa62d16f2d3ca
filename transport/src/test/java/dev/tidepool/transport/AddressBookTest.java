package dev.tidepool.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.env.Scheduler;
import dev.tidepool.transport.system.Endpoint;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class AddressBookTest {
    private final AtomicLong nowNs = new AtomicLong();
    private final AtomicInteger lookUpsOfFirst = new AtomicInteger();

    @Test
    void inALargeBookANameIsLookedUpAgainOnlyWhenItsNodeStopsAnswering() throws InterruptedException {
        try (var book = new AddressBook(nowNs::get, this::portCountsLookUps)) {
            for (int node = 2_800; node >= 1; node--) {
                book.put(node, "n" + node + ":7400");
            }
            awaitPortOfFirst(book, 1);

            for (int use = 0; use < 100; use++) {
                book.answered(1, endpoint(1));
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
                assertThat(book.get(node)).isEmpty();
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
            assertThat(book.get(1)).containsExactly(endpoint(1));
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
            nowNs.addAndGet(2 * Scheduler.SECOND);
            awaitPortOfFirst(book, 2);
            book.answered(1, endpoint(2));
            assertThat(book.get(1)).containsExactly(endpoint(2));

            answer.set(List.of(3, 2));
            nowNs.addAndGet(60 * Scheduler.SECOND);
            awaitPortOfFirst(book, 3);
            assertThat(book.found())
                    .containsValue(AddressBook.textOf(endpoint(2).toSocketAddress()));
        }
    }

    @Test
    void bothAreTriedAtOnceWhileNeitherHasAnswered() throws InterruptedException {
        try (var book = new AddressBook(
                nowNs::get,
                address -> List.of(endpoint(1).toSocketAddress(), endpoint(2).toSocketAddress()))) {
            book.put(1, "n1:7400");
            awaitPortOfFirst(book, 1);
            assertThat(book.get(1)).containsExactly(endpoint(1), endpoint(2));

            book.answered(1, endpoint(3));
            assertThat(book.get(1)).as("a third source tells nothing").containsExactly(endpoint(1), endpoint(2));

            book.answered(1, endpoint(2));
            assertThat(book.get(1)).containsExactly(endpoint(2));

            nowNs.addAndGet(100 * Scheduler.MS);
            assertThat(book.get(1)).as("that one has fallen silent").containsExactly(endpoint(1), endpoint(2));
        }
    }

    private static Endpoint endpoint(int port) {
        return Endpoint.of(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
    }

    private List<InetSocketAddress> portCountsLookUps(String address) {
        int port = address.equals("n1:7400") ? lookUpsOfFirst.incrementAndGet() : 7400;
        return List.of(endpoint(port).toSocketAddress());
    }

    private static void awaitPortOfFirst(AddressBook book, int port) throws InterruptedException {
        while (!book.get(1).contains(endpoint(port))) {
            Thread.sleep(1);
        }
    }
}

package dev.tidepool.harborline;

import static dev.tidepool.harborline.CuttableServer.TIDEPOOL;
import static dev.tidepool.harborline.Servers.NAMES;
import static dev.tidepool.harborline.Servers.VOLUME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.cli.local.TestCluster;
import dev.tidepool.client.Reply;
import dev.tidepool.client.TidepoolClient;
import dev.tidepool.creation.NewVolume;
import dev.tidepool.csv.Node;
import dev.tidepool.csv.Server;
import dev.tidepool.harborline.Hosts.Ack;
import dev.tidepool.workload.format.Fleet;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Seven Tidepool nodes and three storage servers, each a process, under writes that never pause. */
@Execution(ExecutionMode.CONCURRENT)
final class FailoverTest {
    private static final int NODES = 7;
    private static final int WRITES_AS_PROOF = 20;
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    @TempDir
    private Path folder;

    @AutoClose
    private TestCluster cluster;

    @AutoClose
    private TidepoolClient tidepool;

    @AutoClose
    private Servers servers;

    @AutoClose
    private Hosts hosts;

    private record Roles(String primary, String secondary, String spare) {}

    private interface Fault {
        void strike(Roles roles) throws Exception;
    }

    @BeforeEach
    void start() throws Exception {
        var fleet = new Fleet(
                IntStream.range(0, NODES)
                        .mapToObj(n -> new Node("n" + n, "z", "r" + n, "m" + n, ""))
                        .toList(),
                NAMES.stream()
                        .map(name -> new Server(name, "z", "r" + NAMES.indexOf(name)))
                        .toList());
        cluster = TestCluster.start(fleet, 1, folder, System.err::println);
        tidepool = TidepoolClient.open(cluster.filePath());
        servers = new Servers(folder, cluster.filePath());
        await(
                "the volume",
                () -> tidepool.create(new NewVolume(VOLUME, "east", "west"))
                                .join()
                                .route()
                        != null);
        servers.mend();
        var open = new Message(Message.Kind.OPEN, VOLUME, "host", 0, 0, Block.blank(0));
        Message opened = awaitValue("the first epoch", () -> servers.network().call("east", open));
        hosts = new Hosts(servers.network(), opened.firstEpoch());
    }

    @Test
    void noAcknowledgedBlockIsLostAndOnlyOneCopyTakesWrites() throws Exception {
        survive("primary killed", roles -> servers.kill(roles.primary));
        survive("secondary killed", roles -> servers.kill(roles.secondary));
        survive("primary's packets to the secondary lost", roles -> servers.cut(roles.primary, roles.secondary));
        survive("secondary's packets to the primary lost", roles -> servers.cut(roles.secondary, roles.primary));
        survive("primary heard only by hosts", roles -> {
            for (String deaf : List.of(TIDEPOOL, roles.secondary, roles.spare)) {
                servers.cut(roles.primary, deaf);
            }
        });
        survive("attach unanswered, then the pair cut", this::cutAfterUnansweredAttach);

        awaitHealthyPair();
        IntStream.range(0, NODES).forEach(n -> cluster.node(n).kill());
        long downNs = System.nanoTime();
        // Long enough for any timeout of the sample's to have passed.
        Thread.sleep(Steward.PEER_LOST_AFTER.multipliedBy(3).toMillis());
        report("every Tidepool node killed", downNs);

        assertEveryBlockReadsBack();
        assertOneWriterAtATime(hosts.acks());
        for (String server : NAMES) {
            assertThat(folder.resolve(server).resolve("tidepool-locations"))
                    .content(StandardCharsets.ISO_8859_1)
                    .contains(VOLUME);
        }
        cluster.requireNoCrash();
        System.out.printf("%,d acknowledged writes, none lost%n", hosts.acks().size());
    }

    /** The primary still has a record in which it is alone, while its recruit has the right to promote. */
    private void cutAfterUnansweredAttach(Roles roles) throws Exception {
        servers.kill(roles.spare);
        servers.kill(roles.secondary);
        awaitWrites();
        servers.cut(TIDEPOOL, roles.primary);
        servers.start(roles.spare);
        var primaryDisk = new Disk(folder.resolve(roles.primary).resolve(VOLUME));
        await("the recruit", () -> primaryDisk.standing().recruit() != null);
        // A primary that hears nothing cannot finish its attach. Here it takes effect, as if only the answer were lost.
        long epoch = primaryDisk.standing().epoch();
        await(
                "the attach",
                () -> tidepool.blocking().attach(VOLUME, roles.primary, epoch, roles.spare) instanceof Reply.Answered);
        servers.cut(roles.primary, roles.spare);
        await("the recruit to take writes", () -> hosts.acks().stream().anyMatch(ack -> ack.epoch() > epoch + 1));
    }

    private void survive(String name, Fault fault) throws Exception {
        Roles roles = awaitHealthyPair();
        long struckNs = System.nanoTime();
        fault.strike(roles);
        report(name, struckNs);
        assertEveryBlockReadsBack();
        servers.mend();
    }

    private void report(String fault, long struckNs) throws Exception {
        awaitWrites();
        long[] timesNs =
                hosts.acks().stream().mapToLong(Ack::answeredNs).sorted().toArray();
        long stallNs = IntStream.range(1, timesNs.length)
                .filter(i -> timesNs[i] > struckNs)
                .mapToLong(i -> timesNs[i] - timesNs[i - 1])
                .max()
                .orElseThrow();
        System.out.printf(
                "%-42s longest stall %,6d ms%n",
                fault, Duration.ofNanos(stallNs).toMillis());
    }

    private Roles awaitHealthyPair() throws Exception {
        VolumeRecord pair = awaitValue("writes to a pair", () -> {
            VolumeRecord record = record();
            long writes = hosts.acks().stream()
                    .filter(ack -> ack.epoch() == record.epoch())
                    .count();
            return record.secondary() != null && writes >= WRITES_AS_PROOF ? Optional.of(record) : Optional.empty();
        });
        String spare =
                NAMES.stream().filter(name -> !pair.hasCopyOn(name)).findAny().orElseThrow();
        return new Roles(pair.primary(), pair.secondary(), spare);
    }

    private void awaitWrites() throws Exception {
        long sinceNs = System.nanoTime();
        await(
                "writes",
                () -> hosts.acks().stream()
                                .filter(ack -> ack.sentNs() > sinceNs)
                                .count()
                        >= WRITES_AS_PROOF);
    }

    private void assertEveryBlockReadsBack() throws Exception {
        for (int index : IntStream.range(0, Block.PER_VOLUME).toArray()) {
            await("block " + index, () -> {
                List<Ack> acks = hosts.acks();
                return hosts.readsBack(acks.get(acks.size() - 1).server(), index);
            });
        }
    }

    /** Once a server has acknowledged a write, no other acknowledges a later one, except in a later epoch. */
    private static void assertOneWriterAtATime(List<Ack> acks) {
        var firstByEpoch = new TreeMap<Long, Ack>();
        acks.forEach(ack -> firstByEpoch.putIfAbsent(ack.epoch(), ack));
        for (Ack ack : acks) {
            assertThat(ack.server())
                    .as("the writer of epoch %d", ack.epoch())
                    .isEqualTo(firstByEpoch.get(ack.epoch()).server());
            assertThat(firstByEpoch.tailMap(ack.epoch(), false).values())
                    .as("writes of later epochs that ended before %s began", ack)
                    .noneMatch(later -> later.answeredNs() < ack.sentNs());
        }
    }

    private VolumeRecord record() throws Exception {
        return awaitValue(
                "a read",
                () -> tidepool.blocking().read(VOLUME) instanceof Reply.Ok ok
                        ? Optional.of(ok.record())
                        : Optional.empty());
    }

    private void await(String what, Callable<Boolean> condition) throws Exception {
        awaitValue(what, () -> Optional.of(condition.call()).filter(holds -> holds));
    }

    private <T> T awaitValue(String what, Callable<Optional<T>> attempt) throws Exception {
        long deadlineNs = System.nanoTime() + PATIENCE.toNanos();
        while (System.nanoTime() - deadlineNs < 0) {
            Optional<T> value = attempt.call();
            if (value.isPresent()) {
                return value.get();
            }
            Thread.sleep(50);
        }
        throw new AssertionError("waited in vain for " + what + ". The servers' log:\n" + servers.log());
    }
}

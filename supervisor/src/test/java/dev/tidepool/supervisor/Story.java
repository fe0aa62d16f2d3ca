package dev.tidepool.supervisor;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.CatalogEntry;
import dev.tidepool.cell.Condition;
import dev.tidepool.cell.GuardedKeys;
import dev.tidepool.cell.LastServed;
import dev.tidepool.cell.Location;
import dev.tidepool.cell.Transaction;
import dev.tidepool.cell.Verdict;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.client.Reply;
import dev.tidepool.driver.Effort;
import dev.tidepool.testing.Seeds;
import dev.tidepool.wire.Bytes;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;

/** Three supervised servers and one volume, in simulated time. Hosts use every server that answers, and check each read. */
final class Story {
    static final int BLOCKS = 64;
    static final String CELL = "cell";

    final Random random;
    final List<SimulatedServer> servers = new ArrayList<>();
    final List<String> log = new ArrayList<>();

    /** Pairs of a sender and a receiver. */
    final Set<List<String>> cuts = new HashSet<>();

    private final TreeMap<Long, List<Runnable>> events = new TreeMap<>();
    private long[] acknowledged = new long[BLOCKS];
    VolumeRecord record = new VolumeRecord(1, "a", "b");
    CatalogEntry entry = naming(1);
    long cluster = 1;
    long firstEpoch;
    Bytes size = Bytes.utf8("1M");
    Bytes lastServed = Bytes.EMPTY;
    Bytes restoredFrom = Bytes.EMPTY;
    Bytes moveTo = Bytes.EMPTY;

    /** Whether the keys cannot grow by as much as last-served takes. */
    boolean keysAreFull;

    /** Whether hosts only read. */
    boolean quiet;

    Silence silence = Silence.USUAL;
    long renewalGapMs;
    long nowMs = 10_000;
    long writes;
    private long writtenInEpoch;

    /** Whether messages are lost, repeated and held up for seconds, and disks and drivers fail. */
    boolean rough;

    Story(long seed) {
        random = new Random(Seeds.shifted(seed));
        for (String name : List.of("a", "b", "c")) {
            servers.add(new SimulatedServer(name, this));
        }
    }

    SimulatedServer server(String name) {
        return servers.get(name.charAt(0) - 'a');
    }

    SimulatedServer primary() {
        return server(record.primary());
    }

    SimulatedServer secondary() {
        return server(Objects.requireNonNull(record.secondary()));
    }

    Story run(long ms) {
        assertThat(nowMs).as("the time of a story that waits in vain").isLessThan(600_000);
        for (long end = nowMs + ms; nowMs < end; nowMs += 10) {
            while (!events.isEmpty() && events.firstKey() <= nowMs) {
                events.pollFirstEntry().getValue().forEach(Runnable::run);
            }
            for (SimulatedServer server : servers) {
                server.tick();
                use(server);
            }
        }
        return this;
    }

    boolean mishap(int oneIn) {
        return rough && random.nextInt(oneIn) == 0;
    }

    void soon(Runnable event) {
        events.computeIfAbsent(nowMs + 1 + random.nextInt(mishap(40) ? 5_000 : 20), time -> new ArrayList<>())
                .add(event);
    }

    void carry(String from, String to, Runnable arrival) {
        if (!cuts.contains(List.of(from, to)) && !mishap(10)) {
            do {
                soon(arrival);
            } while (mishap(4));
        }
    }

    void switchOver() {
        record = new VolumeRecord(record.epoch() + 2, secondary().name, record.primary());
    }

    static CatalogEntry naming(long firstEpoch) {
        return new CatalogEntry(1, firstEpoch, -1, 0, new Location(-1, 0, List.of(1, 2, 3, 4, 5, 6, 7)));
    }

    void reuseName(String primary, String secondary) {
        record = new VolumeRecord(record.epoch() + 2, primary, secondary);
        entry = naming(record.epoch());
        loseKeys();
        acknowledged = new long[BLOCKS];
    }

    void loseKeys() {
        firstEpoch = 0;
        lastServed = Bytes.EMPTY;
    }

    /** Hosts expect no more than this server has. */
    void acceptLossBeyond(SimulatedServer server) {
        acknowledged =
                server.image().blocks().stream().mapToLong(Long::longValue).toArray();
    }

    Reply decide(Action action) {
        if (entry.location() == null) {
            return new Reply.NotApplied(Reply.Reason.NO_SUCH_VOLUME, Duration.ZERO, Effort.NONE);
        }
        long epoch = record.epoch();
        if (action instanceof Action.Attach attach && server(attach.secondary()).barred) {
            return new Reply.Refused(Verdict.BARRED, record, List.of(), Effort.NONE);
        } else if (action instanceof Action.Promote promote
                && promote.epoch() == epoch
                && record.hasCopyOn(promote.server())) {
            record = new VolumeRecord(epoch + 1, promote.server(), null);
        } else if (action instanceof Action.Attach attach && attach.epoch() == epoch) {
            record = new VolumeRecord(epoch + 1, record.primary(), attach.secondary());
        } else if (action instanceof Action.Switchover swap && swap.epoch() == epoch) {
            switchOver();
        } else if (action instanceof Transaction put && put.conditions().contains(new Condition.EpochIs(epoch))) {
            Bytes value = put.writes().get(0).value();
            if (put.conditions().stream()
                    .anyMatch(each -> each instanceof Condition.Holds holds
                            && !holds.value().equals(lastServed))) {
                return new Reply.Refused(Verdict.REFUSED, record, List.of(), Effort.NONE);
            } else if (put.writes().get(0).key().equals(GuardedKeys.SIZE)) {
                size = value;
            } else if (!LastServed.isPutBy(put)) {
                firstEpoch = Long.parseLong(new String(value.toArray(), StandardCharsets.UTF_8));
            } else if (keysAreFull && value.size() > lastServed.size()) {
                return new Reply.Refused(Verdict.TOO_LARGE, record, List.of(), Effort.NONE);
            } else {
                lastServed = value;
            }
        } else if (!action.readOnly()) {
            return new Reply.Refused(Verdict.REFUSED, record, List.of(), Effort.NONE);
        }
        var values =
                List.of(Bytes.utf8(firstEpoch == 0 ? "" : "" + firstEpoch), size, lastServed, restoredFrom, moveTo);
        List<Bytes> asked = action instanceof Transaction transaction ? transaction.reads() : List.of();
        return new Reply.Ok(
                record,
                asked.stream()
                        .map(key -> values.get(Facts.READ.reads().indexOf(key)))
                        .toList(),
                Effort.NONE);
    }

    private void use(SimulatedServer server) {
        SimulatedDriver driver = server.driver;
        if (firstEpoch == 0 || driver.servedFirstEpoch != firstEpoch) {
            return;
        }
        if (!Arrays.equals(driver.blocks, acknowledged)) {
            server.refuseRead(() -> {
                throw new AssertionError("what " + server.name + " serves is stale, after\n" + String.join("\n", log));
            });
        }
        int block = random.nextInt(BLOCKS);
        if (!quiet && driver.write(block, writes + 1)) {
            acknowledged[block] = ++writes;
            long epoch = server.disk.record().epoch();
            if (epoch < writtenInEpoch) {
                throw new AssertionError(server.name + " acknowledged a write in a past epoch, after " + log);
            }
            writtenInEpoch = epoch;
        }
    }
}

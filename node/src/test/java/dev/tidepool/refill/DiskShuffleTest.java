package dev.tidepool.refill;

import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.antientropy.FillNews;
import dev.tidepool.antientropy.SyncRequest;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Seat;
import dev.tidepool.cell.Transaction;
import dev.tidepool.consensus.Consensus;
import dev.tidepool.consensus.Fills;
import dev.tidepool.consensus.Standing;
import dev.tidepool.driver.Outcome;
import dev.tidepool.member.ReplicaRow;
import dev.tidepool.member.Replicas;
import dev.tidepool.repair.Pool;
import dev.tidepool.repair.batch.StepBatch;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.MethodCode;
import dev.tidepool.testing.Seeds;
import dev.tidepool.testing.SimStorage;
import dev.tidepool.testing.Slow;
import dev.tidepool.wire.Bytes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * One cell, whose nodes each have several disks and start on any of them. Few run at a time, so that quorums barely meet.
 * Only the first node's disks are ever cloned, so every answer must be right. {@code -Dshuffles=N} tries more seeds.
 */
@Slow
class DiskShuffleTest {
    private static final int NODES = 8;
    private static final int ROUNDS = 14;
    private static final Bytes KEY = Bytes.utf8("key");

    private final Map<Integer, List<SimStorage>> disks = new HashMap<>();
    private final Map<Long, CellState> decided = new HashMap<>();
    private final List<Integer> nodes = new ArrayList<>();

    /** The last confirmed value, and those of the writes that got no answer. */
    private Bytes confirmed = Bytes.EMPTY;

    private final Set<Bytes> unanswered = new HashSet<>();
    private Random random;
    private Pool pool;
    private long cell;

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("shuffles", 40));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void noWriteIsLostAndFourSeatsMakeTheCellWhole(long seed) {
        random = new Random(new SplittableRandom(Seeds.shifted(seed)).nextLong());
        pool = new Pool(seed, NODES, NODES, 1, 1);
        cell = pool.routes.get(0).cell();
        nodes.addAll(pool.members(0));
        nodes.forEach(node -> disks.put(node, new ArrayList<>(List.of(pool.storage(node)))));
        int swapsInTen = random.nextInt(3) * 3;
        for (int round = 0; round < ROUNDS; round++) {
            cutSomething(random.nextInt(10) < swapsInTen);
            shuffle();
            pool.clock.runFor(random.nextBoolean() ? 3 * SECOND : random.nextInt(2_000) * MS);
            readAndWrite(Bytes.utf8("round " + round));
        }
        pool.network.heal();
        nodes.stream().filter(node -> !pool.running.containsKey(node)).forEach(pool::start);
        pool.clock.runFor(30 * SECOND);
        readAndWrite(Bytes.utf8("last"));
        // A cell that is left with four seats is refused by `recover`, so a vouch must be enough.
        pool.running.values().forEach(each -> each.node().diskCheck().vouch(true));
        for (int seconds = 0; seconds < 90 && !isWhole() && !isLost(); seconds++) {
            pool.clock.runFor(SECOND);
        }
        assertThat(isWhole() || isLost())
                .as("whole or lost, with %s and %s", standings(), fills())
                .isTrue();
    }

    private boolean isLost() {
        return standings().stream().filter(Standing::votes).count() < Seat.MAJORITY;
    }

    private void cutSomething(boolean allowsSwaps) {
        pool.network.heal();
        pool.network.cutMethod(MethodCode.WITNESS_TICK.code);
        if (!allowsSwaps) {
            pool.network.cutMethod(StepBatch.METHOD.code());
        }
        for (Method<?, ?> method : List.of(FillNews.METHOD, Consensus.DECIDE)) {
            if (random.nextBoolean()) {
                pool.network.cutMethod(method.code());
            }
        }
        if (random.nextInt(3) == 0) {
            pool.network.cutMethod(SyncRequest.METHOD.code());
        }
        if (random.nextInt(4) == 0) {
            pool.network.cut(some(2)::contains, some(3)::contains);
        }
        List<Integer> deaf = some(random.nextInt(3));
        pool.network.cut(from -> from == -1, deaf::contains);
    }

    private List<Integer> some(int count) {
        var order = new ArrayList<>(nodes);
        Collections.shuffle(order, random);
        return order.subList(0, count);
    }

    private void shuffle() {
        List<Integer> off = some(random.nextInt(4));
        for (int node : nodes) {
            boolean changes = random.nextInt(nodes.indexOf(node) < 3 ? 3 : 25) == 0;
            boolean reboots = random.nextInt(12) == 0;
            if (pool.running.containsKey(node) && (changes || reboots || off.contains(node))) {
                if (reboots) {
                    pool.losePower(node);
                } else {
                    pool.kill(node);
                }
            }
            if (!pool.running.containsKey(node) && !off.contains(node)) {
                pool.startOn(node, changes ? anotherDiskOf(node) : pool.storage(node));
            }
        }
    }

    private SimStorage anotherDiskOf(int node) {
        List<SimStorage> own = Objects.requireNonNull(disks.get(node));
        if (own.size() > 1 && random.nextInt(3) > 0) {
            return own.get(random.nextInt(own.size()));
        }
        var disk = new SimStorage(1, node, new SplittableRandom(random.nextLong()));
        if (node == nodes.get(0) && random.nextInt(4) > 0) {
            disk.disk().restore(pool.storage(node).disk().snapshot());
        }
        own.add(disk);
        return disk;
    }

    private void readAndWrite(Bytes value) {
        if (pool.run(0, Transaction.get(KEY)) instanceof Outcome.Answered read) {
            Bytes found = read.result().values().get(0);
            if (!unanswered.remove(found)) {
                assertThat(found).isEqualTo(confirmed);
            }
            confirmed = found;
        }
        if (pool.run(0, Transaction.put("s0", 1, KEY, value)) instanceof Outcome.Answered) {
            confirmed = value;
        } else {
            unanswered.add(value);
        }
        for (Pool.Running each : pool.running.values()) {
            CellState state = each.node().replicas().state(cell);
            if (state != null) {
                assertThat(decided.computeIfAbsent(state.slot(), slot -> state)).matches(state::isSameAs);
            }
        }
    }

    private List<Standing> standings() {
        return pool.newest(cell).membership().seats().stream()
                .map(seat -> {
                    Replicas replicas = pool.at(seat.node()).node().replicas();
                    ReplicaRow row = replicas.row(cell);
                    return row != null && seat.equals(row.seat()) ? replicas.standing(row) : Standing.VOID;
                })
                .toList();
    }

    private List<Fills> fills() {
        CellState newest = pool.newest(cell);
        return pool.members(0).stream()
                .map(node -> pool.at(node).node().replicas().fills().in(newest))
                .toList();
    }

    private boolean isWhole() {
        return standings().stream().allMatch(Standing::isProven)
                && (pool.newest(cell).isAnchored() || fills().stream().allMatch(Fills::isEmpty));
    }
}

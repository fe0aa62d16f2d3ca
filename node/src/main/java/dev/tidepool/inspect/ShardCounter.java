package dev.tidepool.inspect;

import dev.tidepool.catalog.Shards;
import dev.tidepool.cell.Amend;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Folding;
import dev.tidepool.cell.Location;
import dev.tidepool.cell.Seat;
import dev.tidepool.env.RetryHints;
import dev.tidepool.env.Scheduler;
import dev.tidepool.inspect.InspectMethods.NodeIds;
import dev.tidepool.inspect.ShardSizes.Size;
import dev.tidepool.member.Replicas;
import dev.tidepool.roster.RosterView;
import dev.tidepool.rpc.Nothing;
import dev.tidepool.rpc.Responder;
import dev.tidepool.store.Store;
import dev.tidepool.store.Table;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Counts the volumes that this node's catalog shards list, and how full the shards are. */
final class ShardCounter {
    /** In bytes of entries, about a millisecond of the loop. */
    private static final int SLICE_WEIGHT = 200_000;

    /** Reading an empty shard costs about as much as this many bytes do. A small cluster has thousands of them. */
    static final int LEAST_WEIGHT = 1_000;

    private final Store store;
    private final Replicas replicas;
    private final Scheduler scheduler;
    private final RosterView roster;
    private final Map<Integer, Counted> byShard = new HashMap<>();
    private final BitSet written = new BitSet();
    private final SharedWork<Nothing, ShardSizes> totals = new SharedWork<>(1, this::countAll);
    private final SharedWork<List<Integer>, ShardSizes> reach = new SharedWork<>(1, this::countOutOfReach);
    private int sliceWeight;
    private boolean outdated = true;

    private record Counted(long cell, int pledgeHash, Size size, int bytes, int tombstoneBytes) {}

    ShardCounter(Store store, Replicas replicas, RosterView roster, Scheduler scheduler) {
        this.store = store;
        this.replicas = replicas;
        this.scheduler = scheduler;
        this.roster = roster;
        replicas.listen((before, after) -> {
            int shard = after.state() == null ? -1 : Shards.numberOf(after.state());
            if (shard >= 0) {
                written.set(shard);
                outdated = true;
            }
        });
    }

    /**
     * How much of its room this node's fullest shard uses, but for tombstones that can be folded. It waits for no more
     * than one slice of a count, so with many shards it can be one call behind.
     */
    int fullestPercent() {
        if (outdated) {
            count(sizes -> {});
        }
        int most = byShard.values().stream()
                .mapToInt(each -> each.bytes() - each.tombstoneBytes())
                .reduce(0, Math::max);
        return Math.round(100f * most / Amend.roomBytes(true));
    }

    void count(Consumer<ShardSizes> done) {
        totals.ask(Nothing.NOTHING, done);
    }

    /**
     * Counts only the volumes that are listed on too few of the nodes that a survey can ask. A survey's totals cannot show
     * those that no member counted, since a cell that never won its name is counted in their place.
     */
    void serveOutOfReach(NodeIds present, Responder<ShardSizes> responder) {
        if (!reach.ask(present.nodes(), responder::answer)) {
            responder.busy(RetryHints.BUSY_MS);
        }
    }

    private void countOutOfReach(List<Integer> nodes, Consumer<ShardSizes> done) {
        var present = new HashSet<>(nodes);
        Predicate<Location> tooFew =
                listed -> listed.nodes().stream().filter(present::contains).count() < Seat.MAJORITY;
        pass(0, (shard, cell) -> read(cell, state -> Size.of(shard, state, tooFew)), new ArrayList<>(), done);
    }

    private void countAll(Nothing unused, Consumer<ShardSizes> done) {
        outdated = false;
        pass(0, this::total, new ArrayList<>(), done);
    }

    private void pass(
            int first, BiFunction<Integer, Long, @Nullable Size> measure, List<Size> sizes, Consumer<ShardSizes> done) {
        int shards = Shards.count(roster);
        int shard = first;
        for (sliceWeight = 0; shard < shards && sliceWeight < SLICE_WEIGHT; shard++) {
            Location location = roster.shard(shard);
            if (location != null && location.nodes().contains(replicas.node())) {
                Optional.ofNullable(measure.apply(shard, location.cell())).ifPresent(sizes::add);
            } else {
                byShard.remove(shard);
            }
        }
        if (shard < shards) {
            int next = shard;
            scheduler.after(Scheduler.MS, () -> pass(next, measure, sizes, done));
        } else {
            done.accept(new ShardSizes(sizes));
        }
    }

    /** Reads the shard again only after a vote or a decision in it. */
    private @Nullable Size total(int shard, long cell) {
        Counted counted = byShard.get(shard);
        int pledgeHash = Arrays.hashCode(store.get(Table.PLEDGES, cell));
        if (counted == null || written.get(shard) || counted.cell() != cell || counted.pledgeHash() != pledgeHash) {
            written.clear(shard);
            Counted fresh = read(cell, state -> {
                Size size = Size.of(shard, state, listed -> true);
                return new Counted(
                        cell, pledgeHash, size, state.keys().sizeBytes(), Folding.tombstoneBytes(state.keys()));
            });
            counted = byShard.compute(shard, (number, before) -> fresh);
        }
        return counted == null ? null : counted.size();
    }

    private <T> @Nullable T read(long cell, Function<CellState, T> measure) {
        sliceWeight += LEAST_WEIGHT;
        CellState decided = replicas.state(cell);
        if (decided == null) {
            return null;
        }
        sliceWeight += decided.keys().sizeBytes();
        return replicas.quarantine().callOrNull(cell, () -> measure.apply(Scanner.asVotedFor(replicas, decided)));
    }
}

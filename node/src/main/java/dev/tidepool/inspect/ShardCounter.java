package dev.tidepool.inspect;

import dev.tidepool.catalog.Shards;
import dev.tidepool.cell.Amend;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Folding;
import dev.tidepool.cell.Location;
import dev.tidepool.env.Scheduler;
import dev.tidepool.inspect.ShardSizes.Size;
import dev.tidepool.member.Replicas;
import dev.tidepool.roster.Protocol;
import dev.tidepool.roster.RosterView;
import dev.tidepool.store.Store;
import dev.tidepool.store.Table;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Works out a node's {@link ShardSizes}, and how full its shards are. It reads a shard again only after a vote or a decision in it. */
final class ShardCounter {
    /** In bytes of entries, about a millisecond of the loop. */
    static final int SLICE_WEIGHT = 200_000;

    /** Reading an empty shard costs about as much as this many bytes do. A small cluster has thousands of them. */
    static final int LEAST_WEIGHT = 1_000;

    private final Store store;
    private final Replicas replicas;
    private final Scheduler scheduler;
    private final RosterView roster;
    private final Map<Integer, Counted> byShard = new HashMap<>();
    private final BitSet written = new BitSet();
    private final ArrayDeque<Consumer<ShardSizes>> waiters = new ArrayDeque<>();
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
        if (outdated && waiters.isEmpty()) {
            count(sizes -> {});
        }
        boolean folds = roster.protocol() >= Protocol.V5;
        int most = byShard.values().stream()
                .mapToInt(each -> each.bytes() - (folds ? each.tombstoneBytes() : 0))
                .reduce(0, Math::max);
        return Math.round(100f * most / Amend.roomBytes(folds));
    }

    void count(Consumer<ShardSizes> done) {
        Scanner.join(waiters, done);
        if (waiters.size() == 1) {
            outdated = false;
            countFrom(0, new ArrayList<>());
        }
    }

    private void countFrom(int first, List<Size> sizes) {
        int shards = Shards.count(roster);
        int shard = first;
        for (int weight = 0; shard < shards && weight < SLICE_WEIGHT; shard++) {
            Location location = roster.shard(shard);
            if (location == null || !location.nodes().contains(replicas.node())) {
                byShard.remove(shard);
                continue;
            }
            long cell = location.cell();
            Counted counted = byShard.get(shard);
            int pledgeHash = Arrays.hashCode(store.get(Table.PLEDGES, cell));
            if (counted == null || written.get(shard) || counted.cell() != cell || counted.pledgeHash() != pledgeHash) {
                counted = read(shard, cell, pledgeHash);
                weight += counted == null ? LEAST_WEIGHT : LEAST_WEIGHT + counted.bytes();
            }
            if (counted != null) {
                sizes.add(counted.size());
            }
        }
        if (shard < shards) {
            int next = shard;
            scheduler.after(Scheduler.MS, () -> countFrom(next, sizes));
        } else {
            var found = new ShardSizes(sizes);
            while (!waiters.isEmpty()) {
                waiters.remove().accept(found);
            }
        }
    }

    private @Nullable Counted read(int shard, long cell, int pledgeHash) {
        written.clear(shard);
        Counted counted = replicas.quarantine().callOrNull(cell, () -> measure(shard, cell, pledgeHash));
        return byShard.compute(shard, (number, before) -> counted);
    }

    private @Nullable Counted measure(int shard, long cell, int pledgeHash) {
        CellState decided = replicas.state(cell);
        if (decided == null) {
            return null;
        }
        CellState state = Scanner.asVotedFor(replicas, decided);
        Size size = Size.of(shard, state, listed -> true);
        return new Counted(cell, pledgeHash, size, state.keys().sizeBytes(), Folding.tombstoneBytes(state.keys()));
    }
}

package dev.tidepool.inspect;

import dev.tidepool.catalog.Shards;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Location;
import dev.tidepool.env.Scheduler;
import dev.tidepool.inspect.ShardSizes.Size;
import dev.tidepool.member.Replicas;
import dev.tidepool.roster.RosterView;
import dev.tidepool.store.Store;
import dev.tidepool.store.Table;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Works out a node's {@link ShardSizes}. It reads a shard again only after a vote or a decision in it. */
final class ShardCounter {
    /** About a millisecond of the loop. */
    static final int SLICE_SHARDS = 8;

    private final Store store;
    private final Replicas replicas;
    private final Scheduler scheduler;
    private final RosterView roster;
    private final Map<Long, Counted> byCell = new HashMap<>();
    private final ArrayDeque<Consumer<ShardSizes>> waiters = new ArrayDeque<>();

    private record Counted(int pledgeHash, Size size) {}

    ShardCounter(Store store, Replicas replicas, RosterView roster, Scheduler scheduler) {
        this.store = store;
        this.replicas = replicas;
        this.scheduler = scheduler;
        this.roster = roster;
        replicas.listen((before, after) -> {
            if (after.state() != null && after.state().isSystem()) {
                byCell.remove(after.state().cell());
            }
        });
    }

    void count(Consumer<ShardSizes> done) {
        Scanner.join(waiters, done);
        if (waiters.size() == 1) {
            countFrom(0, new ArrayList<>());
        }
    }

    private void countFrom(int first, List<Size> sizes) {
        int shards = Shards.count(roster);
        int shard = first;
        for (int read = 0; shard < shards && read < SLICE_SHARDS; shard++) {
            Location location = roster.shard(shard);
            if (location != null && location.nodes().contains(replicas.node())) {
                Counted before = byCell.get(location.cell());
                int pledgeHash = Arrays.hashCode(store.get(Table.PLEDGES, location.cell()));
                boolean known = before != null && before.pledgeHash() == pledgeHash;
                Size size = before != null && known ? before.size() : read(shard, location.cell(), pledgeHash);
                read += known ? 0 : 1;
                if (size != null) {
                    sizes.add(size);
                }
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

    private @Nullable Size read(int shard, long cell, int pledgeHash) {
        return replicas.quarantine().callOrNull(cell, () -> measure(shard, cell, pledgeHash));
    }

    private @Nullable Size measure(int shard, long cell, int pledgeHash) {
        CellState decided = replicas.state(cell);
        if (decided == null) {
            return null;
        }
        Size size = Size.of(shard, Scanner.asVotedFor(replicas, decided), listed -> true);
        byCell.put(cell, new Counted(pledgeHash, size));
        return size;
    }
}

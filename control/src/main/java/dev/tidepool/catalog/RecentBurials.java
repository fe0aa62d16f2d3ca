package dev.tidepool.catalog;

import dev.tidepool.cell.CatalogEntry;
import dev.tidepool.cell.CellState;
import dev.tidepool.env.Scheduler;
import dev.tidepool.member.Replica;
import dev.tidepool.member.Replicas;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/** When this node learned of the latest deletions in its shards. No tombstone has a date. */
final class RecentBurials implements Replicas.Listener {
    private static final int MAX_COUNT = 4_096;

    private final Scheduler scheduler;

    /** By the buried cell, the oldest first. */
    private final Map<Long, Long> learnedNs = new LinkedHashMap<>();

    private long othersLearnedNs;

    RecentBurials(Scheduler scheduler) {
        this.scheduler = scheduler;
        othersLearnedNs = scheduler.nowNs();
    }

    @Override
    public void learned(Replica before, Replica after) {
        CellState old = before.state();
        CellState state = after.state();
        if (state == null || Shards.numberOf(state) < 0) {
            return;
        }
        Set<Long> buried = buriedIn(state);
        if (old != null && !buried.isEmpty()) {
            buried.removeAll(buriedIn(old));
        }
        buried.forEach(cell -> learnedNs.putIfAbsent(cell, scheduler.nowNs()));
        for (var oldestFirst = learnedNs.values().iterator(); learnedNs.size() > MAX_COUNT; oldestFirst.remove()) {
            othersLearnedNs = oldestFirst.next();
        }
    }

    /** For a cell whose tombstone this node has: it has been buried for at least this long. */
    long ageNs(long cell) {
        return scheduler.nowNs() - learnedNs.getOrDefault(cell, othersLearnedNs);
    }

    private static Set<Long> buriedIn(CellState shard) {
        var cells = new HashSet<Long>();
        shard.keys().forEach((name, entry) -> {
            if (CatalogEntry.locationDigest(entry) == 0) {
                cells.add(CatalogEntry.decode(entry).cell());
            }
        });
        return cells;
    }
}

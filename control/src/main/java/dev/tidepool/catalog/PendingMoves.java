package dev.tidepool.catalog;

import dev.tidepool.cell.Amend;
import dev.tidepool.cell.Amendment;
import dev.tidepool.cell.CatalogEntry;
import dev.tidepool.cell.CellState;
import dev.tidepool.env.Pauses;
import dev.tidepool.env.Scheduler;
import dev.tidepool.health.Pacer;
import dev.tidepool.rpc.Priority;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;

/**
 * Moves that a shard's member has been handed and has yet to write. A write costs the same for one move as for
 * hundreds, so they gather, and shards take turns. Nothing here is durable: publishers ask until they see the result.
 */
final class PendingMoves {
    /** A write puts the whole shard on 7 disks. The pace is that of a shard of this size, and smaller ones go faster. */
    private static final int USUAL_BYTES = 25_000;

    /** Even an empty shard's write has its rounds and syncs. */
    private static final int LEAST_BYTES = USUAL_BYTES / 16;

    /** A write sends about as many bytes as so many swaps. */
    private static final int CELLS_PER_WRITE = 32;
    /** This costs the average node 3.5 MB/s at most. */
    private static final int CELLS_PER_SECOND = 20 * CELLS_PER_WRITE;

    private static final int MAX_MOVES = 100_000;

    private final Scheduler scheduler;
    private final LocalShards shards;
    private final Pacer pacer;
    private final ShardMap map;

    private final Map<Integer, Map<String, Amendment.Move>> byShard = new LinkedHashMap<>();
    private final Map<Integer, Long> gatheringSinceNs = new HashMap<>();
    private int moves;
    private boolean writeDue;

    PendingMoves(Scheduler scheduler, LocalShards shards, ShardMap map, Pacer pacer) {
        this.pacer = pacer;
        this.map = map;
        this.scheduler = scheduler;
        this.shards = shards;
    }

    /** How long a shard's first move waits for company. A location that is this late costs a client one redirect. */
    static long gatherNs(ShardMap map) {
        return Math.max(
                Pauses.BACKGROUND_GATHER_NS,
                Math.min(map.count() * MoveTimes.GATHER_NS_PER_SHARD, MoveTimes.MOST_GATHER_NS));
    }

    void add(int shard, Amendment.Move move) {
        if (moves == MAX_MOVES) {
            return;
        }
        Map<String, Amendment.Move> waiting = byShard.computeIfAbsent(shard, unused -> new LinkedHashMap<>());
        gatheringSinceNs.putIfAbsent(shard, scheduler.nowNs());
        Amendment.Move held = waiting.get(move.name());
        if (held == null && waiting.size() < Amend.MAX_AMENDMENTS) {
            waiting.put(move.name(), move);
            moves++;
        } else if (held != null
                && held.location().generation() < move.location().generation()) {
            waiting.put(move.name(), move);
        }
        if (!writeDue) {
            writeDue = true;
            scheduler.after(gatherNs(map), this::writeOldest);
        }
    }

    /** The entry as it will be. A waiting location is as true as a written one, since its cell has decided it. */
    CatalogEntry applyTo(int shard, String name, CatalogEntry entry) {
        Amendment.Move move = byShard.getOrDefault(shard, Map.of()).get(name);
        return move == null ? entry : move.applyTo(entry);
    }

    private void writeOldest() {
        writeDue = !byShard.isEmpty();
        if (!writeDue) {
            return;
        }
        int number = byShard.keySet().iterator().next();
        long earlyNs = gatherNs(map) - (scheduler.nowNs() - Objects.requireNonNull(gatheringSinceNs.get(number)));
        if (earlyNs > 0) {
            scheduler.after(earlyNs, this::writeOldest);
            return;
        }
        LocalShards.Shard shard = shards.find(number);
        CellState state = shard == null ? null : shard.state();
        int bytes =
                Math.max(LEAST_BYTES, state == null ? 0 : Math.min(state.keys().sizeBytes(), USUAL_BYTES));
        pacer.add(Pacer.Rank.DRAIN, CELLS_PER_WRITE * bytes / USUAL_BYTES, CELLS_PER_SECOND, () -> {
            write(number);
            writeOldest();
        });
    }

    private void write(int number) {
        gatheringSinceNs.remove(number);
        var batch = new ArrayList<Amendment>(
                Objects.requireNonNull(byShard.remove(number)).values());
        moves -= batch.size();
        LocalShards.Shard shard = shards.find(number);
        if (shard != null && shard.state() != null) {
            shards.drive(shard, new Amend(batch), Priority.BACKGROUND, outcome -> {});
        }
    }
}

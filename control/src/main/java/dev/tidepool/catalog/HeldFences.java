package dev.tidepool.catalog;

import dev.tidepool.catalog.LocalShards.Shard;
import dev.tidepool.cell.Amend;
import dev.tidepool.cell.Amendment;
import dev.tidepool.cell.CatalogEntry;
import dev.tidepool.cell.Keys;
import dev.tidepool.env.Scheduler;
import dev.tidepool.env.Timeouts;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The latest {@link FenceHold} of each of this node's shards. */
final class HeldFences {

    private final LocalShards shards;
    private final Scheduler scheduler;
    private final Map<Integer, Held> byShard = new HashMap<>();

    private record Held(FenceHold hold, long sinceNs) {}

    HeldFences(LocalShards shards, Scheduler scheduler) {
        this.shards = shards;
        this.scheduler = scheduler;
    }

    void add(FenceHold hold) {
        Shard shard = shards.find(Shards.keyOf(hold.name()));
        if (shard != null && shard.state() != null) {
            byShard.put(shard.number(), new Held(hold, scheduler.nowNs()));
        }
    }

    boolean putsOff(Shard shard, Amend amend) {
        Held held = byShard.get(shard.number());
        if (held == null || amend.amendments().stream().noneMatch(Amendment.Fence.class::isInstance)) {
            return false;
        }
        Keys entries = Objects.requireNonNull(shard.state()).keys();
        CatalogEntry entry =
                CatalogEntry.findAll(entries, List.of(held.hold().name())).get(0);
        // For a creator that dies. It is a request's default timeout.
        if (held.hold().isEndedBy(entry) || scheduler.nowNs() - held.sinceNs() > Timeouts.PATIENT_NS) {
            byShard.remove(shard.number());
            return false;
        }
        return true;
    }
}

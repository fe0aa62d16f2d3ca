package dev.tidepool.faults;

import dev.tidepool.catalog.Catalog;
import dev.tidepool.catalog.Shards;
import dev.tidepool.cell.CatalogEntry;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Keys;
import dev.tidepool.env.Pauses;
import dev.tidepool.env.Scheduler;
import dev.tidepool.member.Replicas;
import dev.tidepool.wire.Bytes;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;

/** While discovery is frozen, keeps each shard as it was, to answer with its old locations. */
public final class Freezer {

    private final BooleanSupplier frozen;
    private final Scheduler scheduler;
    private final Map<Integer, Keys> kept = new HashMap<>();

    private Freezer(BooleanSupplier frozen, Replicas replicas, Scheduler scheduler) {
        this.frozen = frozen;
        this.scheduler = scheduler;
        replicas.listen((before, after) -> {
            // A member that joins during the freeze has nothing older than its first state.
            CellState old = Objects.requireNonNullElse(before.state(), after.state());
            int shard = Shards.numberOf(old);
            if (shard >= 0 && frozen.getAsBoolean()) {
                if (kept.isEmpty()) {
                    scheduler.after(Pauses.POLL_NS, this::forgetOnceThawed);
                }
                kept.merge(shard, old.keys(), Freezer::withNewCells);
            }
        });
    }

    /** While {@code frozen} is true, look-ups give the locations of the moment when it became so. */
    public static void attach(Catalog catalog, Replicas replicas, Scheduler scheduler, BooleanSupplier frozen) {
        var freezer = new Freezer(frozen, replicas, scheduler);
        catalog.wrapLookUps(live -> (shard, name, entry) ->
                frozen.getAsBoolean() ? freezer.applyTo(shard, name, entry) : live.applyTo(shard, name, entry));
    }

    /** A volume that this member hears of during the freeze stays at its first location. */
    private static Keys withNewCells(Keys kept, Keys later) {
        var known = new HashMap<Bytes, Bytes>();
        kept.forEach(known::put);
        var added = new TreeMap<Bytes, Bytes>();
        later.forEach((name, value) -> {
            if (CatalogEntry.decode(known.getOrDefault(name, Bytes.EMPTY)).cell()
                    != CatalogEntry.decode(value).cell()) {
                added.put(name, value);
            }
        });
        return added.isEmpty() ? kept : kept.with(added);
    }

    /** Only the location goes back in time. Which cell has the name stays true, as creation and deletion go on. */
    private CatalogEntry applyTo(int shard, String name, CatalogEntry entry) {
        CatalogEntry old =
                CatalogEntry.decode(kept.getOrDefault(shard, Keys.NONE).get(Bytes.utf8(name)));
        return entry.location() != null && old.names(entry.cell()) ? old : entry;
    }

    private void forgetOnceThawed() {
        if (frozen.getAsBoolean()) {
            scheduler.after(Pauses.POLL_NS, this::forgetOnceThawed);
        } else {
            kept.clear();
        }
    }
}

package dev.tidepool.inspect;

import dev.tidepool.catalog.CatalogClient;
import dev.tidepool.catalog.Entries;
import dev.tidepool.catalog.Shards;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Location;
import dev.tidepool.env.Scheduler;
import dev.tidepool.roster.RosterView;
import dev.tidepool.rpc.Priority;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Keeps out of a count the rows of {@code holder} that the catalog or the roster proves to be left over. */
record Listings(CatalogClient catalog, RosterView roster, int holder) {
    /** Runs {@code count} unless there is such proof, and then {@code done}. Silence proves nothing. */
    void unlessLeftOver(CellState row, Runnable count, Runnable done) {
        if (row.isSystem()) {
            Location listed = roster.shard(Shards.numberOf(row));
            if (listed == null || listed.generation() <= row.generation() || !isLeftOver(row, listed)) {
                count.run();
            }
            done.run();
            return;
        }
        catalog.lookUp(List.of(row.name()), true, Priority.BACKGROUND, Scheduler.SECOND, reply -> {
            Entries entries = reply.answer();
            if (entries == null || !isLeftOver(row, entries.first().location())) {
                count.run();
            }
            done.run();
        });
    }

    private boolean isLeftOver(CellState row, @Nullable Location listed) {
        return listed == null
                || listed.cell() != row.cell()
                || (listed.generation() > row.generation() && !listed.nodes().contains(holder));
    }
}

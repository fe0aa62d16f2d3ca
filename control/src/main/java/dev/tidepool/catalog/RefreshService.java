package dev.tidepool.catalog;

import dev.tidepool.catalog.CatalogMethods.Found;
import dev.tidepool.catalog.CatalogMethods.LookUp;
import dev.tidepool.catalog.CatalogMethods.Routed;
import dev.tidepool.cell.Location;
import dev.tidepool.env.Scheduler;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Responder;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;

/** Looks up a client's names shard by shard, so that a background refresh costs the client one exchange. */
final class RefreshService {
    /** Less than the client's first pause. A name whose nearest member is dead waits for the next refresh. */
    private static final long LOOK_UP_TIMEOUT_NS = 200 * Scheduler.MS;

    private static final int MAX_LOOK_UPS = 1_024;
    private static final int FULL_HINT_MS = 1_000;

    private final CatalogClient catalog;
    private int lookUps;

    RefreshService(CatalogClient catalog) {
        this.catalog = catalog;
    }

    void onRefresh(LookUp request, Responder<Routed<Found>> responder) {
        if (!responder.admits(request.names())) {
            return;
        }
        if (lookUps + request.names().size() > MAX_LOOK_UPS) {
            responder.busy(FULL_HINT_MS);
            return;
        }
        var waiting = new HashSet<>(request.names());
        var found = new ArrayList<Page.Volume>();
        lookUps += waiting.size();
        for (String name : new LinkedHashSet<>(request.names())) {
            catalog.lookUp(List.of(name), false, Priority.BACKGROUND, LOOK_UP_TIMEOUT_NS, reply -> {
                Entries entries = reply.answer();
                Location location = entries == null ? null : entries.first().location();
                if (location != null) {
                    found.add(new Page.Volume(name, location));
                }
                lookUps--;
                waiting.remove(name);
                if (waiting.isEmpty()) {
                    responder.answer(Routed.of(new Found(found)));
                }
            });
        }
    }
}

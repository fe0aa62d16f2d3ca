package dev.tidepool.volumes;

import dev.tidepool.catalog.CatalogClient;
import dev.tidepool.catalog.Entries;
import dev.tidepool.catalog.Page;
import dev.tidepool.cell.Location;
import dev.tidepool.driver.Route;
import dev.tidepool.env.Scheduler;
import dev.tidepool.env.Timeouts;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import java.util.List;

/** Keeps the routes of held volumes fresh, a batch at a time, spread over each period. */
final class Refresher {

    /** By then a cell has followed a new copy, and the catalog knows of it, unless a storm has put that off. */
    private static final long FOLLOWED_NS = 32 * Scheduler.SECOND;

    private final Rpc rpc;
    private final RouteResolver resolver;
    private final long periodNs;
    private List<String> names = List.of();
    private int position;

    Refresher(Rpc rpc, RouteResolver resolver, long periodNs) {
        this.rpc = rpc;
        this.resolver = resolver;
        this.periodNs = periodNs;
    }

    /** Servers often start together, so the first turn comes anywhere in the period. */
    void start() {
        rpc.scheduler().after(rpc.random().nextLong(periodNs), this::refreshBatch);
    }

    /** Only the move that follows its attach can take all members from a holder at once, so a new one looks more often. */
    void follow(String name) {
        followAfter(FOLLOWED_NS, name);
    }

    private void followAfter(long pauseNs, String name) {
        if (pauseNs >= periodNs) {
            return;
        }
        rpc.scheduler().after(pauseNs + rpc.random().nextLong(pauseNs / 4), () -> {
            if (resolver.routes.isHeld(name)) {
                resolver.catalog.refresh(List.of(name), Timeouts.USUAL_NS, found -> found.forEach(this::take));
                followAfter(2 * pauseNs, name);
            }
        });
    }

    private void refreshBatch() {
        if (position == names.size()) {
            names = resolver.routes.heldNames();
            position = 0;
        }
        List<String> batch =
                names.subList(position, Math.min(names.size(), position + CatalogClient.MAX_REFRESH_NAMES));
        position += batch.size();
        if (batch.isEmpty()) {
            pause(periodNs);
            return;
        }
        resolver.catalog.refresh(batch, Timeouts.USUAL_NS, found -> {
            found.forEach(this::take);
            pause(periodNs / names.size() * batch.size());
        });
    }

    /** A stale answer may name a cell from before a deletion, so only a fresh one replaces a route. */
    private void take(Page.Volume volume) {
        Route route = resolver.routes.get(volume.name());
        if (route == null || route.cell() == volume.location().cell()) {
            resolver.adopt(volume.name(), volume.location());
            return;
        }
        resolver.lookUp(volume.name(), true, Priority.BACKGROUND, Timeouts.USUAL_NS, reply -> {
            Entries entries = reply.answer();
            Location location = entries == null ? null : entries.first().location();
            if (location != null) {
                resolver.adopt(volume.name(), location);
            }
        });
    }

    private void pause(long meanNs) {
        rpc.scheduler().after(meanNs / 2 + rpc.random().nextLong(meanNs + 1), this::refreshBatch);
    }
}

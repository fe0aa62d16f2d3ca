package dev.tidepool.repair.reconfigure;

import dev.tidepool.catalog.CatalogClient;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Location;
import dev.tidepool.env.Scheduler;
import dev.tidepool.health.WorkWindow;
import dev.tidepool.health.WorkWindow.Rank;
import dev.tidepool.member.ReplicaRow;
import dev.tidepool.member.Replicas;
import dev.tidepool.repair.schedule.Pacer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Set;

/** A start forgets which moves the catalog had yet to write, so the node checks each of its cells that ever moved. */
public final class Republisher {
    /** A look-up shows a move before it is written. By now, one from before the start is written or forgotten. */
    public static final long AFTER_START_NS = 25 * Scheduler.SECOND;

    private static final long CATALOG_NS = 2 * Scheduler.SECOND;

    private final Replicas replicas;
    private final CatalogClient catalog;
    private final LocationPublisher locations;
    private final Pacer pacer;
    private final WorkWindow window;
    private final List<CellState> unchecked = new ArrayList<>();

    public Republisher(
            Replicas replicas, CatalogClient catalog, LocationPublisher locations, Pacer pacer, WorkWindow window) {
        this.replicas = replicas;
        this.catalog = catalog;
        this.locations = locations;
        this.pacer = pacer;
        this.window = window;
    }

    public void start() {
        replicas.pass(
                slice -> check(() -> pacer.inBackground().whenDue(slice)),
                (cell, row) -> visit(row),
                () -> check(() -> {}));
    }

    private void visit(byte[] bytes) {
        ReplicaRow row = ReplicaRow.of(bytes, replicas.node());
        if (row != null && row.seat() != null && row.generation() > 0 && !row.deleted() && !row.isSystem()) {
            unchecked.add(row.state());
        }
    }

    private void check(Runnable then) {
        if (unchecked.isEmpty()) {
            then.run();
            return;
        }
        int names = Math.min(unchecked.size(), CatalogClient.MAX_REFRESH_NAMES);
        pacer.whenCalm(() -> window.add(Rank.CHORE, names, places -> checkBatch(places, then)));
    }

    private void checkBatch(WorkWindow.Places places, Runnable then) {
        List<CellState> tail = unchecked.subList(unchecked.size() - places.count(), unchecked.size());
        List<CellState> batch = List.copyOf(tail);
        tail.clear();
        catalog.refresh(batch.stream().map(CellState::name).toList(), CATALOG_NS, found -> {
            places.endAll();
            var listed = new HashMap<Long, Location>();
            found.forEach(volume -> listed.put(volume.location().cell(), volume.location()));
            for (CellState state : batch) {
                Location location = listed.get(state.cell());
                if (location == null || isBehind(location, state.location())) {
                    locations.announce(state);
                }
            }
            check(then);
        });
    }

    /** After a mere renewal the catalog still names the right nodes. */
    private static boolean isBehind(Location listed, Location own) {
        return listed.generation() < own.generation()
                && !Set.copyOf(listed.nodes()).equals(Set.copyOf(own.nodes()));
    }
}

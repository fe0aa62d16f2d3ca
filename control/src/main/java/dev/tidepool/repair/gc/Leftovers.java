package dev.tidepool.repair.gc;

import dev.tidepool.catalog.CatalogClient;
import dev.tidepool.catalog.Entries;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Location;
import dev.tidepool.cell.Seat;
import dev.tidepool.driver.Route;
import dev.tidepool.env.Scheduler;
import dev.tidepool.repair.detect.ClusterViewTracker;
import dev.tidepool.repair.detect.RepairNeed;
import dev.tidepool.repair.detect.ReplicaScanner;
import dev.tidepool.repair.reconfigure.CellDriver;
import dev.tidepool.repair.schedule.RepairQueue;
import dev.tidepool.repair.schedule.RepairTask;
import dev.tidepool.rpc.Priority;
import java.util.List;

/**
 * Tells a cell in trouble from a row that only looks like one: its cell lost the race for its name, or was deleted or
 * moved while this node was away. Nothing mends such a row, so it would be counted as short of members until the scrub.
 */
public final class Leftovers {
    private static final long CATALOG_NS = 2 * Scheduler.SECOND;

    private final CatalogClient catalog;
    private final CellDriver driver;
    private final ClusterViewTracker cluster;
    private final ReplicaScanner scanner;
    private final RepairQueue queue;
    private final Handover handover;

    public Leftovers(
            CatalogClient catalog,
            CellDriver driver,
            ClusterViewTracker cluster,
            ReplicaScanner scanner,
            RepairQueue queue,
            Handover handover) {
        this.handover = handover;
        this.catalog = catalog;
        this.driver = driver;
        this.cluster = cluster;
        this.scanner = scanner;
        this.queue = queue;
    }

    /** Returns false if there is nothing to ask. Otherwise runs {@code done} once, later. */
    public boolean lookUp(RepairTask task, CellState state, Runnable done) {
        if (scanner.isSetAside(state.cell())) {
            return false;
        }
        if (state.isSystem()) {
            return followRoster(state, done);
        }
        RepairNeed needs = cluster.needsOf(state);
        if (task == RepairTask.LOOK_UP && needs.healthy() == Seat.PER_CELL && needs.task() == null) {
            return false;
        }
        ask(task, state, false, done);
        return true;
    }

    private boolean followRoster(CellState shard, Runnable done) {
        Location listed = driver.listed(shard);
        if (listed == null || listed.generation() <= shard.generation()) {
            return false;
        }
        driver.read(new Route(shard.name(), listed, null), newest -> {
            if (newest == null) {
                queue.add(RepairTask.LOOK_UP, shard.cell());
            } else if (newest.cell() != shard.cell()) {
                setAside(shard.cell());
            }
            done.run();
        });
        return true;
    }

    private void setAside(long cell) {
        scanner.setAside(cell);
        queue.add(RepairTask.RETIRE, cell);
        handover.consider(cell);
    }

    /** One member's word shows that a cell is in use. Only a majority's may take it out of the alerts. */
    private void ask(RepairTask task, CellState state, boolean ofMajority, Runnable done) {
        long cell = state.cell();
        catalog.lookUp(List.of(state.name()), ofMajority, Priority.BACKGROUND, CATALOG_NS, reply -> {
            Entries entries = reply.answer();
            Location listed = entries == null ? null : entries.first().location();
            if (entries == null) {
                if (task == RepairTask.ABANDONED) {
                    queue.retry(task, cell);
                } else {
                    queue.add(task, cell);
                }
            } else if (listed == null || listed.cell() != cell) {
                if (!entries.fresh()) {
                    ask(task, state, true, done);
                    return;
                }
                setAside(cell);
            } else if (listed.generation() > state.generation()) {
                driver.read(new Route(state.name(), listed, null), newest -> {
                    if (newest == null) {
                        queue.add(RepairTask.LOOK_UP, cell);
                    }
                    done.run();
                });
                return;
            }
            done.run();
        });
    }
}

package dev.tidepool.server;

import dev.tidepool.env.Scheduler;
import dev.tidepool.env.Timeouts;
import dev.tidepool.inspect.Fact;
import dev.tidepool.node.Node;
import dev.tidepool.server.disk.DiskStore;
import dev.tidepool.store.Table;
import dev.tidepool.transport.Daemons;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/** Has a node's machine remember that the cluster was founded, and that the node's seats are in this folder. */
final class ProgressNotes implements AutoCloseable {
    private static final long LOOK_EVERY_NS = 250 * Scheduler.MS;

    /** It gets two tasks at most. */
    private final ExecutorService writer = Executors.newSingleThreadExecutor(Daemons.named("tidepool-notes"));

    private final Node node;
    private final DiskStore disk;
    private final Scheduler loop;
    private boolean hadRoster;

    /** Call it on the loop. */
    ProgressNotes(Node node, DiskStore disk, Scheduler loop) {
        this.node = node;
        this.disk = disk;
        this.loop = loop;
        boolean known = disk.knowsOfFounding();
        node.inspection().report(Fact.FOUNDED, () -> known || node.roster().whole() ? 1 : null);
        look();
    }

    private void look() {
        if (node.roster().whole() && !hadRoster) {
            hadRoster = true;
            writer.execute(() -> disk.noteProgress(true, false));
        }
        if (hadRoster && hasAllSeats()) {
            writer.execute(() -> disk.noteProgress(true, true));
            writer.shutdown();
        } else {
            loop.after(LOOK_EVERY_NS, this::look);
        }
    }

    private boolean hasAllSeats() {
        return node.roster().own().holdsName()
                && disk.store().size(Table.REPLICAS) > 0
                && node.refill().hasTakenAllInReach();
    }

    @Override
    public void close() {
        writer.shutdown();
        try {
            writer.awaitTermination(Timeouts.USUAL_NS, TimeUnit.NANOSECONDS);
        } catch (InterruptedException interrupted) {
            Thread.currentThread().interrupt();
        }
    }
}

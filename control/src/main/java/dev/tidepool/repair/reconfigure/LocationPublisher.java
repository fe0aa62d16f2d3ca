package dev.tidepool.repair.reconfigure;

import dev.tidepool.catalog.Catalog;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Location;
import dev.tidepool.cell.Seat;
import dev.tidepool.env.Scheduler;
import dev.tidepool.member.Replica;
import dev.tidepool.member.Replicas;
import dev.tidepool.repair.detect.ClusterViewTracker;
import dev.tidepool.repair.detect.RepairNeed;
import dev.tidepool.repair.schedule.RepairQueue;
import dev.tidepool.repair.schedule.RepairTask;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Tells the catalog of moves, until it has written them. Once a cell's former members are gone, nothing else leads to
 * it. So a move that leaves few of them is told by one who leaves and by one who comes, besides its driver.
 */
public final class LocationPublisher implements Replicas.Listener {
    /** After the publisher has given up, or had no room. */
    private static final long RETRY_NS = 5 * Scheduler.SECOND;

    /** The longest that a driver holds its moves while it has more swaps to make. */
    private static final long HOLD_NS = 20 * Scheduler.SECOND;

    private static final long HOLD_CHECK_NS = Scheduler.SECOND / 4;
    private static final int RELEASES_PER_TURN = 256;

    private final int self;
    private final RepairQueue queue;
    private final Catalog catalog;
    private final Scheduler scheduler;
    private final ClusterViewTracker cluster;

    /** By cell, the generation that the catalog has yet to write. There is at most one for each of the node's rows. */
    private final Map<Long, Long> unwritten = new HashMap<>();

    private final ArrayDeque<Move> held = new ArrayDeque<>(0);

    private record Move(String volume, Location location) {}

    public LocationPublisher(
            int self, Catalog catalog, Scheduler scheduler, ClusterViewTracker cluster, RepairQueue queue) {
        this.queue = queue;
        this.self = self;
        this.catalog = catalog;
        this.scheduler = scheduler;
        this.cluster = cluster;
    }

    /** Tells the catalog once. The members of a shard tell the roster themselves. */
    public void publish(CellState state, Consumer<Boolean> done) {
        if (state.isSystem()) {
            done.accept(true);
        } else {
            catalog.publish(state.name(), state.location(), done);
        }
    }

    int unwrittenMoves() {
        return unwritten.size();
    }

    void announce(CellState moved) {
        if (isNews(moved)) {
            publishUntilWritten(new Move(moved.name(), moved.location()));
        }
    }

    /**
     * For the driver of a swap. A shard is rewritten whole for any number of moves, so they wait for the end of the
     * driver's work. Until then the members that stayed lead to the cell.
     */
    void announceAfterTheOthers(CellState moved) {
        if (isNews(moved)) {
            held.add(new Move(moved.name(), moved.location()));
            if (held.size() == 1) {
                long untilNs = scheduler.nowNs() + HOLD_NS;
                scheduler.after(0, () -> release(untilNs));
            }
        }
    }

    private boolean isNews(CellState moved) {
        boolean news = !moved.isSystem() && unwritten.getOrDefault(moved.cell(), -1L) < moved.generation();
        if (news) {
            unwritten.put(moved.cell(), moved.generation());
        }
        return news;
    }

    private void release(long holdUntilNs) {
        boolean holds = scheduler.nowNs() - holdUntilNs < 0 && queue.hasFirstTries(RepairTask::comesInBulk);
        for (int left = holds ? 0 : RELEASES_PER_TURN; left > 0 && !held.isEmpty(); left--) {
            publishUntilWritten(held.remove());
        }
        if (!held.isEmpty()) {
            scheduler.after(holds ? HOLD_CHECK_NS : 0, () -> release(holdUntilNs));
        }
    }

    @Override
    public void learned(Replica before, Replica after) {
        CellState old = before.state();
        CellState state = Objects.requireNonNull(after.state());
        if (old != null && old.generation() != state.generation() && mustAnnounce(old, state)) {
            announce(state);
        }
    }

    private boolean mustAnnounce(CellState old, CellState state) {
        Seat firstNewcomer = null;
        int staying = 0;
        for (Seat seat : state.membership().seats()) {
            if (old.membership().seatOf(seat.node()) != null) {
                staying += cluster.now().isUsable(seat.node()) ? 1 : 0;
            } else if (firstNewcomer == null) {
                firstNewcomer = seat;
            }
        }
        // The first in line is mostly the driver. But a driver that timed out does not know that its swap was decided.
        return firstNewcomer != null
                && staying < Seat.MAJORITY
                && (firstNewcomer.node() == self || new RepairNeed(old, cluster.now()).turnOf(self) == 0);
    }

    private void publishUntilWritten(Move move) {
        Location moved = move.location();
        catalog.publish(move.volume(), moved, written -> {
            if (written) {
                unwritten.remove(moved.cell(), moved.generation());
            } else if (unwritten.getOrDefault(moved.cell(), -1L) == moved.generation()) {
                scheduler.after(RETRY_NS, () -> publishUntilWritten(move));
            }
        });
    }
}

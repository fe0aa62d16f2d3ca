package dev.tidepool.repair.gc;

import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Location;
import dev.tidepool.health.Pacer;
import dev.tidepool.member.Replica;
import dev.tidepool.member.ReplicaRow;
import dev.tidepool.member.Replicas;
import dev.tidepool.member.RowIndex;
import dev.tidepool.member.Selection;
import dev.tidepool.repair.batch.Links;
import dev.tidepool.repair.reconfigure.CellDriver;
import dev.tidepool.repair.reconfigure.LocationPublisher;
import dev.tidepool.repair.schedule.RepairQueue;
import dev.tidepool.repair.schedule.RepairTask;
import dev.tidepool.roster.NodeRole;
import dev.tidepool.roster.RosterListener;
import dev.tidepool.roster.RosterView;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Finishes the moves in which this node left a cell. A former member is needed until a majority of the new members has
 * synced the decided state, and the catalog has their location. It sees to both itself, again after each start, so a
 * move ends whatever became of its driver. A draining node seeks such a proof for every row. See journal/handover.md.
 */
public final class Handover implements Replicas.Listener {
    private final Replicas replicas;
    private final RosterView roster;
    private final Links links;
    private final CellDriver driver;
    private final LocationPublisher locations;
    private final CatalogAudit audit;
    private final OrphanSeatGc orphans;
    private final RepairQueue queue;
    private final Pacer pacer;

    /** The rows that no cell needs any more. They stay until the clean-up drops them. */
    private final Set<Long> released = new HashSet<>();

    /** The cells whose new members did not take the state at the last try. */
    private final Set<Long> stalled = new HashSet<>();

    /** The cells that wait for the catalog's next write. */
    private final Set<Long> publishing = new HashSet<>();

    /** By cell, a generation that its driver has seen synced, and that this node has yet to learn. */
    private final Map<Long, Long> syncedAhead = new HashMap<>();

    private boolean draining;

    public Handover(
            Replicas replicas,
            RosterView roster,
            Links links,
            CellDriver driver,
            LocationPublisher locations,
            CatalogAudit audit,
            OrphanSeatGc orphans,
            RepairQueue queue,
            Pacer pacer) {
        this.replicas = replicas;
        this.roster = roster;
        this.links = links;
        this.driver = driver;
        this.locations = locations;
        this.audit = audit;
        this.orphans = orphans;
        this.queue = queue;
        this.pacer = pacer;
        replicas.leftovers().onChange(this::consider);
        noteRole();
        roster.listen(new RosterListener() {
            @Override
            public void roleChanged(int node) {
                noteRole();
            }
        });
    }

    private void noteRole() {
        boolean begins = !draining && isDraining();
        draining = isDraining();
        if (begins) {
            findWork();
        }
    }

    public boolean isDraining() {
        return roster.role(replicas.node()) == NodeRole.DRAINING;
    }

    public int releasedRows() {
        return released.size();
    }

    /** Whether this node has left the cell, and lacks the proof that the move is over. */
    public boolean isUnfinished(long cell) {
        Replica replica = released.contains(cell) ? null : replicas.get(cell);
        return replica != null && isPointer(replica);
    }

    private static boolean isPointer(Replica replica) {
        CellState state = replica.state();
        return state != null
                && !state.deleted()
                && !state.membership().isSealed()
                && replica.grants().isEmpty();
    }

    public int stalledMoves() {
        return stalled.size();
    }

    /** A node that is not draining needs no pass at its start, as repair's finds its pointers. */
    public void findWork() {
        Selection rows = replicas.index().select().of(RowIndex.Kind.UNSEATED);
        replicas.pass(draining ? rows.all() : rows, pacer.inBackground(), this::visit, () -> {});
    }

    private void visit(long cell, byte[] bytes) {
        ReplicaRow row = ReplicaRow.of(bytes, replicas.node());
        if (row != null
                && row.seat() != null
                && !row.deleted()
                && !replicas.leftovers().has(cell)) {
            if (draining) {
                queue.add(RepairTask.LOOK_UP, cell); // The cell may have gone while this node was away.
            }
        } else {
            consider(cell);
        }
    }

    /** Only a drain waits for the proof. Otherwise the move's driver is given time to finish it. */
    public void consider(long cell) {
        if (draining) {
            queue.retry(RepairTask.HAND_OVER, cell);
        } else {
            queue.add(RepairTask.HAND_OVER, cell);
        }
    }

    @Override
    public void learned(Replica before, Replica after) {
        CellState old = before.state();
        CellState state = Objects.requireNonNull(after.state());
        if (released.contains(state.cell()) && isPointer(before) && isPointer(after)) {
            return; // Later swaps are for their own former members to see through.
        }
        if (old == null || old.generation() != state.generation() || old.deleted() != state.deleted()) {
            forget(state.cell());
            if (after.grants().isEmpty() || (draining && state.deleted())) {
                consider(state.cell());
            }
        }
    }

    @Override
    public void granted(long cell) {
        forget(cell);
    }

    @Override
    public void dropped(long cell, Replica before) {
        syncedAhead.remove(cell);
        forget(cell);
    }

    private void forget(long cell) {
        if (released.remove(cell) && draining) {
            consider(cell); // If it is a leftover, no swap will take this node out of it.
        }
        stalled.remove(cell);
    }

    /** Returns false if there is nothing to do now. Otherwise runs {@code done} once, later. */
    public boolean start(long cell, Runnable done) {
        Replica replica = replicas.get(cell);
        if (released.contains(cell)
                || (replica == null && !replicas.quarantine().holds(cell))) {
            return false;
        }
        if (replica == null || publishing.contains(cell)) {
            queue.add(RepairTask.HAND_OVER, cell);
            return false;
        }
        CellState state = replica.state();
        if (state != null && isPointer(replica)) {
            if (syncedAhead.remove(cell, state.generation())) {
                publish(state);
                return false;
            }
            handOver(state, done);
            return true;
        }
        if (!draining) {
            return false;
        }
        if (state == null) {
            orphans.add(cell);
            queue.add(RepairTask.HAND_OVER, cell);
            return false;
        }
        if (replica.seat(replicas.node()) != null
                && !state.deleted()
                && !replicas.leftovers().has(cell)) {
            return false;
        }
        releaseIfUnused(state, done);
        return true;
    }

    /** The move's driver has the half of the proof that {@link #handOver} would seek. */
    public void heardSynced(Location moved) {
        long cell = moved.cell();
        Replica replica = released.contains(cell) || publishing.contains(cell) ? null : replicas.get(cell);
        CellState state = replica == null ? null : replica.state();
        if (replica == null || state == null) {
            return;
        }
        if (state.generation() < moved.generation()) {
            syncedAhead.put(cell, moved.generation());
        } else if (state.generation() == moved.generation() && isPointer(replica)) {
            publish(state);
        }
    }

    private void handOver(CellState state, Runnable done) {
        links.install(state, state.membership().nodes(), (node, holding) -> {}, synced -> {
            if (synced) {
                publish(state);
                done.run();
                return;
            }
            if (isPointerAt(state)) {
                stalled.add(state.cell());
            }
            // The cell may have moved on since, or have been deleted.
            driver.read(state, newest -> releaseIfUnused(state, done));
        });
    }

    private void publish(CellState state) {
        stalled.remove(state.cell());
        publishing.add(state.cell());
        locations.publish(state, written -> {
            publishing.remove(state.cell());
            if (!written) {
                releaseIfUnused(state, () -> {}); // This defeats a creator that would claim the first location.
            } else if (isPointerAt(state)) {
                released.add(state.cell());
            }
        });
    }

    private void releaseIfUnused(CellState state, Runnable done) {
        audit.settle(state, use -> {
            if (use != CatalogAudit.Use.NONE) {
                queue.add(RepairTask.HAND_OVER, state.cell());
            } else if (replicas.get(state.cell()) != null) {
                stalled.remove(state.cell());
                released.add(state.cell());
            }
            done.run();
        });
    }

    private boolean isPointerAt(CellState state) {
        Replica now = replicas.get(state.cell());
        return now != null && now.grants().isEmpty() && replicas.generation(state.cell()) == state.generation();
    }
}

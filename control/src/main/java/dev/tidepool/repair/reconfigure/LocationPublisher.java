package dev.tidepool.repair.reconfigure;

import dev.tidepool.catalog.Catalog;
import dev.tidepool.catalog.Catalog.Publication;
import dev.tidepool.catalog.MoveTimes;
import dev.tidepool.catalog.Shards;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Location;
import dev.tidepool.cell.Seat;
import dev.tidepool.env.Alarm;
import dev.tidepool.env.Pauses;
import dev.tidepool.env.Scheduler;
import dev.tidepool.member.Replica;
import dev.tidepool.member.Replicas;
import dev.tidepool.repair.detect.ClusterViewTracker;
import dev.tidepool.repair.schedule.RepairQueue;
import dev.tidepool.repair.schedule.RepairTask;
import dev.tidepool.roster.NodeRole;
import dev.tidepool.roster.Roster;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.store.Store;
import dev.tidepool.store.Table;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Tells the catalog of moves, until it has written them. Once a cell's former members are gone, nothing else leads to
 * it. So a move that leaves few of them is told by all who come, besides its driver and those who leave.
 */
public final class LocationPublisher implements Replicas.Listener {

    /** In {@link Table#NODE}, while the catalog is known to have every move that this node has seen. */
    private static final long ALL_WRITTEN_ROW = 19;

    private final Store store;
    private final Replicas replicas;
    private final Roster roster;
    private final RepairQueue queue;
    private final Catalog catalog;
    private final Rpc rpc;
    private final Scheduler scheduler;
    private final ClusterViewTracker cluster;

    /** By cell, the generation that the catalog has yet to write. There is at most one for each of the node's rows. */
    private final Map<Long, Long> unwritten = new HashMap<>();

    private final Map<Integer, List<Location>> untoldByLeaver = new HashMap<>(0);

    private final Alarm quiet = new Alarm(this::noteIfAllWritten);
    private boolean isChecked;
    private boolean movedLately;

    private record Move(String volume, Location location) {}

    public LocationPublisher(
            Store store,
            Replicas replicas,
            Roster roster,
            Catalog catalog,
            Rpc rpc,
            ClusterViewTracker cluster,
            RepairQueue queue) {
        this.queue = queue;
        this.replicas = replicas;
        this.roster = roster;
        this.catalog = catalog;
        this.rpc = rpc;
        this.scheduler = rpc.scheduler();
        this.cluster = cluster;
        this.store = store;
        isChecked = store.get(Table.NODE, ALL_WRITTEN_ROW) != null;
    }

    /** Whether the node stopped soon after a move. Otherwise a zone's return would ask the catalog about all its cells. */
    public boolean mayHaveForgottenMoves() {
        return !isChecked;
    }

    /** All cells that may have moved unannounced are in the queue. */
    public void noteChecked() {
        isChecked = true;
        quiet.after(scheduler, MoveTimes.QUIET_NS);
    }

    private void noteIfAllWritten() {
        if (movedLately || !isChecked || !unwritten.isEmpty() || queue.count(RepairTask::isAudit) > 0) {
            movedLately = false;
            quiet.after(scheduler, MoveTimes.QUIET_NS);
        } else if (store.fault() == null) {
            store.put(Table.NODE, ALL_WRITTEN_ROW, new byte[1]);
        }
    }

    /** Tells the catalog once, or for a shard the roster. {@code done} hears whether it now leads to the cell. */
    public void publish(CellState state, Consumer<Boolean> done) {
        if (state.isSystem()) {
            roster.publishShard(Shards.numberOf(state), state.location());
            done.accept(true);
        } else {
            catalog.publish(state.name(), state.location(), result -> done.accept(result == Publication.WRITTEN));
        }
    }

    public void announce(CellState moved) {
        if (!moved.isSystem() && unwritten.getOrDefault(moved.cell(), -1L) < moved.generation()) {
            unwritten.put(moved.cell(), moved.generation());
            publishUntilWritten(new Move(moved.name(), moved.location()));
        }
    }

    /** Spares a former member finding out for itself that the move is synced. The moves of one turn share a message. */
    void tellIfDraining(int leaver, Location moved) {
        if (roster.view().role(leaver) != NodeRole.DRAINING) {
            return;
        }
        List<Location> untold = untoldByLeaver.computeIfAbsent(leaver, first -> new ArrayList<>());
        untold.add(moved);
        if (untold.size() == 1) {
            scheduler.after(0, () -> {
                untoldByLeaver.remove(leaver);
                rpc.tell(List.of(leaver), SyncedMoves.METHOD, Priority.BACKGROUND, new SyncedMoves(untold));
            });
        }
    }

    @Override
    public void learned(Replica before, Replica after) {
        CellState old = before.state();
        CellState state = Objects.requireNonNull(after.state());
        if (state.generation() > (old == null ? 0 : old.generation()) && !state.isSystem()) {
            movedLately = true;
            store.remove(Table.NODE, ALL_WRITTEN_ROW);
            quiet.after(scheduler, MoveTimes.QUIET_NS);
            if (old != null && mustAnnounce(old, state)) {
                announce(state);
            }
        }
    }

    /** Those who leave tell the catalog only once they have handed the cell over. */
    private boolean mustAnnounce(CellState old, CellState state) {
        int self = replicas.node();
        if (old.membership().seatOf(self) != null || state.membership().seatOf(self) == null) {
            return false;
        }
        int staying = 0;
        for (Seat seat : state.membership().seats()) {
            boolean stays = old.membership().seatOf(seat.node()) != null;
            staying += stays && cluster.now().isUsable(seat.node()) ? 1 : 0;
        }
        return staying < Seat.MAJORITY;
    }

    private void publishUntilWritten(Move move) {
        Location moved = move.location();
        catalog.publish(move.volume(), moved, result -> {
            CellState state = result == Publication.WRITTEN ? null : replicas.state(moved.cell());
            if (state == null || state.deleted()) {
                unwritten.remove(moved.cell(), moved.generation());
            } else if (unwritten.getOrDefault(moved.cell(), -1L) == moved.generation()) {
                if (result == Publication.UNNAMED) {
                    queue.add(RepairTask.RETIRE, moved.cell()); // That ends the tries, if no claim comes.
                }
                scheduler.after(Pauses.CHORE_RETRY_NS, () -> publishUntilWritten(move));
            }
        });
    }
}

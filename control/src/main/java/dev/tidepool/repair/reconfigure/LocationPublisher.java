package dev.tidepool.repair.reconfigure;

import dev.tidepool.catalog.Catalog;
import dev.tidepool.catalog.Catalog.Publication;
import dev.tidepool.catalog.Shards;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Location;
import dev.tidepool.cell.Seat;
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

    /** In {@link Table#NODE}. It tells 0.8.0 that the catalog has every move, so it must be gone before a way back. */
    private static final long ALL_WRITTEN_ROW = 19;

    /** That table's other rows have keys below this. A cell's id is random, and so all but never is. */
    private static final long FIXED_ROWS = 1_024;

    private final Store store;
    private final Replicas replicas;
    private final Roster roster;
    private final RepairQueue queue;
    private final Catalog catalog;
    private final Rpc rpc;
    private final Scheduler scheduler;
    private final ClusterViewTracker cluster;

    /**
     * By cell, the generation that the catalog has yet to write. There is at most one for each of the node's rows. Each of
     * these cells also has a row in {@link Table#NODE}, so a start goes on with just them.
     */
    private final Map<Long, Long> unwritten = new HashMap<>();

    private final Map<Integer, List<Location>> untoldByLeaver = new HashMap<>(0);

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
        store.remove(Table.NODE, ALL_WRITTEN_ROW);
        replicas.scan(Table.NODE, 0, Integer.MAX_VALUE, (cell, row) -> {
            if (isCell(cell)) {
                scheduler.soon(() -> resume(cell));
            }
        });
    }

    private static boolean isCell(long key) {
        return key < 0 || key >= FIXED_ROWS;
    }

    private void resume(long cell) {
        CellState state = replicas.state(cell);
        if (state == null) {
            store.remove(Table.NODE, cell);
        } else {
            announce(state);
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
            if (isCell(moved.cell())) {
                store.put(Table.NODE, moved.cell(), new byte[1]);
            }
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
        if (old != null && state.generation() > old.generation() && mustAnnounce(old, state)) {
            announce(state);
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
                if (unwritten.remove(moved.cell(), moved.generation()) && isCell(moved.cell())) {
                    store.remove(Table.NODE, moved.cell());
                }
            } else if (unwritten.getOrDefault(moved.cell(), -1L) == moved.generation()) {
                if (result == Publication.UNNAMED) {
                    queue.add(RepairTask.RETIRE, moved.cell()); // That ends the tries, if no claim comes.
                }
                scheduler.after(Pauses.CHORE_RETRY_NS, () -> publishUntilWritten(move));
            }
        });
    }
}

package dev.tidepool.repair.detect;

import dev.tidepool.cell.CellState;
import dev.tidepool.consensus.Fills;
import dev.tidepool.consensus.Vote;
import dev.tidepool.member.Replica;
import dev.tidepool.member.ReplicaRow;
import dev.tidepool.member.Replicas;
import dev.tidepool.repair.schedule.RepairQueue;
import dev.tidepool.repair.schedule.RepairTask;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;

/** The refilled cells whose swaps cannot wait, whatever their slack. They go with the cells that have none. */
public final class HurriedSwaps implements Replicas.Listener {
    private final Replicas replicas;
    private final ClusterViewTracker cluster;
    private final RepairQueue queue;
    private final BooleanSupplier repairStands;
    private final BiPredicate<CellState, Runnable> fence;
    private final Set<Long> fencing = new HashSet<>(0);

    /** By cell, how many more reasons this node lets pass before it drives. It is driving if that is negative. */
    private final Map<Long, Integer> turnsLeft = new HashMap<>(0);

    /** {@code fence} starts a swap that keeps the cell on its nodes, or returns false. */
    public HurriedSwaps(
            Replicas replicas,
            ClusterViewTracker cluster,
            RepairQueue queue,
            BooleanSupplier repairStands,
            BiPredicate<CellState, Runnable> fence) {
        this.repairStands = repairStands;
        this.fence = fence;
        this.replicas = replicas;
        this.cluster = cluster;
        this.queue = queue;
        replicas.listen(this);
        replicas.fills().listen(this::filled);
        replicas.fills().onRefusal(this::hurryInTurn);
    }

    public boolean includes(long cell) {
        return turnsLeft.getOrDefault(cell, 0) < 0;
    }

    /** A refused caller asks all members again and again, and each time one more of them drives. */
    private void hurryInTurn(long cell) {
        CellState state = replicas.state(cell);
        if (state != null && !replicas.fills().in(state).isEmpty()) {
            int left = turnsLeft.getOrDefault(cell, cluster.needsOf(state).turnOf(replicas.node()));
            hurryAfter(Math.max(0, left), cell);
            // Stopping or holding repair must not stop failovers.
            if (left <= 0
                    && repairStands.getAsBoolean()
                    && !fencing.contains(cell)
                    && fence.test(state, () -> fencing.remove(cell))) {
                fencing.add(cell);
            }
        }
    }

    /** Lists and bars count on no member of a refilled shard. And a swap that is half voted may end the fill unseen. */
    private void filled(ReplicaRow row, Fills before, Fills after) {
        if (after.of(replicas.node()).seated() && !before.of(replicas.node()).seated()) {
            Vote overheard = replicas.pledge(row.cell(), row.slot() + 1).hearsay();
            if (row.isSystem()
                    || (overheard != null
                            && overheard.value().applyTo(row.state()).generation() > row.generation())) {
                hurryAfter(0, row.cell());
            }
        }
    }

    private void hurryAfter(int turns, long cell) {
        turnsLeft.put(cell, turns - 1);
        if (turns == 0) {
            queue.add(RepairTask.MEND_NO_SLACK, cell);
        }
    }

    @Override
    public void learned(Replica before, Replica after) {
        CellState state = Objects.requireNonNull(after.state());
        if (!turnsLeft.isEmpty() && replicas.fills().in(state).isEmpty()) {
            turnsLeft.remove(state.cell());
        }
    }

    @Override
    public void dropped(long cell, Replica before) {
        turnsLeft.remove(cell);
    }
}

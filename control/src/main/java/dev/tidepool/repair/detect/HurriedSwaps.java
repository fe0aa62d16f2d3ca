package dev.tidepool.repair.detect;

import dev.tidepool.cell.CellState;
import dev.tidepool.consensus.Fills;
import dev.tidepool.consensus.Vote;
import dev.tidepool.member.Replica;
import dev.tidepool.member.ReplicaRow;
import dev.tidepool.member.Replicas;
import dev.tidepool.repair.schedule.RepairQueue;
import dev.tidepool.repair.schedule.RepairTask;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;

/** The refilled cells whose swaps cannot wait, whatever their slack, unless they are anchored. They go with the cells that have none. */
public final class HurriedSwaps implements Replicas.Listener {
    private final Replicas replicas;
    private final RepairQueue queue;
    private final Set<Long> hurried = new HashSet<>(0);

    public HurriedSwaps(Replicas replicas, RepairQueue queue) {
        this.replicas = replicas;
        this.queue = queue;
        replicas.listen(this);
        replicas.fills().listen(this::filled);
    }

    public boolean includes(long cell) {
        return hurried.contains(cell);
    }

    /** Lists and bars count on no member of a refilled shard. And a swap that is half voted may end the fill unseen. */
    private void filled(ReplicaRow row, Fills before, Fills after) {
        if (!row.isAnchored()
                && after.of(replicas.node()).seated()
                && !before.of(replicas.node()).seated()) {
            Vote overheard = replicas.pledge(row.cell(), row.slot() + 1).hearsay();
            if (row.isSystem()
                    || (overheard != null
                            && overheard.value().applyTo(row.state()).generation() > row.generation())) {
                hurried.add(row.cell());
                queue.add(RepairTask.MEND_NO_SLACK, row.cell());
            }
        }
    }

    @Override
    public void learned(Replica before, Replica after) {
        CellState state = Objects.requireNonNull(after.state());
        if (!hurried.isEmpty()
                && (state.isAnchored() || replicas.fills().in(state).isEmpty())) {
            hurried.remove(state.cell());
        }
    }

    @Override
    public void dropped(long cell, Replica before) {
        hurried.remove(cell);
    }
}

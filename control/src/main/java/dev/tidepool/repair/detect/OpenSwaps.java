package dev.tidepool.repair.detect;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.Batch;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Command;
import dev.tidepool.cell.Membership;
import dev.tidepool.consensus.Ballot;
import dev.tidepool.consensus.Vote;
import dev.tidepool.member.PassPace;
import dev.tidepool.member.Pledge;
import dev.tidepool.member.Replicas;
import dev.tidepool.repair.schedule.RepairQueue;
import dev.tidepool.repair.schedule.RepairTask;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds the undecided swaps that this node has voted for. One that its driver gave up binds a later proposer, by when its
 * newcomers may be lost. It also ends all the fills and proofs that have come since. See journal/chaos-losses.md.
 */
public final class OpenSwaps {
    private final Replicas replicas;
    private final RepairQueue queue;
    private final PassPace pace;
    private final Map<Long, Ballot> promisedAtLastLook = new HashMap<>(0);
    private int passesWanted;

    public OpenSwaps(Replicas replicas, ClusterViewTracker cluster, RepairQueue queue, PassPace pace) {
        this.replicas = replicas;
        this.queue = queue;
        this.pace = pace;
        cluster.onChange((before, after) -> search());
        replicas.fills().listen((row, before, after) -> note(row.cell(), replicas.pledge(row.cell(), row.slot() + 1)));
    }

    /** The seats that the value asks for, if it is a swap. */
    private static @Nullable Membership seatsIn(Batch value) {
        for (Command command : value.commands()) {
            if (command.action() instanceof Action.Reseat reseat) {
                return reseat.next();
            }
        }
        return null;
    }

    /** Whether the cell has such a swap, for which nobody has bid since the last look. Another look follows. */
    public boolean isAbandoned(CellState state) {
        Ballot before = promisedAtLastLook.remove(state.cell());
        Pledge pledge = replicas.pledge(state);
        return note(state.cell(), pledge) && pledge.promised().equals(before);
    }

    private boolean note(long cell, Pledge pledge) {
        Vote vote = pledge.highestKnown();
        boolean open = vote != null && seatsIn(vote.value()) != null;
        if (open) {
            promisedAtLastLook.putIfAbsent(cell, pledge.promised());
            queue.add(RepairTask.FINISH, cell);
        }
        return open;
    }

    private void search() {
        if (queue.count(task -> task == RepairTask.FINISH) == 0) {
            promisedAtLastLook.clear(); // Those of rows that are gone.
        }
        if (passesWanted++ == 0) {
            replicas.passOverPledges(pace, (cell, pledge) -> note(cell, Pledge.decode(pledge)), () -> {
                boolean again = passesWanted > 1;
                passesWanted = 0;
                if (again) {
                    search();
                }
            });
        }
    }
}

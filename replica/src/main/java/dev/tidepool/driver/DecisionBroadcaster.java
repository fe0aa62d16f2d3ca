package dev.tidepool.driver;

import dev.tidepool.cell.Batch;
import dev.tidepool.cell.CellState;
import dev.tidepool.consensus.Consensus;
import dev.tidepool.consensus.Decision;
import dev.tidepool.env.LongMap;
import dev.tidepool.env.Scheduler;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import java.util.LinkedHashSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Tells members what was decided. Nothing depends on that, since the votes say the same, so the announcements of a
 * storm's promotes are held back until it has passed: they would be two fifths of its requests. So are
 * those of the deposed primaries that read the votes afterwards, which would be half of theirs.
 */
final class DecisionBroadcaster {

    private final Rpc rpc;
    private final @Nullable Home home;
    private final LongMap<Held> held = new LongMap<>();

    private record Held(List<Integer> members, Decision decision, Scheduler.Timer timer) {}

    DecisionBroadcaster(Rpc rpc, @Nullable Home home) {
        this.home = home;
        this.rpc = rpc;
    }

    void announce(CellState before, Batch value, CellState after, Priority priority) {
        long cell = after.cell();
        release(cell, priority);
        var decision = new Decision(cell, after.slot(), value);
        if (home != null) {
            home.learn(decision);
        }
        List<Integer> members = before.membership().nodes();
        if (after.generation() != before.generation()) {
            var oldAndNew = new LinkedHashSet<>(members);
            oldAndNew.addAll(after.membership().nodes());
            rpc.tell(List.copyOf(oldAndNew), Consensus.DECIDE, priority, decision);
        } else if (priority == Priority.FAILOVER || (priority == Priority.CLIENT && promotes(before, after))) {
            long holdNs = DriverTimes.HOLD_DECISION_NS + rpc.random().nextLong(DriverTimes.HOLD_DECISION_NS);
            held.put(
                    cell,
                    new Held(members, decision, rpc.scheduler().after(holdNs, () -> release(cell, Priority.CLIENT))));
        } else {
            rpc.tell(members, Consensus.DECIDE, priority, decision);
        }
    }

    static boolean promotes(CellState before, CellState after) {
        return after.record().epoch() > before.record().epoch()
                && after.record().secondary() == null;
    }

    /** Sends the cell's held decision, if any. Just before another request, it shares that one's packets. */
    void release(long cell, Priority priority) {
        Held pending = held.remove(cell);
        if (pending != null) {
            pending.timer().cancel();
            rpc.tell(pending.members(), Consensus.DECIDE, priority, pending.decision());
        }
    }
}

package dev.tidepool.leader;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Effect;
import dev.tidepool.cell.Result;
import dev.tidepool.cell.Verdict;
import dev.tidepool.driver.DriverTimes;
import dev.tidepool.driver.Errand;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.lead.Reply;
import dev.tidepool.limits.Growth;
import dev.tidepool.limits.Pressure;
import dev.tidepool.limits.Shortage;
import dev.tidepool.limits.Shortages;
import dev.tidepool.member.Replicas;
import dev.tidepool.rpc.Priority;
import java.util.List;

/** Judges the first steps of one request's writes, in their order. Nothing has been tried, so a read can refuse them. */
final class Questions {
    private final Leader leader;
    private final Replicas replicas;
    private final Errand errand;
    private final long startNs;

    /** An earlier write may be about to make the conditions of the later ones hold. */
    private boolean oneGoesAhead;

    Questions(Leader leader, Errand errand, boolean followAWrite) {
        oneGoesAhead = followAWrite;
        this.leader = leader;
        this.replicas = leader.replicas;
        this.errand = errand;
        startNs = leader.rpc.scheduler().nowNs();
    }

    static boolean isCramped(Leader leader, List<Integer> members) {
        Shortage own = leader.replicas.limits().notice();
        return (own != null && own.pressure().atLeast(Pressure.FULL))
                || leader.rpc.shortages().worstAmong(members).atLeast(Pressure.FULL);
    }

    /** Whether the node's own state will do. It may be old, but no old stamp stops a promote or an attach. */
    boolean needNoRead(Request first, CellState own) {
        return oneGoesAhead
                || ((first.action() instanceof Action.Promote || first.action() instanceof Action.Attach)
                        && judge(first, own).kind() == Reply.Kind.GO_AHEAD);
    }

    /** A member that was full may be slower than the quorum, or dead, or have room. So growth waits for its notice, once. */
    void afterWordOfRoom(Request first, CellState fresh, Runnable then) {
        Shortages told = leader.rpc.shortages();
        List<Integer> members = fresh.membership().nodes();
        if (!isForbiddenGrowth(first, fresh, told.worstAmong(members))
                || isForbiddenGrowth(first, fresh, pressureIn(fresh))) {
            then.run();
            return;
        }
        leader.rpc.scheduler().after(DriverTimes.MAX_PHASE_NS, () -> {
            members.forEach(node -> told.forgetUpTo(node, startNs));
            then.run();
        });
    }

    /** The state was the newest at some moment since the request arrived. */
    Reply replyTo(Request request, CellState fresh) {
        Reply reply = oneGoesAhead ? Reply.GO_AHEAD : judge(request, fresh);
        oneGoesAhead = reply.kind() == Reply.Kind.GO_AHEAD;
        return reply;
    }

    private Reply judge(Request request, CellState state) {
        Effect effect = request.action().applyTo(state);
        if (effect.unchangedFrom(state)) {
            return Reply.answered(effect.result(), true, false);
        }
        if (errand.isOutsiderTo(request, state.record())) {
            return Reply.unsettled(Outcome.Reason.FORBIDDEN, 0, false);
        }
        if (isForbiddenGrowth(request, state, pressureIn(state))) {
            return Reply.unsettled(Outcome.Reason.FULL, Shortages.KEPT_NS, false);
        }
        // A try could not be told this, since a late copy of it would be granted once the bar is lifted.
        if (request.action() instanceof Action.Promote promote
                && replicas.bars().isSurelyBarred(promote.server(), state.cell())
                && replicas.slot(state.cell()) == state.slot()
                && state.membership().seatOf(replicas.node()) != null) {
            return Reply.answered(new Result(Verdict.BARRED, state.record(), List.of()), true, false);
        }
        return Reply.GO_AHEAD;
    }

    private static boolean isForbiddenGrowth(Request request, CellState state, Pressure pressure) {
        return pressure.atLeast(Pressure.FULL)
                && request.priority() != Priority.FAILOVER
                && Growth.forbids(
                        pressure, request.action(), state, request.action().applyTo(state));
    }

    /** The worst of this node, and of the members that have told of theirs since the request came. */
    private Pressure pressureIn(CellState state) {
        Shortages told = leader.rpc.shortages();
        Shortage own = state.membership().seatOf(replicas.node()) == null
                ? null
                : replicas.limits().notice();
        Pressure others = told.isEmpty()
                ? Pressure.NONE
                : told.worstAmong(state.membership().nodes().stream()
                        .filter(node -> told.saidFullAfter(node, startNs))
                        .toList());
        return own == null || others.atLeast(own.pressure()) ? others : own.pressure();
    }
}

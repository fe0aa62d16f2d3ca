package dev.tidepool.driver;

import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Seat;
import dev.tidepool.consensus.AcceptorState;
import dev.tidepool.driver.AskedMembers.Asked;
import dev.tidepool.env.Claims;
import dev.tidepool.env.Scheduler;
import dev.tidepool.env.Timeouts;
import dev.tidepool.limits.Pressure;
import dev.tidepool.limits.Shortage;
import dev.tidepool.rpc.Denial;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.Pacing;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.wire.Writable;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Gets one request to a cell's members: asks them, asks again, and carries state to those that are behind. It keeps their
 * replies, and leaves their meaning to its listener.
 */
final class QuorumCall<Q extends Writable> implements Rpc.Listener<AcceptorState> {

    /** Only {@link #onReply} and {@link #onAskerDenied} may close the call. */
    interface Listener {
        /** Runs one of the call's steps, and contains a fault in it. */
        void guard(Runnable step);

        /** The call has kept the reply, unless it is a former member's. Its state may be news either way. */
        void onReply(QuorumCall<?> call, AcceptorState reply);

        void onVeto(QuorumCall<?> call, boolean deferred);

        void onAskerDenied(QuorumCall<?> call, Claims claims, Denial why);

        boolean mayResend(long silenceNs);

        void onResend(QuorumCall<?> call);

        void onHint(long retryAfterNs);

        /** The members may not be where the route says. */
        void onLost();
    }

    final AskedMembers members;
    final ResendPace pace;
    private final long startNs;
    private final Rpc rpc;
    private final Route route;
    private final Priority priority;
    private final Listener listener;
    private final Function<@Nullable CellState, Q> request;
    private final Rpc.Exchange<Q, AcceptorState> exchange;
    private Scheduler.Timer timer = () -> {};
    private @Nullable Long heldHintNs;
    private boolean hasHeard;
    private long firstReplyNs;
    private int skipped;
    private boolean inTurn;
    private boolean closed;
    private boolean awaitsDeferrers;
    // Hints and queues may explain a silence, but prove nothing. So the route is doubted at this age, and at each
    // doubling. A queue puts that off by as much again at most.
    private long doubtAtAgeNs = Timeouts.USUAL_NS;

    /** {@code request} is given the state to carry, if any. */
    QuorumCall(
            Rpc rpc,
            Route route,
            Method<Q, AcceptorState> method,
            Priority priority,
            Function<@Nullable CellState, Q> request,
            Listener listener) {
        this.rpc = rpc;
        this.route = route;
        this.priority = priority;
        this.listener = listener;
        this.request = request;
        this.exchange = rpc.open(method, new AcceptorState.Reader(), priority, this);
        this.startNs = rpc.scheduler().nowNs();
        this.members = new AskedMembers(route.location().nodes());
        this.pace = new ResendPace(rpc, priority, members);
        if (priority == Priority.BACKGROUND) {
            exchange.spareSilentNodes();
        }
    }

    /** Lets the callers that wait for the cell carry its requests. */
    void allowDetours() {
        exchange.about(route.cell());
    }

    void start() {
        byte[] encoded = exchange.encode(request.apply(null));
        for (Asked member : members.all) {
            send(member, encoded);
        }
        lookAgainIn(pace.sent());
    }

    /** Each member that is ahead replies with the whole state. So a majority is asked in turn, each knowing what the last brought. */
    void startInTurn() {
        inTurn = true;
        askNextInTurn();
        lookAgainIn(pace.sent());
    }

    private void askNextInTurn() {
        List<Integer> calm = members.nodesWhere(member -> member.spared
                && !exchange.spares(member.node)
                && !rpc.congestion().isSwamped(member.node));
        if (calm.isEmpty()) {
            askSpared();
        } else {
            askIfMember(calm.get(rpc.random().nextInt(calm.size())));
        }
    }

    /** Asks for votes. */
    void startAfter(QuorumCall<?> first) {
        if (priority == Priority.FAILOVER) {
            pace.passQueues(first.ageNs());
        }
        start();
    }

    void close() {
        closed = true;
        timer.cancel();
        exchange.close();
    }

    long ageNs() {
        return rpc.scheduler().nowNs() - startNs;
    }

    /** Time for the replies that are still on their way. */
    long graceNs() {
        return DriverTimes.LEAST_GRACE_NS + Math.min(ageNs(), DriverTimes.MAX_PHASE_NS);
    }

    /** Forgets the members' shortages from before this call. */
    void forgetPastShortages() {
        for (Asked member : members.all) {
            rpc.shortages().forgetUpTo(member.node, startNs);
        }
    }

    /** Takes the route's new location, and asks the members that it has brought in. */
    void followRoute() {
        members.changeTo(route.location().nodes());
        askSpared();
    }

    /** Whether so many members are behind, or have been for so long, that a quorum may need one of them. */
    boolean needsThoseBehind() {
        int behind = members.where(each -> each.isBehind(route.slot()));
        return behind > 0 && behind + pace.sends() > Seat.PER_CELL - Seat.MAJORITY;
    }

    /** Asks those that are behind again, with the state, once for each slot. */
    void carryState() {
        for (Asked member : members.all) {
            if (member.isBehind(route.slot()) && member.carriedSlot < route.slot() && !canStayBehind(member)) {
                member.carriedSlot = route.slot();
                ask(member);
            }
        }
    }

    /** The same for the leader's own node, even if a quorum can do without it. */
    void carryStateTo(int node) {
        Asked member = members.find(node);
        if (member != null && member.isBehind(route.slot()) && member.carriedSlot < route.slot()) {
            member.carriedSlot = route.slot();
            ask(member);
        }
    }

    /** A member that defers has begun to compare rosters, which takes it about two round trips. */
    void askDeferrersAgain() {
        if (awaitsDeferrers) {
            return;
        }
        awaitsDeferrers = true;
        rpc.scheduler()
                .after(
                        2 * graceNs(),
                        () -> listener.guard(() -> {
                            awaitsDeferrers = false;
                            for (Asked member : members.all) {
                                if (!closed && member.defers && member.reply == null) {
                                    ask(member);
                                }
                            }
                        }));
    }

    /** A member with no room takes a carried state all the same, so it gets one only when it is asked again. */
    private boolean canStayBehind(Asked member) {
        return priority != Priority.FAILOVER && rpc.shortages().of(member.node) == Pressure.EXHAUSTED;
    }

    /** Whether the cell has gone past a state that this call has carried to a member. */
    boolean carriedInVain() {
        return members.where(each -> each.carriedSlot >= 0 && each.carriedSlot < route.slot()) > 0;
    }

    @Override
    public void answered(int node, AcceptorState reply) {
        listener.guard(() -> take(node, reply));
    }

    private void take(int node, AcceptorState reply) {
        if (!route.admits(reply)) {
            return;
        }
        Asked member = members.find(node);
        if (member != null) {
            keep(member, reply);
        }
        passOnHint();
        List<Asked> expired = members.dropOld(rpc.scheduler().nowNs());
        for (int i = 0; i < expired.size(); i++) {
            repeatTo(expired.get(i));
        }
        listener.onReply(this, reply);
        if (!closed && members.areMajority()) {
            // Until a move is installed, the newcomers have only the state before it. Those that it names have the
            // rest.
            CellState state = route.state();
            if (state != null && state.generation() < route.location().generation()) {
                members.add(state.membership().nodes());
            }
            askSpared();
        } else if (!closed && inTurn) {
            pace.askedAnother();
            askNextInTurn();
        }
    }

    private void keep(Asked member, AcceptorState reply) {
        if (!hasHeard) {
            hasHeard = true;
            firstReplyNs = ageNs();
            rpc.firstReplyTook(firstReplyNs);
        }
        if (reply.slot() > member.shownSlot) {
            member.shownSlot = reply.slot();
            // A cut that has ended, or the silence before a ferry, says nothing of how long the next phase will take.
            long sinceAskedNs = rpc.scheduler().nowNs() - member.askedNs;
            route.standoff().phaseNs =
                    rpc.detourNs() > 0 ? rpc.detourNs() : Math.min(ageNs(), firstReplyNs + sinceAskedNs);
        }
        boolean first = member.reply == null;
        long nowNs = rpc.scheduler().nowNs();
        members.keep(member.node, reply, nowNs, nowNs - rpc.detourNs());
        if (first && reply.slot() < 0 && members.strangers() == Seat.MAJORITY) {
            listener.onLost();
        }
    }

    @Override
    public void busy(int node, long retryAfterNs) {
        Asked member = members.find(node);
        if (member != null) {
            member.hinted = true;
        }
        heldHintNs = retryAfterNs;
        passOnHint();
        unable(node, retryAfterNs);
    }

    /** Overload explains a timeout only if a majority has answered, refused for it, or lately told of a queue. */
    private void passOnHint() {
        if (heldHintNs != null && members.where(this::isAlive) >= Seat.MAJORITY) {
            listener.onHint(heldHintNs);
            heldHintNs = null;
        }
    }

    private boolean isAlive(Asked member) {
        return member.reply != null || member.hinted || rpc.congestion().delayNs(member.node, priority) > 0;
    }

    @Override
    public void unable(int node, long retryAfterNs) {
        Asked member = members.find(node);
        if (member != null) {
            member.leaveAloneUntil(rpc.scheduler().nowNs() + retryAfterNs);
        }
        listener.guard(this::askSpared);
    }

    @Override
    public void toldOf(int node, Shortage shortage) {
        Asked member = members.find(node);
        if (member != null) {
            member.pressure = shortage.pressure();
        }
    }

    @Override
    public void denied(int node, Denial why) {
        Asked member = members.find(node);
        if (member != null) {
            listener.guard(() -> takeDenial(member, why));
        }
    }

    @Override
    public void deniedAsker(int node, Claims claims, Denial why) {
        Asked member = members.find(node);
        if (member != null) {
            member.deniedAsker = claims;
            listener.guard(() -> {
                askSpared();
                listener.onAskerDenied(this, claims, why);
            });
        }
    }

    private void takeDenial(Asked member, Denial why) {
        if (why == Denial.VETOED || why == Denial.DEFERRED) {
            member.vetoes |= why == Denial.VETOED;
            member.defers |= why == Denial.DEFERRED;
            listener.onVeto(this, why == Denial.DEFERRED);
        }
        askSpared();
    }

    private void lookAgainIn(long delayNs) {
        timer = rpc.scheduler().after(delayNs, () -> listener.guard(this::look));
    }

    private void look() {
        long excusedNs = Math.min(pace.mayBeQueuedNs(), Timeouts.USUAL_NS);
        if (priority != Priority.BACKGROUND && ageNs() - excusedNs >= doubtAtAgeNs) {
            doubtAtAgeNs = 2 * ageNs();
            listener.onLost();
        }
        long waitNs = pace.furtherWaitNs(route.location().nodes());
        if (waitNs > 0) {
            lookAgainIn(waitNs);
        } else if (listener.mayResend(pace.silenceNs())) {
            resend();
        } else {
            lookAgainIn(Pacing.pauseNs(++skipped, rpc.random()));
        }
    }

    private void resend() {
        boolean impatient = pace.isImpatient();
        if (inTurn && !impatient) {
            askNextInTurn();
        } else {
            inTurn = false;
            repeatToAll(impatient);
        }
        lookAgainIn(pace.sent());
        if (members.strangers() > 0
                || (impatient && members.where(each -> each.hinted) == 0 && pace.mayBeQueuedNs() == 0)) {
            listener.onLost();
        }
        listener.onResend(this);
    }

    private void askSpared() {
        inTurn = false;
        for (Asked member : members.all) {
            if (member.spared) {
                ask(member);
            }
        }
    }

    private void askIfMember(int node) {
        Asked member = members.find(node);
        if (member != null) {
            ask(member);
        }
    }

    private void repeatToAll(boolean evenIfHeard) {
        for (Asked member : members.all) {
            if (evenIfHeard || member.reply == null || member.isBehind(route.slot())) {
                repeatTo(member);
            }
        }
    }

    private void repeatTo(Asked member) {
        if (pace.mayRepeatTo(member)) {
            ask(member);
        }
    }

    private void ask(Asked member) {
        boolean carries = member.isBehind(route.slot());
        send(member, exchange.encode(request.apply(carries ? route.state() : null)));
    }

    private void send(Asked member, byte[] encoded) {
        member.askedNs = rpc.scheduler().nowNs();
        member.spared = false;
        if (priority == Priority.BACKGROUND
                && encoded.length > Pacing.BULK_BYTES
                && rpc.congestion().isSwamped(member.node)) {
            member.leaveAloneUntil(member.askedNs + DriverTimes.BULK_QUIET_NS);
        }
        exchange.send(member.node, encoded);
    }
}

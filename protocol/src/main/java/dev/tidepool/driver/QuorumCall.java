package dev.tidepool.driver;

import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Seat;
import dev.tidepool.consensus.AcceptorState;
import dev.tidepool.env.Scheduler;
import dev.tidepool.limits.Pressure;
import dev.tidepool.limits.Shortage;
import dev.tidepool.rpc.Congestion;
import dev.tidepool.rpc.Denial;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.Pacing;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.wire.Writable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One phase's exchange with a cell's members: asks them, asks again, and carries state to those that are behind. */
final class QuorumCall<Q extends Writable> implements Rpc.Listener<AcceptorState> {
    static final long LONGEST_GRACE_NS = 100 * Scheduler.MS;
    private static final long LEAST_GRACE_NS = 2 * Scheduler.MS;

    /** After this many sends, silence may mean that the cell has moved, and a reply heard long ago is asked again. */
    private static final int PATIENCE = 3;

    /** A request is taken for lost only after this many times the delay that its nodes report, which may be growing. */
    private static final int QUEUE_MARGIN = 2;

    /** A failover's request is taken for lost only after this many times what the slowest reply took. */
    private static final int SLOWER_THAN_OTHERS = 3;

    /** Loss rarely takes nearly all replies, but the queues of a burst do, and asking again only lengthens them. */
    private static final int FEW_REPLIES = 3;

    private static final long SILENCE_NS = 250 * Scheduler.MS;

    /** Client work waits as much longer each time, up to this many times as long. It may be behind a crowd. */
    private static final int MAX_SILENCES = 4;

    /** Client work with no reply at all is repeated to only this many members, in turn, until one of them is heard. */
    private static final int PROBED = 2;

    /** Hints and queues may explain a silence, but prove nothing. So the route is doubted at this age, and at each doubling. */
    private static final long FIRST_DOUBT_NS = 2 * Scheduler.SECOND;

    /** A large request holds up all that is behind it in a swamped member's socket, so repair does not soon repeat it. */
    private static final long BULK_QUIET_NS = Scheduler.SECOND;

    private static final long NO_HINT = -1;

    /** Builds the request. */
    interface Question<Q> {
        Q with(@Nullable CellState carried);
    }

    private final Rpc rpc;
    private final Route route;
    private final Priority priority;
    private final Proposer proposer;
    private final Question<Q> question;
    private final Rpc.Exchange<Q, AcceptorState> exchange;

    /** The location's nodes, and after them any that {@link #addFormerMembers} has added. */
    private AskedMember[] members = new AskedMember[Seat.PER_CELL];

    private final ReplyLife replyLife = new ReplyLife();
    private final long startNs;
    private Scheduler.Timer timer = () -> {};
    private long sentNs;
    private int sends;
    private long heldHintNs = NO_HINT;
    private boolean probing;
    private boolean closed;

    /** Nodes serve a failover's second phase before the queue that they report, so it is no slower than the first. */
    private boolean passesQueues;

    private long silenceNs = SILENCE_NS;
    private long doubtAtAgeNs = FIRST_DOUBT_NS;
    private @Nullable AttestationRelay relay;

    QuorumCall(
            Rpc rpc,
            Route route,
            Method<Q, AcceptorState> method,
            Priority priority,
            Question<Q> question,
            Proposer proposer) {
        this.rpc = rpc;
        this.route = route;
        this.priority = priority;
        this.proposer = proposer;
        this.question = question;
        this.exchange = rpc.open(method, new AcceptorState.Reader(), priority, this);
        this.startNs = rpc.scheduler().nowNs();
        List<Integer> nodes = route.location().nodes();
        for (int i = 0; i < members.length; i++) {
            members[i] = new AskedMember(nodes.get(i));
        }
        if (priority == Priority.BACKGROUND) {
            exchange.spareSilentNodes();
        }
    }

    /** The spared nodes are asked only if the others' replies are not enough. */
    void start(List<Integer> spared) {
        byte[] request = exchange.encode(question.with(null));
        for (AskedMember member : members) {
            if (spared.isEmpty() || !spared.contains(member.node)) {
                send(member, request);
            }
        }
        awaitReplies();
    }

    /**
     * Asks for votes. A failover whose promises came from behind queues asks only those who gave them, which takes a
     * sixth off a wave's work. See journal/full-machine.md.
     */
    void startAfter(@Nullable QuorumCall<?> first) {
        if (first == null || priority != Priority.FAILOVER) {
            start(List.of());
            return;
        }
        passesQueues = true;
        silenceNs = Math.min(first.ageNs(), SILENCE_NS);
        start(first.sends == 1 && first.metQueue() ? first.silentNodes() : List.of());
    }

    private boolean metQueue() {
        for (AskedMember member : members) {
            if (member.reply != null && delayNs(member.node) > 0) {
                return true;
            }
        }
        return false;
    }

    private List<Integer> silentNodes() {
        var silent = new ArrayList<Integer>(Seat.PER_CELL - Seat.MAJORITY);
        for (AskedMember member : members) {
            if (member.reply == null) {
                silent.add(member.node);
            }
        }
        return silent;
    }

    /** Whether so many members are behind, or have been for so long, that a quorum may need one of them. */
    boolean needsThoseBehind() {
        int behind = 0;
        for (AskedMember member : members) {
            behind += isBehind(member) ? 1 : 0;
        }
        return behind > 0 && behind + sends > Seat.PER_CELL - Seat.MAJORITY;
    }

    /** Whether the cell has gone past a state that this call has carried to a member. */
    boolean isOvertaken() {
        return Arrays.stream(members).anyMatch(member -> member.carriedSlot >= 0 && member.carriedSlot < route.slot());
    }

    void close() {
        closed = true;
        timer.cancel();
        exchange.close();
        if (relay != null) {
            relay.close();
        }
    }

    long ageNs() {
        return rpc.scheduler().nowNs() - startNs;
    }

    /** For how long an awaited member's silence may be only the queue that it has reported. */
    long mayBeQueuedNs() {
        return QUEUE_MARGIN * likelyDelayNs();
    }

    /** The same, but one long queue does not hold up the members that could do without it. */
    private long quorumMayBeQueuedNs() {
        long queueNs = likelyDelayNs();
        if (queueNs > Congestion.AVOIDABLE_NS && priority != Priority.BACKGROUND) {
            queueNs = rpc.congestion()
                    .worthWaitingNs(
                            queueNs, route.location().nodes(), silentNodes(), Seat.MAJORITY - heard(), priority);
        }
        return QUEUE_MARGIN * queueNs;
    }

    /** Time for the replies that are still on their way. */
    long graceNs() {
        return LEAST_GRACE_NS + Math.min(ageNs(), LONGEST_GRACE_NS);
    }

    /** Whether enough nodes answered that waiting for the others, who may be dead, is no plan. */
    boolean heardMajority() {
        return heard() >= Seat.MAJORITY;
    }

    @Nullable
    AcceptorState replyOf(int node) {
        AskedMember member = member(node);
        return member == null ? null : member.reply;
    }

    /** The worst that members have told this call of. */
    Pressure pressure() {
        Pressure worst = Pressure.NONE;
        for (AskedMember member : members) {
            worst = worst.atLeast(member.pressure) ? worst : member.pressure;
        }
        return worst;
    }

    /** Forgets the members' shortages from before this call. */
    void forgetPastShortages() {
        for (AskedMember member : members) {
            rpc.shortages().forgetUpTo(member.node, startNs);
        }
    }

    int silentAmong(List<Integer> nodes) {
        int silent = 0;
        for (AskedMember member : members) {
            silent += member.isAwaited() && nodes.contains(member.node) ? 1 : 0;
        }
        return silent;
    }

    /** Takes the route's new location, and asks the members that it has brought in. */
    void followRoute() {
        members = route.location().nodes().stream()
                .map(node -> {
                    AskedMember known = member(node);
                    return known == null ? new AskedMember(node) : known;
                })
                .toArray(AskedMember[]::new);
        askSpared();
    }

    /** Asks those that are behind again, with the state, once for each slot. */
    void carryState() {
        if (route.hasOutline()) {
            return;
        }
        for (AskedMember member : members) {
            if (isBehind(member) && member.carriedSlot < route.slot() && !canStayBehind(member)) {
                member.carriedSlot = route.slot();
                ask(member);
            }
        }
    }

    /** A member with no room takes a carried state all the same, so it gets one only when it is asked again. */
    private boolean canStayBehind(AskedMember member) {
        return priority != Priority.FAILOVER && rpc.shortages().of(member.node) == Pressure.EXHAUSTED;
    }

    @Override
    public void answered(int node, AcceptorState reply) {
        proposer.guard(() -> take(node, reply));
    }

    private void take(int node, AcceptorState reply) {
        if (!route.admits(reply) || !proposer.canUse(reply)) {
            return;
        }
        // A former member's reply is not counted, but its state may be news.
        AskedMember member = member(node);
        if (member != null) {
            keep(member, reply);
        }
        passOnHint();
        dropOldReplies();
        if (probing) {
            probing = false;
            if (delayNs(node) == 0) {
                repeatToAll(false); // They were lost, and not queued.
            }
        }
        proposer.onReply(reply);
        if (!closed && heardMajority()) {
            addFormerMembers();
            askSpared();
        }
    }

    /** Until a move is installed, the newcomers have only the state before it. Those that it names have the rest. */
    private void addFormerMembers() {
        CellState state = route.stateOrOutline();
        if (state == null || state.generation() >= route.location().generation()) {
            return;
        }
        for (int node : state.membership().nodes()) {
            if (member(node) == null) {
                members = Arrays.copyOf(members, members.length + 1);
                members[members.length - 1] = new AskedMember(node);
            }
        }
    }

    private void keep(AskedMember member, AcceptorState reply) {
        if (reply.slot() > member.shownSlot) {
            member.shownSlot = reply.slot();
            route.heardAfter(ageNs());
        }
        AcceptorState earlier = member.reply;
        if (earlier == null || earlier.slot() <= reply.slot()) {
            member.reply = reply;
            member.heardNs = rpc.scheduler().nowNs();
        }
        if (earlier == null && reply.slot() < 0 && strangers() == Seat.MAJORITY) {
            proposer.onLost();
        }
    }

    private void dropOldReplies() {
        int dropped = replyLife.dropOld(members, rpc.scheduler().nowNs());
        for (; dropped != 0; dropped &= dropped - 1) {
            repeatTo(members[Integer.numberOfTrailingZeros(dropped)]);
        }
    }

    @Override
    public void busy(int node, long retryAfterNs) {
        AskedMember member = member(node);
        if (member != null) {
            member.hinted = true;
        }
        heldHintNs = retryAfterNs;
        passOnHint();
        unable(node, retryAfterNs);
    }

    /** Overload explains a timeout only if a majority has answered, refused for it, or lately told of a queue. */
    private void passOnHint() {
        if (heldHintNs == NO_HINT) {
            return;
        }
        long alive = Arrays.stream(members)
                .filter(each ->
                        each.reply != null || each.hinted || rpc.congestion().delayNs(each.node, priority) > 0)
                .count();
        if (alive >= Seat.MAJORITY) {
            proposer.onHint(heldHintNs);
            heldHintNs = NO_HINT;
        }
    }

    @Override
    public void unable(int node, long retryAfterNs) {
        AskedMember member = member(node);
        if (member != null) {
            member.putOff = true;
            member.quietUntilNs = rpc.scheduler().nowNs() + retryAfterNs;
        }
        proposer.guard(this::askSpared);
    }

    @Override
    public void toldOf(int node, Shortage shortage) {
        AskedMember member = member(node);
        if (member != null) {
            member.pressure = shortage.pressure();
        }
    }

    @Override
    public void denied(int node, Denial why) {
        AskedMember member = member(node);
        if (member == null) {
            return;
        }
        if (why == Denial.VETOED || why == Denial.DEFERRED) {
            proposer.guard(() -> proposer.onVeto(why == Denial.DEFERRED));
            proposer.guard(this::askSpared);
            return;
        }
        if (why == Denial.UNPROVEN) {
            relay = relay != null ? relay : new AttestationRelay(rpc, route, priority, this::askIfMember);
            relay.doubtedBy(node);
            return;
        }
        member.refusesCredential = true;
        if (Arrays.stream(members).filter(each -> each.refusesCredential).count() >= Seat.MAJORITY) {
            proposer.abandon(Outcome.Reason.NO_MAJORITY);
        } else {
            askSpared();
        }
    }

    private void askIfMember(int node) {
        AskedMember member = member(node);
        if (member != null) {
            ask(member);
        }
    }

    private void awaitReplies() {
        sentNs = rpc.scheduler().nowNs();
        int doublings = ++sends + (priority == Priority.FAILOVER ? 0 : Pacing.UNHURRIED_DOUBLINGS);
        timer = proposer.after(Pacing.pauseNs(doublings, rpc.random()), this::askAgain);
    }

    private void askAgain() {
        if (priority != Priority.BACKGROUND && ageNs() >= doubtAtAgeNs) {
            doubtAtAgeNs = 2 * ageNs();
            proposer.onLost();
        }
        long dueNs = Math.max(passesQueues ? 0 : quorumMayBeQueuedNs(), patienceNs());
        if (priority == Priority.FAILOVER) {
            dueNs = Math.max(dueNs, Math.min(SLOWER_THAN_OTHERS * slowestReplyNs(), 2 * SILENCE_NS));
        }
        long earlyNs = dueNs - (rpc.scheduler().nowNs() - sentNs);
        if (earlyNs > 0) {
            if (passesQueues) {
                askSpared();
            }
            timer = proposer.after(Math.min(earlyNs, Pacing.pauseNs(PATIENCE, rpc.random())), this::askAgain);
            return;
        }
        boolean impatient = sends >= PATIENCE;
        boolean anySpared = false;
        boolean anyHint = false;
        for (AskedMember member : members) {
            anySpared |= member.spared;
            anyHint |= member.hinted;
        }
        probing = priority == Priority.CLIENT && heard() == 0 && !anySpared;
        if (probing) {
            int first = Math.floorMod(route.cell(), members.length) + PROBED * sends;
            for (int i = first; i < first + PROBED; i++) {
                repeatTo(members[i % members.length]);
            }
        } else {
            repeatToAll(impatient);
        }
        awaitReplies();
        if (strangers() > 0 || (impatient && !anyHint && likelyDelayNs() == 0)) {
            proposer.onLost();
        }
        proposer.onResend();
    }

    private void askSpared() {
        for (AskedMember member : members) {
            if (member.spared) {
                ask(member);
            }
        }
    }

    private void repeatToAll(boolean evenIfHeard) {
        for (AskedMember member : members) {
            if (evenIfHeard || member.reply == null || isBehind(member)) {
                repeatTo(member);
            }
        }
    }

    private void repeatTo(AskedMember member) {
        long nowNs = rpc.scheduler().nowNs();
        long queueNs = passesQueues || member.spared ? 0 : rpc.congestion().delayNs(member.node, priority);
        boolean stillQueued = priority != Priority.BACKGROUND
                && queueNs > Congestion.AVOIDABLE_NS
                && nowNs - member.askedNs < QUEUE_MARGIN * queueNs
                && member.reply == null;
        if (!stillQueued && (!member.putOff || member.quietUntilNs - nowNs <= 0)) {
            ask(member);
        }
    }

    private void ask(AskedMember member) {
        send(member, exchange.encode(question.with(isBehind(member) ? route.state() : null)));
    }

    private void send(AskedMember member, byte[] request) {
        member.spared = false;
        member.askedNs = rpc.scheduler().nowNs();
        if (priority == Priority.BACKGROUND
                && request.length > Pacing.BULK_BYTES
                && rpc.congestion().isSwamped(member.node)) {
            member.putOff = true;
            member.quietUntilNs = rpc.scheduler().nowNs() + BULK_QUIET_NS;
        }
        exchange.send(member.node, request);
    }

    private long patienceNs() {
        int silences = priority == Priority.CLIENT ? Math.min(sends, MAX_SILENCES) : 1;
        return heard() < FEW_REPLIES ? silences * silenceNs : 0;
    }

    /** Since the last send. A wait for a socket or a core is never reported, so this is the only sign of one. */
    private long slowestReplyNs() {
        long slowestNs = 0;
        for (AskedMember member : members) {
            if (member.reply != null) {
                slowestNs = Math.max(slowestNs, member.heardNs - sentNs);
            }
        }
        return slowestNs;
    }

    /** The longest queue among the members that have yet to reply. A shorter one may be that of a dead node. */
    private long likelyDelayNs() {
        long longestNs = 0;
        for (AskedMember member : members) {
            if (member.isAwaited()) {
                longestNs = Math.max(longestNs, delayNs(member.node));
            }
        }
        return longestNs;
    }

    private long delayNs(int node) {
        return priority == Priority.CLIENT
                ? rpc.congestion().guessNs(node)
                : rpc.congestion().delayNs(node, priority);
    }

    /** A new cell's member that missed the install has no state at all, and may still hold its seat. */
    private boolean isBehind(AskedMember member) {
        return member.reply != null && member.reply.slot() < route.slot();
    }

    private int heard() {
        int heard = 0;
        for (AskedMember member : members) {
            heard += member.reply == null ? 0 : 1;
        }
        return heard;
    }

    /** How many have said that they know nothing of the cell. */
    private int strangers() {
        int strangers = 0;
        for (AskedMember member : members) {
            strangers += member.reply != null && member.reply.slot() < 0 ? 1 : 0;
        }
        return strangers;
    }

    private @Nullable AskedMember member(int node) {
        for (AskedMember member : members) {
            if (member.node == node) {
                return member;
            }
        }
        return null;
    }
}

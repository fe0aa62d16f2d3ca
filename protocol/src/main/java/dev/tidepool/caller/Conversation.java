package dev.tidepool.caller;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Location;
import dev.tidepool.cell.Seat;
import dev.tidepool.cell.Verdict;
import dev.tidepool.consensus.Parcel;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Route;
import dev.tidepool.driver.Submitter;
import dev.tidepool.env.RetryHints;
import dev.tidepool.env.RetryPauses;
import dev.tidepool.env.Scheduler;
import dev.tidepool.lead.Ask;
import dev.tidepool.lead.Lead;
import dev.tidepool.lead.Reply;
import dev.tidepool.lead.Report;
import dev.tidepool.limiter.ClientLimiter;
import dev.tidepool.rpc.Denial;
import dev.tidepool.rpc.Pacing;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.rpc.RpcTimes;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Sends one request after another to a cell's leader, for as long as operations wait, and ends them by its reports. */
final class Conversation implements Hedge.Listener {
    private static final int PROMOTE_RESERVE = 16;
    private static final int MAX_OPEN = 5;
    private static final int HINTS_UNTIL_REFUSED = 3;

    final Route route;
    final Agenda agenda = new Agenda();
    private final Caller caller;
    private final Rpc rpc;
    private final Scheduler scheduler;
    private final Clearance clearance;
    private final Hedge hedge;
    private final Endings endings;

    /** The request under way is the last. Those that it has replaced may still be answered, as on a slow link. */
    private final List<Sent> sent = new ArrayList<>(1);

    /** Null unless the work is an ordinary client's. */
    private @Nullable Turn turn;

    private @Nullable Carrier carrier;
    private Priority priority = Priority.BACKGROUND;
    private boolean busy;

    /** A promote waits for nothing but a sign that its caller can hear. */
    private boolean listening;

    /** By the last report on what is still awaited. */
    private boolean lacksQuorum;

    private long nextLocateNs;
    private int lookUps;

    Conversation(Caller caller, Route route) {
        this.caller = caller;
        this.rpc = caller.rpc;
        this.scheduler = rpc.scheduler();
        this.route = route;
        this.clearance = new Clearance(rpc, caller.hearing, route);
        this.hedge = new Hedge(rpc, caller.hearing, route, this);
        this.endings = new Endings(scheduler);
        this.nextLocateNs = scheduler.nowNs();
    }

    void add(Chore chore) {
        endings.begin(chore);
        if (agenda.chores.size() >= Submitter.MAX_WAITING + (chore.isFailover() ? PROMOTE_RESERVE : 0)) {
            endings.turnAway(chore, RetryHints.FULL_MS * Scheduler.MS);
            return;
        }
        agenda.chores.add(chore);
        chore.deadline = scheduler.after(chore.request.timeoutNs(), () -> guard(() -> expire(chore)));
        boolean isHeldBack = turn != null && turn.place.isHeld() && chore.action.endsEpoch();
        if (!busy || isHeldBack || chore.request.priority().compareTo(priority) < 0) {
            guard(this::proceed);
        }
    }

    /** The one place where a request is replaced, or the conversation ends. */
    private void proceed() {
        agenda.tidy(route.record());
        Chore first = agenda.first();
        listening = false;
        busy = first != null;
        if (first == null) {
            endWait();
            leaveTurn();
            closeCarrier();
            caller.ended(this);
            return;
        }
        priority = agenda.priority();
        // Work that has had its question is never held, nor is a volume that is short of a copy.
        boolean ordinary = priority == Priority.CLIENT && !agenda.any(each -> !each.told && each.action.endsEpoch());
        if (!ordinary || (!first.isCleared() && sent.isEmpty())) {
            leaveTurn();
            turn = ordinary ? new Turn() : null;
        }
        if (turn == null || !turn.place.isHeld()) {
            ask(first);
        } else {
            hedge.stop();
        }
    }

    private void ask(Chore first) {
        int leader = hedge.leader(priority);
        hedge.await(priority);
        boolean alone = agenda.chores.size() == 1;
        if (alone && first.isWrite() && clearance.needsOnlyHearing(first) && !clearance.clears(first)) {
            listening = true;
            note(first, "pinged", leader);
            caller.hearing.whenHeard(route.location().nodes(), leader, priority, () -> guard(this::heardPong));
            return;
        }
        var request = new Sent(agenda.next(caller.nextSerial(), clearance));
        sent.add(request);
        if (sent.size() > MAX_OPEN) {
            sent.remove(0).exchange.close();
        }
        request.send();
    }

    private void heardPong() {
        if (listening) {
            hedge.stop();
            proceed();
        }
    }

    @Override
    public boolean onlyReads() {
        return !agenda.any(Chore::isWrite);
    }

    @Override
    public long leftNs() {
        return agenda.leftNs(scheduler.nowNs());
    }

    @Override
    public void heardMember() {
        if (listening) {
            proceed();
        }
    }

    @Override
    public void repeat() {
        endings.spendAttempt();
        if (turn != null) {
            turn.place.stall();
        }
        if (listening) {
            return; // The hedge pings.
        }
        Sent last = sent.get(sent.size() - 1);
        // Operations that came later would otherwise wait for as long as this request does.
        boolean leavesOut = last.petition.size() < agenda.chores.size()
                && scheduler.nowNs() - last.sinceNs > CallerTimes.LATELY_NS << (sent.size() - 1);
        if (last.outdated || leavesOut) {
            proceed();
        } else {
            last.send();
        }
    }

    private void take(Sent request, int node, Report report) {
        if (report.isDeclined()) {
            hedge.declined(node);
            return;
        }
        CellState state = report.state();
        if (report.replies().size() != request.petition.size() || (state != null && state.cell() != route.cell())) {
            return;
        }
        // Members are likely to share the leader's queue, which would explain their silence.
        lacksQuorum = report.lacksQuorum() && queueNs(node) < RpcTimes.SWAMPED_QUEUE_NS;
        long queueNs =
                Math.max(rpc.congestion().longestRecentNs(), rpc.congestion().delayNs(node, priority));
        hedge.toldOfSilent(report.silent());
        carry(report.parcels());
        boolean isDirect = carrier == null;
        hedge.reported(
                node,
                isDirect && !lacksQuorum,
                isDirect && !report.lacksQuorum() && report.silent().size() >= Seat.MAJORITY);
        if (state != null) {
            learn(state);
        }
        boolean progress = false;
        boolean pending = false;
        for (int i = 0; i < request.petition.size(); i++) {
            Chore chore = request.petition.chores.get(i);
            chore.queueNs = Math.max(chore.queueNs, queueNs);
            Reply reply = report.replies().get(i);
            boolean tried = request.petition.isTry(i);
            if (tried ? !chore.told || chore.isLeftOver() : !chore.told && !chore.isTried()) {
                boolean goesAhead = !tried && mayGoAhead(chore, reply, request.petition);
                progress |= goesAhead ? chore.clear(stampIn(state)) : takeAnswer(chore, reply, state, node);
                pending |= reply.kind() == Reply.Kind.PENDING;
                request.outdated |= reply.kind() != Reply.Kind.PENDING;
            }
        }
        boolean promoteMayGo = agenda.any(each -> each.isFailover() && each.isCleared() && !each.isTried());
        if (progress && (!pending || promoteMayGo || agenda.first() == null)) {
            hedge.servedBy(node);
            endWait();
            proceed();
        }
    }

    /** Only a write with a key goes ahead with no state. */
    private static long stampIn(@Nullable CellState state) {
        return state == null ? Chore.ANY_STAMP : state.receipts().nextStamp();
    }

    private void carry(List<Parcel> parcels) {
        for (int i = 0; i < parcels.size(); i++) {
            if (carrier == null || priority.compareTo(carrier.priority) < 0) {
                closeCarrier();
                carrier = new Carrier(caller, priority);
            }
            carrier.deliver(parcels.get(i));
        }
    }

    private void closeCarrier() {
        if (carrier != null) {
            carrier.close();
            carrier = null;
        }
    }

    /** No read binds the other tries of a key, and an earlier write may be about to make a condition hold. */
    private boolean mayGoAhead(Chore asked, Reply reply, Petition petition) {
        boolean unsound = reply.kind() == Reply.Kind.ANSWERED
                && (asked.isKeyed() || petition.hasTries() || agenda.hasWriteBefore(asked));
        // A server that has lost its copy may still be owed the receipt of an earlier try.
        unsound |= asked.isKeyed() && reply.reason() == Outcome.Reason.FORBIDDEN;
        return asked.isWrite() && (unsound || reply.kind() == Reply.Kind.GO_AHEAD);
    }

    /** Returns whether the operation has ended. */
    private boolean takeAnswer(Chore chore, Reply reply, @Nullable CellState state, int node) {
        Outcome.Reason reason = reply.reason();
        if (reply.kind() == Reply.Kind.ANSWERED) {
            route.confirmed();
            if (reply.cramped()) {
                route.doubtShown();
            }
            if (Objects.requireNonNull(reply.result()).verdict() == Verdict.BARRED) {
                route.barredIn(chore.action.lastEpoch());
            }
            endings.answer(chore, reply, Objects.requireNonNull(state));
            return true;
        }
        if (reason == null || reason == Outcome.Reason.NO_MAJORITY || !hedge.isLeader(node)) {
            return false;
        }
        // One hint may tell only of a burst. And a try that has left is better repeated than left in doubt.
        if (reason == Outcome.Reason.OVERLOADED) {
            if (endings.hint(chore, reply.retryAfterNs()) < HINTS_UNTIL_REFUSED || chore.isTried()) {
                hedge.rest(reply.retryAfterNs());
                return false;
            }
        }
        if (reason == Outcome.Reason.BARRED) {
            route.barredIn(chore.action.lastEpoch());
        }
        if (chore.told && !(chore.action instanceof Action.Promote)) {
            return false; // Its caller may get a copy again, and then so may its old try.
        }
        if (chore.told) {
            chore.settle(); // A bar or an early epoch must not hold up all later writes.
        }
        route.doubtShown();
        endings.giveUp(chore, reason, reply.retryAfterNs());
        return true;
    }

    /** A state that is older, or that a rollback has put in the known one's place, is for the operation alone. */
    private void learn(CellState state) {
        long generation = route.location().generation();
        route.show(state.isOutline() ? state : state.outline(), scheduler.nowNs());
        if (route.location().generation() > generation) {
            endings.spendRedirect();
        }
    }

    void redirect(Location location) {
        if (route.moveTo(location)) {
            endings.spendRedirect();
            guard(() -> {
                hedge.stop();
                proceed();
            });
        }
    }

    private void expire(Chore chore) {
        // A caller whose timeout is shorter than the hedge's patience must still find a moved cell, by its next try.
        long hintNs = lacksQuorum ? 0 : hintNs(chore);
        if (hintNs == 0 && (turn == null || !turn.place.isHeld())) {
            lost();
        }
        if (turn != null) {
            turn.place.stall(); // Or the limiter would count it as served.
        }
        endings.turnAway(chore, hintNs);
        agenda.tidy(route.record());
        Sent last = sent.isEmpty() ? null : sent.get(sent.size() - 1);
        if (agenda.first() == null || listening || (last != null && last.petition.hasEnded())) {
            proceed();
        } else if (last != null) {
            last.outdated |= last.petition.chores.contains(chore);
        }
    }

    /** For an operation whose time is up: when to try again, or 0 unless queues may be the cause. */
    private long hintNs(Chore chore) {
        long hintNs = turn != null ? turn.place.hintNs(chore.request.timeoutNs()) : 0;
        long queueNs = Math.max(chore.queueNs, queueNs(hedge.leader(priority)));
        return hintNs == 0 && RpcTimes.explains(queueNs, chore.request.timeoutNs()) ? queueNs : hintNs;
    }

    /** The leader's, or that of the quickest quorum. */
    private long queueNs(int leader) {
        return Math.max(
                rpc.congestion().delayNs(leader, priority),
                rpc.congestion().delayNs(route.location().nodes(), Seat.MAJORITY, priority));
    }

    void abandon(Outcome.Reason reason, long retryAfterNs) {
        for (Chore chore : agenda.chores) {
            endings.giveUp(chore, reason, retryAfterNs);
        }
        proceed();
    }

    @Override
    public void shutOut() {
        abandon(Outcome.Reason.NO_MAJORITY, 0);
    }

    @Override
    public void lost() {
        if (priority != Priority.BACKGROUND && scheduler.nowNs() - nextLocateNs >= 0) {
            long longestNs = Math.max(
                    CallerTimes.LOCATE_INTERVAL_NS, Pacing.leavingAChanceNs(CallerTimes.LONGEST_TURN_NS, leftNs()));
            nextLocateNs =
                    scheduler.nowNs() + RetryPauses.doubledNs(CallerTimes.LOCATE_INTERVAL_NS, lookUps++, longestNs);
            Priority urgency = priority;
            scheduler.soon(() -> caller.locator.locate(route, urgency));
        }
    }

    /** Every event for this cell comes through here. A fault ends the cell's operations, as a lack of time would. */
    @Override
    public void guard(Runnable step) {
        try {
            step.run();
        } catch (RuntimeException | AssertionError fault) {
            rpc.faults().contain("the requests under way for " + route.name() + " are given up", fault);
            abandon(Outcome.Reason.NO_MAJORITY, 0);
        }
    }

    private void note(Chore chore, String what, int node) {
        if (chore.trail != null) {
            chore.trail.note(what, node, scheduler.nowNs());
        }
    }

    private void endWait() {
        hedge.stop();
        for (int i = 0; i < sent.size(); i++) {
            sent.get(i).exchange.close();
        }
        sent.clear();
        lacksQuorum = false;
        lookUps = 0;
    }

    private void leaveTurn() {
        if (turn != null) {
            turn.place.leave();
            turn = null;
        }
    }

    /** One request, and the reports on it from whichever members have led. */
    private final class Sent implements Rpc.Listener<Report> {
        final Petition petition;
        final Rpc.Exchange<Ask, Report> exchange;
        final long sinceNs = scheduler.nowNs();

        /** One of its operations has ended, or needs a new request. */
        boolean outdated;

        Sent(Petition petition) {
            this.petition = petition;
            this.exchange = rpc.open(petition.hasTries() ? Lead.TRY : Lead.QUESTION, petition.priority, this);
        }

        void send() {
            int leader = hedge.leader(priority);
            for (int i = 0; i < petition.size(); i++) {
                note(petition.chores.get(i), petition.isTry(i) ? "tried" : "asked", leader);
            }
            Ask ask = petition.toAsk(route.location(), scheduler.nowNs(), hedge.roundTripNs());
            exchange.send(leader, exchange.encode(ask));
        }

        @Override
        public void answered(int node, Report report) {
            guard(() -> take(this, node, report));
        }

        @Override
        public void busy(int node, long retryAfterNs) {
            endings.spendHint(retryAfterNs);
            hedge.rest(retryAfterNs);
        }

        @Override
        public void unable(int node, long retryAfterNs) {
            guard(() -> hedge.declined(node));
        }

        @Override
        public void notUnderstood(int node) {
            guard(() -> hedge.declined(node));
        }

        @Override
        public void denied(int node, Denial why) {
            guard(() -> hedge.denied(node));
        }
    }

    /** The place of ordinary work in the caller's window, from its question to the end of its try. */
    private final class Turn implements ClientLimiter.Round {
        final ClientLimiter.Place place = caller.limiter().enter(this);

        @Override
        public int leader() {
            hedge.stop(); // What was heard while it was held may make another member the better leader.
            return hedge.leader(priority);
        }

        /** A try waits for disks, so only the silence after a question says anything of queues. */
        @Override
        public boolean holdsUp(int other, long sinceNs) {
            return !sent.isEmpty()
                    && !sent.get(0).petition.hasTries()
                    && route.location().nodes().contains(other)
                    && !caller.hearing.hasHeard(other, sinceNs)
                    && !caller.hearing.hasHeard(hedge.leader(priority), sinceNs);
        }

        @Override
        public int operations() {
            return agenda.chores.size();
        }

        @Override
        public long leftNs() {
            return Objects.requireNonNull(agenda.first()).deadlineNs - scheduler.nowNs();
        }

        @Override
        public void go() {
            guard(() -> {
                agenda.tidy(route.record());
                ask(Objects.requireNonNull(agenda.first()));
            });
        }

        @Override
        public void refuse(long retryAfterNs) {
            endings.spendHint(retryAfterNs);
            abandon(Outcome.Reason.OVERLOADED, retryAfterNs);
        }
    }
}

package dev.tidepool.driver;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Location;
import dev.tidepool.cell.Seat;
import dev.tidepool.consensus.Accept;
import dev.tidepool.consensus.AcceptorState;
import dev.tidepool.consensus.Ballot;
import dev.tidepool.consensus.Consensus;
import dev.tidepool.consensus.Prepare;
import dev.tidepool.consensus.Vote;
import dev.tidepool.env.Invariant;
import dev.tidepool.env.Scheduler;
import dev.tidepool.limits.Pressure;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The proposer of Paxos for one cell, for as long as operations wait. A round is {@link #prepare}, {@link #onPromise},
 * {@link #accept} and {@link #onAccepted}. A read and a takeover end at the second step. See docs/protocol.md.
 */
final class Proposer {
    /** How long a reader lets an open slot finish by itself, before it repeats the writer's accept. */
    private static final long READER_GRACE_NS = 2 * Scheduler.MS;

    /** A reader that has helped one slot this often in vain finishes it with a ballot of its own. */
    private static final int MAX_FAILED_HELPS = 2;

    private static final long LOCATE_INTERVAL_NS = Scheduler.SECOND / 2;

    /** Far above the wall clock's grain. A false alarm costs one round trip. */
    private static final long CLOCK_JUMP_NS = 50 * Scheduler.MS;

    private final Driver driver;
    private final Rpc rpc;
    private final Route route;
    private final Backlog backlog;
    private final DuelBackoff duels;

    private Priority priority = Priority.BACKGROUND;

    /** Null unless the round is an ordinary client's. */
    private @Nullable RoundAdmission admission;

    /** Null while the round waits for admission. */
    private @Nullable Phase phase;

    /** What to do if the phase, which has a majority's replies but not the ones it needs, gets no better ones. */
    private Scheduler.@Nullable Timer fallback;

    private long wallOffsetAtBallotNs;
    private int failedHelps;
    private long nextLocateNs;

    private sealed interface Phase {
        QuorumCall<?> call();
    }

    /** A read, which with a ballot is also the first phase. Members past the last epoch promise nothing. */
    private record Preparing(QuorumCall<Prepare> call, Ballot ballot, long lastEpoch) implements Phase {}

    /** The second phase, for the slot after a state. */
    private record Accepting(QuorumCall<Accept> call, CellState before, Vote vote) implements Phase {}

    Proposer(Driver driver, Route route) {
        this.driver = driver;
        this.rpc = driver.rpc;
        this.route = route;
        this.backlog = new Backlog(rpc.scheduler(), route, this);
        this.duels = new DuelBackoff(rpc.random(), driver.mode);
        this.nextLocateNs = rpc.scheduler().nowNs();
    }

    void add(Operation operation) {
        backlog.add(operation);
        if ((phase == null && admission == null) || operation.request.priority().compareTo(priority) < 0) {
            nextRound();
        }
    }

    private void nextRound() {
        if (endIfIdle()) {
            return;
        }
        endRound();
        priority = backlog.priority();
        // Work that is proposed is never held, as it could then end only in doubt.
        if (priority == Priority.CLIENT && !backlog.any(Operation::isProposed)) {
            admission = new RoundAdmission(driver.limiter(), this, route, backlog);
        }
        if (admission == null || !admission.place.isHeld()) {
            prepare();
        }
    }

    /** Asks for the members' states and, if there is anything to write, for their promises. */
    void prepare() {
        long lastEpoch = failedHelps >= MAX_FAILED_HELPS ? Action.ANY_EPOCH : backlog.lastEpochToWrite();
        Ballot ballot = lastEpoch == 0 ? Ballot.NONE : nextBallot();
        String claimant = driver.mode == ProtocolMode.TAKEOVERS && failedHelps == 0 ? backlog.claim() : null;
        backlog.beginPrepare();
        driver.decisions.release(route.cell(), priority);
        var call = new QuorumCall<>(
                rpc,
                route,
                Consensus.PREPARE,
                priority,
                carried -> new Prepare(route.cell(), route.slot(), ballot, lastEpoch, claimant, carried),
                this);
        phase = new Preparing(call, ballot, lastEpoch);
        call.start(admission == null ? List.of() : rpc.congestion().spare(members(), Seat.MAJORITY, rpc.random()));
    }

    private Ballot nextBallot() {
        wallOffsetAtBallotNs = rpc.scheduler().wallOffsetNs();
        return duels.nextBallot(priority == Priority.FAILOVER);
    }

    /** Hears each reply of the running phase, once its call has kept it. */
    void onReply(AcceptorState reply) {
        CellState news = reply.state();
        if (news != null && news.slot() > route.slot()) {
            learn(news, true);
        }
        CellState state = route.state();
        if (state == null || endIfIdle()) {
            return;
        }
        if (phase instanceof Preparing preparing) {
            onPromise(preparing, state);
        } else if (phase instanceof Accepting accepting) {
            onAccepted(accepting, state);
        }
    }

    private void onPromise(Preparing preparing, CellState state) {
        QuorumCall<?> call = preparing.call();
        if (!call.heardMajority()) {
            return;
        }
        var tally = new Tally(state, call);
        if (tally.answered()) {
            backlog.freshFrom(tally.quiet() ? state.slot() : state.slot() + 1, state.generation());
        }
        Vote chosen = tally.chosen();
        if (chosen != null) {
            CellState after = decide(state, chosen);
            if (!endIfIdle()) {
                onPromise(preparing, after);
            }
            return;
        }
        backlog.settle(state);
        Ballot ballot = preparing.ballot();
        boolean wantsSlot = !ballot.isNone() && state.record().epoch() <= preparing.lastEpoch();
        if (!backlog.any(operation -> operation.prepared)) {
            nextRound();
        } else if (wantsSlot && tally.promised(ballot)) {
            chooseValue(state, tally, ballot);
        } else {
            call.carryState();
            if (wantsSlot) {
                standBackIfOutbid(call, tally, ballot);
            } else if (tally.answered()) {
                helpOpenSlot(state, tally);
            }
        }
    }

    /** A quorum has promised the ballot. It must carry the highest vote that they show, or else may carry the backlog. */
    private void chooseValue(CellState state, Tally tally, Ballot ballot) {
        Vote earlier = tally.highestVote(reply -> reply.promised().equals(ballot));
        if (earlier != null) {
            acceptUnlessResumed(state, new Vote(ballot, earlier.value()), priorityToFinish());
        } else if (!pressure().atLeast(Pressure.FULL) || backlog.refuseGrowth(state, pressure())) {
            acceptUnlessResumed(state, new Vote(ballot, backlog.propose(state)), priority);
        } else {
            nextRound();
        }
    }

    /** After a jump of the clock this may be a resumed copy of a process that gave the ballot another value. */
    private void acceptUnlessResumed(CellState before, Vote vote, Priority urgency) {
        if (Math.abs(rpc.scheduler().wallOffsetNs() - wallOffsetAtBallotNs) > CLOCK_JUMP_NS) {
            nextRound();
        } else {
            accept(before, vote, urgency);
        }
    }

    /** Asks for votes in the slot after a state. */
    private void accept(CellState before, Vote vote, Priority urgency) {
        endPhase();
        var call = new QuorumCall<>(
                rpc,
                route,
                Consensus.ACCEPT,
                urgency,
                carried -> new Accept(route.cell(), before.slot() + 1, vote, carried),
                this);
        phase = new Accepting(call, before, vote);
        call.start(List.of());
    }

    private void onAccepted(Accepting accepting, CellState state) {
        QuorumCall<?> call = accepting.call();
        if (state.slot() > accepting.before().slot()) {
            nextRound();
            return;
        }
        if (!call.heardMajority()) {
            return;
        }
        var tally = new Tally(state, call);
        if (tally.votedIn(accepting.vote().ballot())) {
            duels.won();
            decide(state, accepting.vote());
            nextRound();
        } else {
            call.carryState();
            standBackIfOutbid(call, tally, accepting.vote().ballot());
        }
    }

    private CellState decide(CellState before, Vote chosen) {
        Invariant.check(before.slot() == route.slot(), "a decided slot is not the next one");
        CellState after = chosen.value().applyTo(before);
        driver.decisions.announce(before, chosen.value(), after, priority);
        if (chosen.ballot().equals(Ballot.TAKEOVER)) {
            backlog.grantTakeover(before, after);
        }
        learn(after, false);
        return after;
    }

    private void learn(CellState decided, boolean mayWait) {
        long generation = route.location().generation();
        route.learn(decided);
        failedHelps = 0;
        cancelFallback();
        if (route.location().generation() > generation && !(phase instanceof Accepting)) {
            followRoute(mayWait);
        }
        backlog.settle(decided);
    }

    /** Repeating an accept that was sent before is always safe, and unlike a new ballot disturbs nobody. */
    private void helpOpenSlot(CellState state, Tally tally) {
        Vote open = tally.highestVote(reply -> true);
        if (open != null && fallback == null) {
            fallback = rpc.scheduler().after(READER_GRACE_NS, () -> {
                failedHelps++;
                accept(state, open, priorityToFinish());
            });
        }
    }

    private void standBackIfOutbid(QuorumCall<?> call, Tally tally, Ballot own) {
        Ballot rival = tally.highestPromise();
        if (rival.outranks(own) && fallback == null) {
            long pauseNs = duels.outbidBy(
                    rival, priority == Priority.FAILOVER, call.ageNs(), backlog.any(Operation::isProposed));
            fallback = rpc.scheduler().after(pauseNs, () -> {
                backlog.spendAttempt();
                nextRound();
            });
        }
    }

    /** Nothing gets past a slot that has votes. Members with no room still vote for a failover, so it goes as one. */
    private Priority priorityToFinish() {
        return pressure() == Pressure.EXHAUSTED ? Priority.FAILOVER : priority;
    }

    private Pressure pressure() {
        return rpc.shortages().worstAmong(members());
    }

    private List<Integer> members() {
        return route.location().nodes();
    }

    void redirect(Location location) {
        if (route.moveTo(location)) {
            followRoute(true);
        }
    }

    private void followRoute(boolean mayWait) {
        backlog.spendRedirect();
        if (mayWait && phase instanceof Preparing && admission != null && admission.place.endsAt(members())) {
            nextRound();
        } else if (phase != null) {
            phase.call().followRoute();
        }
    }

    void onHint(long retryAfterNs) {
        backlog.spendHint(retryAfterNs);
    }

    void onResend() {
        backlog.spendAttempt();
        if (admission != null) {
            admission.place.stall();
        }
    }

    /** The members may not be where the route says. */
    void onLost() {
        long nowNs = rpc.scheduler().nowNs();
        if (nowNs - nextLocateNs >= 0) {
            nextLocateNs = nowNs + LOCATE_INTERVAL_NS;
            rpc.scheduler().soon(() -> driver.locator.locate(route, priority));
        }
    }

    /** Votes wait for disks, so only the silence of a first phase says anything of queues. */
    int awaitedPromisesAmong(List<Integer> nodes) {
        return phase instanceof Preparing preparing ? preparing.call().silentAmong(nodes) : 0;
    }

    /** For an operation whose time has run out: when to try again, if overload may be the cause; or else 0. */
    long overloadHintNs() {
        return admission == null ? 0 : admission.place.hintNs();
    }

    void abandon(Outcome.Reason reason) {
        backlog.abandon(reason);
        endIfIdle();
    }

    boolean endIfIdle() {
        if (backlog.isEmpty()) {
            endRound();
            driver.ended(route.cell());
        }
        return backlog.isEmpty();
    }

    private void endRound() {
        endPhase();
        if (admission != null) {
            admission.place.leave();
            admission = null;
        }
    }

    private void endPhase() {
        cancelFallback();
        if (phase != null) {
            phase.call().close();
            phase = null;
        }
    }

    private void cancelFallback() {
        if (fallback != null) {
            fallback.cancel();
            fallback = null;
        }
    }
}

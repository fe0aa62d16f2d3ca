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
import dev.tidepool.limiter.ClientLimiter;
import dev.tidepool.limits.Pressure;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.wire.Writable;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The rounds that one driver runs for one cell, for as long as operations wait. */
final class Proposer implements QuorumCall.Owner, Backlog.Owner, ClientLimiter.Round {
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
    private final DuelBackoff contention;

    private @Nullable QuorumCall<?> poll;
    private Priority priority = Priority.BACKGROUND;
    private Phase phase = new Survey(Ballot.NONE, 0);

    /** What to do if the poll, which has a majority's replies but not the ones it needs, gets no better ones. */
    private Scheduler.@Nullable Timer fallback;

    /** Of an ordinary client's round. While it is held there is no poll. */
    private ClientLimiter.@Nullable Place place;

    private long wallOffsetAtBallotNs;
    private int failedHelps;
    private long nextLocateNs;

    private sealed interface Phase {}

    /** A read, which with a ballot is also the first phase. Members past the last epoch promise nothing. */
    private record Survey(Ballot ballot, long lastEpoch) implements Phase {}

    /** The second phase, for the slot after a state. */
    private record Voting(CellState before, Vote vote) implements Phase {}

    Proposer(Driver driver, Route route) {
        this.driver = driver;
        this.rpc = driver.rpc;
        this.route = route;
        this.backlog = new Backlog(rpc.scheduler(), route, this);
        this.contention = new DuelBackoff(rpc.random(), driver.mode);
        this.nextLocateNs = rpc.scheduler().nowNs();
    }

    void add(Operation operation) {
        backlog.add(operation);
        if ((poll == null && place == null) || operation.request.priority().compareTo(priority) < 0) {
            survey();
        }
    }

    void redirect(Location location) {
        if (route.moveTo(location)) {
            followRoute(true);
        }
    }

    void abandon() {
        backlog.abandon(Outcome.Reason.GONE);
        endIfIdle();
    }

    private void survey() {
        if (endIfIdle()) {
            return;
        }
        priority = backlog.priority();
        leavePlace();
        // Work that is proposed is never held, as it could then end only in doubt.
        if (priority == Priority.CLIENT && !backlog.any(Operation::isProposed)) {
            closePoll();
            place = driver.limiter().enter(this);
        }
        if (place == null || !place.isHeld()) {
            go();
        }
    }

    private void leavePlace() {
        if (place != null) {
            place.leave();
            place = null;
        }
    }

    @Override
    public List<Integer> members() {
        return route.location().nodes();
    }

    @Override
    public boolean holdsUp(List<Integer> others) {
        // Votes wait for disks, so their silence says nothing of queues.
        return phase instanceof Survey && poll != null && poll.silentAmong(others) >= Seat.MAJORITY;
    }

    @Override
    public int operations() {
        return backlog.size();
    }

    @Override
    public long overloadHintNs() {
        return place == null ? 0 : place.hintNs();
    }

    @Override
    public void refuse(long retryAfterNs) {
        backlog.spendHint(retryAfterNs);
        backlog.abandon(Outcome.Reason.OVERLOADED);
        endIfIdle();
    }

    @Override
    public void go() {
        long lastEpoch = failedHelps >= MAX_FAILED_HELPS ? Action.ANY_EPOCH : backlog.lastEpochToWrite();
        wallOffsetAtBallotNs = rpc.scheduler().wallOffsetNs();
        Ballot ballot = lastEpoch == 0 ? Ballot.NONE : contention.nextBallot(priority == Priority.FAILOVER);
        String claimant = driver.mode == ProtocolMode.TAKEOVERS && failedHelps == 0 ? backlog.claim() : null;
        backlog.beginSurvey();
        driver.announcer.release(route.cell(), priority);
        begin(
                new Survey(ballot, lastEpoch),
                Consensus.PREPARE,
                priority,
                carried -> new Prepare(route.cell(), route.slot(), ballot, lastEpoch, claimant, carried));
    }

    /** After a jump of the clock this may be a resumed copy of a process that gave the ballot another value. */
    private void propose(CellState before, Vote vote, Priority urgency) {
        if (Math.abs(rpc.scheduler().wallOffsetNs() - wallOffsetAtBallotNs) > CLOCK_JUMP_NS) {
            survey();
        } else {
            askForVotes(before, vote, urgency);
        }
    }

    private Pressure pressure() {
        return rpc.shortages().worstAmong(members());
    }

    /** Nothing gets past a slot that has votes. Members with no room still vote for a failover, so it goes as one. */
    private Priority priorityToFinish() {
        return pressure() == Pressure.EXHAUSTED ? Priority.FAILOVER : priority;
    }

    private void askForVotes(CellState before, Vote vote, Priority urgency) {
        begin(
                new Voting(before, vote),
                Consensus.ACCEPT,
                urgency,
                carried -> new Accept(route.cell(), before.slot() + 1, vote, carried));
    }

    private <Q extends Writable> void begin(
            Phase next, Method<Q, AcceptorState> method, Priority urgency, Function<@Nullable CellState, Q> question) {
        closePoll();
        phase = next;
        poll = new QuorumCall<>(rpc, route, method, urgency, question, this);
        poll.start(place != null && next instanceof Survey);
    }

    @Override
    public void heard(AcceptorState status) {
        CellState news = status.state();
        if (news != null && news.slot() > route.slot()) {
            learn(news, true);
        }
        CellState state = route.state();
        if (state == null || endIfIdle() || poll == null) {
            return;
        }
        if (phase instanceof Survey survey) {
            countSurvey(poll, survey, state);
        } else if (phase instanceof Voting voting) {
            countVotes(poll, voting, state);
        }
    }

    private void countSurvey(QuorumCall<?> replies, Survey survey, CellState state) {
        Tally tally = replies.tally(state);
        if (!tally.heardMajority()) {
            return;
        }
        if (tally.answered()) {
            backlog.freshFrom(tally.quiet() ? state.slot() : state.slot() + 1, state.generation());
        }
        Vote chosen = tally.chosen();
        if (chosen != null) {
            countSurvey(replies, survey, decide(state, chosen));
            return;
        }
        backlog.settle(state);
        Ballot ballot = survey.ballot();
        boolean wantsSlot = !ballot.isNone() && state.record().epoch() <= survey.lastEpoch();
        if (!backlog.any(operation -> operation.surveyed)) {
            survey();
        } else if (wantsSlot && tally.promised(ballot)) {
            Vote earlier = tally.highestVote(status -> status.promised().equals(ballot));
            if (earlier != null) {
                propose(state, new Vote(ballot, earlier.value()), priorityToFinish());
            } else if (!pressure().atLeast(Pressure.FULL) || backlog.refuseGrowth(state, pressure())) {
                propose(state, new Vote(ballot, backlog.propose(state)), priority);
            } else {
                survey();
            }
        } else {
            replies.carryState();
            if (wantsSlot) {
                standBackIfOutbid(replies, tally, ballot);
            } else if (tally.answered()) {
                helpOpenSlot(state, tally);
            }
        }
    }

    private void countVotes(QuorumCall<?> replies, Voting voting, CellState state) {
        if (state.slot() > voting.before().slot()) {
            survey();
            return;
        }
        Tally tally = replies.tally(state);
        if (tally.votedIn(voting.vote().ballot())) {
            contention.won();
            decide(state, voting.vote());
            survey();
        } else if (tally.heardMajority()) {
            replies.carryState();
            standBackIfOutbid(replies, tally, voting.vote().ballot());
        }
    }

    /** Repeating an accept that was sent before is always safe, and unlike a new ballot disturbs nobody. */
    private void helpOpenSlot(CellState state, Tally tally) {
        Vote open = tally.highestVote(status -> true);
        if (open != null && fallback == null) {
            fallback = rpc.scheduler().after(READER_GRACE_NS, () -> {
                failedHelps++;
                askForVotes(state, open, priorityToFinish());
            });
        }
    }

    private void standBackIfOutbid(QuorumCall<?> replies, Tally tally, Ballot own) {
        Ballot rival = tally.highestPromise();
        if (rival.outranks(own) && fallback == null) {
            long pauseNs = contention.outbidBy(
                    rival, priority == Priority.FAILOVER, replies.ageNs(), backlog.any(Operation::isProposed));
            fallback = rpc.scheduler().after(pauseNs, () -> {
                backlog.spendAttempt();
                survey();
            });
        }
    }

    private CellState decide(CellState before, Vote chosen) {
        Invariant.check(before.slot() == route.slot(), "a decided slot is not the next one");
        CellState after = chosen.value().applyTo(before);
        driver.announcer.announce(before, chosen.value(), after, priority);
        learn(after, false);
        return after;
    }

    private void learn(CellState decided, boolean mayWait) {
        long generation = route.location().generation();
        route.learn(decided);
        failedHelps = 0;
        cancelFallback();
        if (route.location().generation() > generation && phase instanceof Survey) {
            followRoute(mayWait);
        }
        backlog.settle(decided);
    }

    private void followRoute(boolean mayWait) {
        backlog.spendRedirect();
        if (mayWait && poll != null && phase instanceof Survey && place != null && place.endsAt(members())) {
            survey();
        } else if (poll != null) {
            poll.askNewcomers();
        }
    }

    @Override
    public void hinted(long retryAfterNs) {
        backlog.spendHint(retryAfterNs);
    }

    @Override
    public void repeated() {
        backlog.spendAttempt();
        if (place != null) {
            place.stall();
        }
    }

    @Override
    public void lost() {
        long nowNs = rpc.scheduler().nowNs();
        if (nowNs - nextLocateNs >= 0) {
            nextLocateNs = nowNs + LOCATE_INTERVAL_NS;
            rpc.scheduler().soon(() -> driver.locator.locate(route, priority));
        }
    }

    @Override
    public boolean endIfIdle() {
        if (backlog.isEmpty()) {
            closePoll();
            leavePlace();
            driver.ended(route.cell());
        }
        return backlog.isEmpty();
    }

    private void closePoll() {
        cancelFallback();
        if (poll != null) {
            poll.close();
            poll = null;
        }
    }

    private void cancelFallback() {
        if (fallback != null) {
            fallback.cancel();
            fallback = null;
        }
    }
}

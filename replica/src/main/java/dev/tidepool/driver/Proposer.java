package dev.tidepool.driver;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.Batch;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Location;
import dev.tidepool.cell.Seat;
import dev.tidepool.consensus.AcceptorState;
import dev.tidepool.consensus.Asker;
import dev.tidepool.consensus.Ballot;
import dev.tidepool.consensus.Consensus;
import dev.tidepool.consensus.Vote;
import dev.tidepool.driver.Round.Finding;
import dev.tidepool.driver.Round.Phase;
import dev.tidepool.env.Claims;
import dev.tidepool.env.Invariant;
import dev.tidepool.env.Scheduler;
import dev.tidepool.limits.Pressure;
import dev.tidepool.rpc.Denial;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.Pacing;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.wire.Writable;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs one {@link Round} after another for a cell, for as long as operations wait. Each event works out what comes
 * {@link Next}, and only {@link #proceed} acts on that. So a round is never replaced under a method that is still using it.
 */
final class Proposer implements QuorumCall.Listener {
    private enum Next {
        WAIT,
        NEW_ROUND
    }

    private final Driver driver;
    private final Rpc rpc;
    private final Route route;
    private final Outcomes outcomes;
    private final Backlog backlog;
    private final DuelBackoff duels;
    private final Setbacks setbacks;
    private final BallotCustody custody;

    /** Null unless the driver leads for callers. */
    private final @Nullable Leading leading;

    private Priority priority = Priority.BACKGROUND;
    private boolean urgent;

    /** An operation has come that the running round is not good enough for. */
    private boolean outranked;

    private @Nullable Round round;
    private @Nullable QuorumCall<?> running;

    /** Ends a phase that has a majority's replies but not the ones it needs, unless better ones come first. */
    private Scheduler.@Nullable Timer fallback;

    private long nextLocateNs;

    Proposer(Driver driver, Route route) {
        this.driver = driver;
        this.rpc = driver.rpc;
        this.route = route;
        route.dropOutline();
        this.outcomes = new Outcomes(rpc, route);
        this.backlog = new Backlog(rpc.scheduler(), route, outcomes, this::onExpiry);
        this.duels = new DuelBackoff(driver, route, backlog);
        this.setbacks = new Setbacks(driver, route, backlog);
        this.custody = new BallotCustody(rpc.scheduler());
        this.leading = driver.home == null ? null : new Leading(this, driver.home, route, backlog);
        this.nextLocateNs = rpc.scheduler().nowNs();
    }

    void add(Operation operation) {
        backlog.add(operation);
        outranked |=
                operation.request.priority().compareTo(priority) < 0 || (operation.isUrgent(route.record()) && !urgent);
    }

    /** Follows {@link #add}. A round of one phase is left to end, which is sooner than any other would. */
    void start() {
        boolean wasHeld = leading != null && leading.heardFromCaller();
        if ((round == null || outranked || wasHeld) && (leading == null || !leading.isInShortcut())) {
            guard(() -> proceed(Next.NEW_ROUND));
        }
    }

    /** After a round of one phase, which may have outlasted all operations. */
    void resume(Runnable first) {
        if (!backlog.isEmpty()) {
            guard(() -> {
                first.run();
                proceed(Next.NEW_ROUND);
            });
        }
    }

    /** The one place where a round ends or starts. */
    private void proceed(Next next) {
        if (next == Next.WAIT && !backlog.isEmpty()) {
            return;
        }
        endPhase();
        if (round != null) {
            duels.ended(round);
            round = null;
        }
        outranked = false;
        if (leading != null && !backlog.isEmpty()) {
            leading.settleAtHome();
        }
        if (backlog.isEmpty()) {
            driver.ended(route);
            return;
        }
        priority = backlog.priority();
        urgent = backlog.any(operation -> operation.isUrgent(route.record()));
        driver.decisions.release(route.cell(), priority);
        if (leading == null || !leading.takeShortcut(priority)) {
            prepare();
        }
    }

    /** Asks for the members' states and, if there is anything to write, for their promises. */
    private void prepare() {
        long lastEpoch = setbacks.readsNeedABallot() ? Action.ANY_EPOCH : backlog.lastEpochToWrite();
        Ballot ballot = Ballot.NONE;
        if (lastEpoch != 0) {
            custody.ballotDrawn();
            ballot = urgent ? duels.urgentBallot(isForPromote()) : duels.ordinaryBallot();
        }
        List<Asker> named = backlog.beginPrepare();
        var begun = new Round(route.cell(), ballot, lastEpoch);
        round = begun;
        // No decision is ferried, and to find that out would take two more round trips of the caller.
        boolean carries = leading != null && leading.needsFerry();
        running = call(
                Consensus.PREPARE,
                priority,
                state -> begun.prepare(route.slot(), carries ? route.state() : state)
                        .naming(named));
        if (hadBetterAskInTurn()) {
            running.startInTurn();
        } else {
            running.start();
        }
    }

    private <Q extends Writable> QuorumCall<Q> call(
            Method<Q, AcceptorState> method, Priority rank, Function<@Nullable CellState, Q> request) {
        var call = new QuorumCall<>(rpc, route, method, rank, request, this);
        backlog.trace(method.name());
        if (leading != null) {
            call.allowDetours();
        }
        return call;
    }

    /** Copies of a large state can swamp a slow driver or member. A swap cannot wait, so it takes that risk. */
    private boolean hadBetterAskInTurn() {
        CellState state = priority == Priority.BACKGROUND ? route.state() : null;
        return state != null
                && state.keys().sizeBytes() > Pacing.BULK_BYTES
                && (driver.crowded.getAsBoolean()
                        || route.location().nodes().stream().anyMatch(rpc.congestion()::isSwamped))
                && !backlog.any(operation -> operation.request.action() instanceof Action.Reseat);
    }

    @Override
    public void onReply(QuorumCall<?> call, AcceptorState reply) {
        CellState news = reply.state();
        boolean isNews = news != null && news.slot() > route.slot();
        Next next = isNews ? learn(Objects.requireNonNull(news)) : Next.WAIT;
        if (isNews && rpc.detourNs() > 0 && round().ballot().isFerried()) {
            next = Next.NEW_ROUND; // Members that are past a parcel's slot may have taken it for a read.
        } else if (driver.home != null) {
            call.carryStateTo(driver.home.node());
        }
        proceed(next == Next.WAIT ? count(call, round()) : next);
    }

    private Next count(QuorumCall<?> call, Round round) {
        CellState state = route.state();
        if (state == null || backlog.isEmpty()) {
            return Next.WAIT;
        }
        Finding finding = round.count(state, call.members, setbacks.vetoed);
        if (leading != null
                && call.members.count(each -> each.slot() == state.slot() && each.seat() != null) >= Seat.MAJORITY) {
            route.installed(state.generation());
        }
        if (round.freshFromSlot() != Round.NOT_FRESH) {
            backlog.freshFrom(round.freshFromSlot(), state.generation());
            duels.heardQuorum();
            route.confirmed();
        }
        return switch (finding) {
            case TOO_FEW -> Next.WAIT;
            case OVERTAKEN -> Next.NEW_ROUND;
            case DECIDED -> {
                decide(state, round.decision());
                yield round.phase() != Phase.DONE ? count(call, round) : Next.NEW_ROUND;
            }
            case FREE, BOUND, BOUND_TO_VETOED ->
                stillServes(state) ? chooseValue(call, state, finding) : Next.NEW_ROUND;
            case UNFINISHED, OUTBID, OPEN -> stillServes(state) ? seekQuorum(call, state, finding) : Next.NEW_ROUND;
        };
    }

    /** Answers what needs no slot. A first phase serves only the operations that came before it. */
    private boolean stillServes(CellState state) {
        if (!isPreparing()) {
            return true;
        }
        backlog.settle(state);
        return backlog.any(operation -> operation.prepared);
    }

    private Next chooseValue(QuorumCall<?> call, CellState state, Finding finding) {
        if (finding == Finding.BOUND_TO_VETOED && !setbacks.overrides) {
            return newRoundAfter(DriverTimes.MAX_PHASE_NS, () -> setbacks.overrides = true);
        }
        if (finding == Finding.FREE) {
            Pressure told = call.members.pressure();
            // Members that ran out of room after their promises would refuse their votes until the write's time is up.
            boolean hopeless = told == Pressure.EXHAUSTED && setbacks.wasStuck();
            if (told.atLeast(Pressure.FULL) && !backlog.refuseGrowth(state, told, hopeless)) {
                return Next.NEW_ROUND;
            }
            if (awaitsWordOfRoom(call, state)) {
                return Next.WAIT;
            }
            proposeOwnValue(state);
        } else {
            round().adopt();
        }
        // The operations count as proposed even then, since this process's twin may have sent them.
        if (!custody.isUnbroken()) {
            return Next.NEW_ROUND;
        }
        duels.promisedAfter(call.ageNs());
        return askForVotes(call);
    }

    private void proposeOwnValue(CellState state) {
        Batch value = backlog.propose(state);
        if (driver.home == null) {
            round().propose(value);
        } else {
            value = !state.isAnchored() && driver.home.anchorsCells() ? value.anchoring() : value;
            round().propose(value, backlog.askersOf(value));
        }
    }

    /** A member that was full may be slower than the quorum, or dead, or have room. So growth waits for its notice, once. */
    private boolean awaitsWordOfRoom(QuorumCall<?> call, CellState state) {
        if (urgent || !pressure().atLeast(Pressure.FULL) || backlog.any(each -> each.awaitedRoom)) {
            return false;
        }
        List<Operation> growth = backlog.growth(state, pressure(), false);
        if (!growth.isEmpty()) {
            newRoundAfter(DriverTimes.MAX_PHASE_NS, () -> {
                growth.forEach(each -> each.awaitedRoom = true);
                call.forgetPastShortages();
                backlog.refuseGrowth(state, call.members.pressure(), false); // A notice can follow the last reply.
            });
        }
        return !growth.isEmpty();
    }

    private Next askForVotes(QuorumCall<?> first) {
        // Nothing gets past a slot that has votes. Members with no room still vote for a failover, so it goes as one.
        boolean asFailover = !round().hasOwnValue() && pressure() == Pressure.EXHAUSTED;
        endPhase();
        running = call(Consensus.ACCEPT, asFailover ? Priority.FAILOVER : priority, round()::accept);
        running.startAfter(first);
        return Next.WAIT;
    }

    /** A majority has replied, and that is not enough. */
    private Next seekQuorum(QuorumCall<?> call, CellState state, Finding finding) {
        if (isPreparing() && needsAnotherBallot(call, state)) {
            return Next.NEW_ROUND;
        }
        call.carryState();
        if (finding == Finding.UNFINISHED) {
            fallBackAfter(call.graceNs(), () -> {
                setbacks.helps++;
                return repeatOpenVote(call);
            });
        } else if (finding == Finding.OUTBID && fallback == null) {
            fallBackAfter(duels.pauseNs(round(), call, isForPromote()), () -> {
                outcomes.spendAttempt();
                return leading == null || duels.passesLeftOver() || leading.takeSpareBallot()
                        ? Next.NEW_ROUND
                        : Next.WAIT;
            });
        }
        return Next.WAIT;
    }

    private boolean needsAnotherBallot(QuorumCall<?> call, CellState state) {
        if (!round().bidsIn(state) && backlog.any(each -> each.sidelined && !each.isOutsiderTo(route.record()))) {
            return true;
        }
        // Writers have stopped waiting for this ballot, and the next says how slow its proposer is.
        Ballot ballot = round().ballot();
        return ballot.isUrgent()
                && call.ageNs() > Standoff.giveWayNs(ballot)
                && (call.carriedInVain() || (rpc.detourNs() > 0 && call.needsThoseBehind()));
    }

    private Next repeatOpenVote(QuorumCall<?> call) {
        if (round().openVote() == null) {
            return Next.NEW_ROUND; // The reply that showed it no longer counts.
        }
        if (round().isRepeatInVain()) {
            setbacks.helps = Setbacks.MAX_HELPS;
            return Next.NEW_ROUND;
        }
        round().repeat();
        return askForVotes(call);
    }

    private void decide(CellState before, Vote chosen) {
        Invariant.check(before.slot() == route.slot(), "a decided slot is not the next one");
        if (round().phase() == Phase.DONE) {
            route.standoff().decided(rpc.scheduler().nowNs());
        }
        CellState after = chosen.value().applyTo(before);
        driver.decisions.announce(before, chosen.value(), after, priority);
        learn(after);
    }

    private Next learn(CellState decided) {
        long generation = route.location().generation();
        take(decided);
        cancelFallback();
        boolean moved = route.location().generation() > generation && round().phase() != Phase.DONE;
        Next next = moved ? followRoute() : Next.WAIT;
        backlog.settle(decided);
        return next;
    }

    /** Between rounds. */
    void takeIfNewer(CellState decided) {
        if (decided.slot() > route.slot()) {
            take(decided);
        }
    }

    private void take(CellState decided) {
        route.learn(decided);
        setbacks.slotClosed();
        duels.slotClosed();
        if (leading != null) {
            leading.slotClosed();
        }
    }

    void redirect(Location location) {
        if (route.moveTo(location)) {
            guard(() -> proceed(followRoute()));
        }
    }

    private Next followRoute() {
        outcomes.spendRedirect();
        if (running == null) {
            return Next.WAIT;
        }
        if (round().isOvertakenAt(route.slot())) {
            return Next.NEW_ROUND;
        }
        running.followRoute();
        return Next.WAIT;
    }

    /** The other members may still decide the value, so they get a little time. */
    @Override
    public void onVeto(QuorumCall<?> call, boolean deferred) {
        if (!isPreparing()) {
            boolean membersMeet = leading != null && !leading.needsFerry();
            if (deferred && membersMeet) {
                call.askDeferrersAgain();
            }
            long graceNs = deferred && priority != Priority.FAILOVER ? DriverTimes.MAX_PHASE_NS : call.graceNs();
            newRoundAfter(graceNs, () -> setbacks.giveUpOnVetoed(round(), call, membersMeet, priority));
        }
    }

    /** A few members may be wrong, as by their clocks. The caller makes way only if it holds others up. */
    @Override
    public void onAskerDenied(QuorumCall<?> call, Claims claims, Denial why) {
        Predicate<Operation> isTheirs = each -> claims.equals(each.asker().claims());
        boolean othersWait = backlog.noteDenial(claims, why);
        if (call.members.where(each -> claims.equals(each.deniedAsker)) >= Seat.MAJORITY) {
            backlog.dismiss(isTheirs, true);
            proceed(Next.NEW_ROUND);
        } else if (othersWait) {
            newRoundAfter(call.graceNs(), () -> backlog.dismiss(isTheirs, false));
        }
    }

    @Override
    public boolean mayResend(long silenceNs) {
        return driver.home == null || driver.home.mayRepeatTo(route.location().nodes(), silenceNs);
    }

    /** An accept gets stuck if members answer it and do not vote, as when they have run out of room. */
    @Override
    public void onResend(QuorumCall<?> call) {
        outcomes.spendAttempt();
        if (!isPreparing()
                && setbacks.isStuck(call)
                && (call.members.areMajority() || pressure() == Pressure.EXHAUSTED)) {
            newRoundAfter(0, setbacks::gotStuck);
        } else if (isPreparing()
                && round().ballot().isUrgent()
                && !call.members.areMajority()
                && Standoff.isTooBrief(round().ballot(), driver.ferryTripNs(route))) {
            newRoundAfter(0, () -> {}); // It was drawn before the ferry began.
        }
    }

    @Override
    public void onHint(long retryAfterNs) {
        outcomes.spendHint(retryAfterNs);
    }

    @Override
    public void onLost() {
        long nowNs = rpc.scheduler().nowNs();
        if (nowNs - nextLocateNs >= 0) {
            nextLocateNs = nowNs + DriverTimes.LOCATE_INTERVAL_NS;
            rpc.scheduler().soon(() -> driver.locator.locate(route, priority));
        }
    }

    void dropDisplaced() {
        guard(() -> {
            backlog.dismiss(each -> each.errand != null && each.errand.wasDisplaced(), false);
            proceed(Next.WAIT);
        });
    }

    private void onExpiry(Operation operation) {
        // A caller whose timeout is shorter than a call's patience must still find a moved cell, by its next try.
        if (priority != Priority.BACKGROUND && running != null && !running.members.areMajority()) {
            onLost();
        }
        outcomes.turnAway(operation, 0);
        proceed(Next.WAIT);
    }

    void abandon(Outcome.Reason reason) {
        backlog.abandon(reason);
        proceed(Next.WAIT);
    }

    /** Every event for this cell comes through here. A fault ends the cell's operations, as a crash of the party would. */
    @Override
    public void guard(Runnable step) {
        try {
            step.run();
        } catch (RuntimeException | AssertionError fault) {
            rpc.faults().contain("the requests under way for " + route.name() + " are given up", fault);
            backlog.abort();
            proceed(Next.WAIT);
        }
    }

    private Next newRoundAfter(long delayNs, Runnable first) {
        fallBackAfter(delayNs, () -> {
            first.run();
            return Next.NEW_ROUND;
        });
        return Next.WAIT;
    }

    /** A phase keeps its first fallback until the slot is decided. */
    private void fallBackAfter(long delayNs, Supplier<Next> step) {
        if (fallback == null) {
            fallback = rpc.scheduler().after(delayNs, () -> guard(() -> proceed(step.get())));
        }
    }

    private void cancelFallback() {
        if (fallback != null) {
            fallback.cancel();
            fallback = null;
        }
    }

    private void endPhase() {
        cancelFallback();
        if (running != null) {
            running.close();
            running = null;
        }
    }

    private Round round() {
        return Objects.requireNonNull(round);
    }

    private boolean isPreparing() {
        return round().phase() == Phase.PREPARING;
    }

    private boolean isForPromote() {
        return urgent && priority == Priority.FAILOVER;
    }

    Pressure pressure() {
        return rpc.shortages().worstAmong(route.location().nodes());
    }
}

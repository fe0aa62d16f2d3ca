package dev.tidepool.repair.reconfigure;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.Batch;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Command;
import dev.tidepool.cell.Membership;
import dev.tidepool.cell.Seat;
import dev.tidepool.consensus.AcceptorState;
import dev.tidepool.consensus.Ballot;
import dev.tidepool.consensus.Vote;
import dev.tidepool.driver.BallotCustody;
import dev.tidepool.driver.Replies;
import dev.tidepool.driver.Round;
import dev.tidepool.driver.Round.Finding;
import dev.tidepool.env.FaultHandler;
import dev.tidepool.env.Invariant;
import dev.tidepool.env.Scheduler;
import dev.tidepool.repair.batch.Links;
import dev.tidepool.repair.batch.SeatChange;
import dev.tidepool.repair.batch.Step;
import dev.tidepool.repair.batch.StepCall;
import dev.tidepool.repair.detect.Plan;
import dev.tidepool.repair.detect.RepairNeed;
import dev.tidepool.rpc.Rpc;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides one cell's next generation by steps that travel in batches: the offers together with the first phase, and
 * then the second. A cell that turns out to be contended is left to the {@link CellDriver}.
 */
final class Reconfiguration {
    /** Enough to outbid a promise that was left over, and to bring the members up to a decision that they lacked. */
    private static final int MAX_BALLOTS = 3;

    /** How long the other members have to make up a quorum, once a majority has answered and is none. */
    private static final long GRACE_NS = 50 * Scheduler.MS;

    private final Rpc rpc;
    private final Links links;
    private final CellDriver driver;

    /** As {@link RepairNeed#isRuinedBy}. */
    private final BiPredicate<Membership, Collection<Seat>> ruins;

    private final Plan plan;
    private final long generation;

    private final BallotCustody custody;
    private final Listener done;
    private final Map<Integer, Seat> granted = new HashMap<>();
    private CellState state;
    private @Nullable StepCall offers;

    /** Null once the cell is left to the driver. */
    private @Nullable Phase phase;

    /** The members that are not asked while the others suffice. */
    private List<Integer> spared = List.of();

    private int offersAwaited;
    private boolean offerRefused;
    private boolean hasNoSlack;
    private int ballots;
    private boolean ended;
    private boolean isDying;
    private boolean takesNoRests;
    private boolean hasFills;

    interface Listener {
        /**
         * Is called once.
         *
         * @param next a state past the first one's generation, whether this plan or a rival's decided it; or null
         */
        void ended(@Nullable CellState next);
    }

    Reconfiguration(
            Rpc rpc,
            Links links,
            CellDriver driver,
            CellState state,
            Plan plan,
            BiPredicate<Membership, Collection<Seat>> ruins,
            boolean hasNoSlack,
            Listener done) {
        this.rpc = rpc;
        this.links = links;
        this.driver = driver;
        this.state = state;
        this.ruins = ruins;
        this.plan = plan;
        this.done = done;
        generation = state.generation();
        this.hasNoSlack = hasNoSlack;
        custody = new BallotCustody(rpc.scheduler());
    }

    /** For a cell that has dead members. It comes before the start. */
    void takeNoRests(boolean hasSeveralDead) {
        takesNoRests = true;
        isDying = hasSeveralDead;
    }

    /** A seat from before a reboot promises no light ballot, so a cell with one would always need a second. */
    void start(List<Integer> firstAsked, boolean hasRebootedSeats) {
        spared = state.membership().nodes().stream()
                .filter(node -> !firstAsked.contains(node))
                .toList();
        offers = new StepCall(
                new Step.OfferSeat(state, hasNoSlack, driver.nameHashOf(state)),
                hasNoSlack,
                (node, answer) -> guard(() -> onOfferAnswered(node, answer)));

        offersAwaited = links.send(plan.asked(), offers.withoutRests(takesNoRests));
        // Outbidding an earlier driver later would cost a phase. It had fewer seats to fill, or has asked this node
        // too.
        Ballot least = hasRebootedSeats
                ? Ballot.TOP_LIGHT
                : new Ballot(MAX_BALLOTS * Math.max(0, plan.asked().size() - 1L), 0);
        Ballot left = driver.promised(state);
        prepare(left.outranks(least) && (isDying || !left.isUrgent()) ? left : least);
    }

    /** A fault ends this swap alone. One in what follows its end is no longer the cell's. */
    private void guard(Runnable step) {
        try {
            step.run();
        } catch (RuntimeException | AssertionError fault) {
            (ended ? FaultHandler.RETHROW : rpc.faults()).contain("a swap in " + state.name() + " is given up", fault);
            end(null);
        }
    }

    private void onOfferAnswered(int node, Step.@Nullable Answer answer) {
        Seat seat = answer == null ? null : answer.seat();
        if (seat != null && seat.node() == node) {
            granted.put(node, seat);
        }
        offerRefused |= answer != null && seat == null;
        if (--offersAwaited == 0) {
            advance();
        }
    }

    private void prepare(Ballot rival) {
        var round = new Round(state.cell(), Ballot.draw(rival.round() + 1, false, rpc.random()), Action.ANY_EPOCH);
        custody.ballotDrawn();
        links.rivals().bid(state, round.ballot());
        CellState carried = ballots++ == 0 ? null : state;
        begin(new Phase(round, carried != null, () -> new Step.AskPromise(round.prepare(known().slot(), carried))));
    }

    /** A shard is written while its steps wait. Every member would send this node a large state that it holds itself. */
    private CellState known() {
        return state.isSystem() ? driver.newestHeld(state) : state;
    }

    private void begin(Phase next) {
        endPhase();
        phase = next;
        next.awaited = links.send(
                state.membership().nodes().stream()
                        .filter(node -> !spared.contains(node))
                        .toList(),
                next.call);
        if (next.awaited == 0) {
            next.timer = rpc.scheduler().after(0, this::advance);
        }
    }

    /** For a cell at risk, whose newcomers were taken for quick. If they are not, its next try picks others. */
    void awaitOffersBriefly() {
        Objects.requireNonNull(offers).whenOverdue(() -> guard(this::giveUpSlowOffers));
    }

    /** While the members are as late, the fault is most likely this node's, and other newcomers would do no better. */
    private void giveUpSlowOffers() {
        if (offersAwaited > 0 && (phase == null || phase.replies.areMajority())) {
            offersAwaited = 0;
            Objects.requireNonNull(offers).cancel();
            advance();
        }
    }

    /** The cell has lost another member. Unless this swap is being voted for or gives two seats, a new one does better. */
    void hurryOrEnd() {
        if (isDying) {
            hasNoSlack = true;
        } else if (phase != null && phase.round.phase() != Round.Phase.ACCEPTING) {
            end(null);
        } else {
            askTheOthers();
        }
    }

    private void askTheOthers() {
        List<Integer> others = spared;
        spared = List.of();
        if (phase != null && !others.isEmpty()) {
            phase.awaited += links.send(others, phase.call);
            advance();
        }
    }

    private void advance() {
        Membership planned = offersAwaited > 0 ? null : plan.with(granted, state.membership());
        Membership next = planned == null ? null : driver.inOrder(state, planned);
        if (offersAwaited == 0 && (planned == null || ruins.test(planned, granted.values()))) {
            if (!mayHearOfAFill()) {
                endWithoutSeats();
            }
        } else if (phase != null) {
            count(phase, next);
        } else if (next != null) {
            driver.reseat(state, next, hasNoSlack || isDying, this::end);
        }
    }

    /** A node that has refilled its seat refuses a new one, and the members' answers then say why. */
    private boolean mayHearOfAFill() {
        return offerRefused && state.isAnchored() && phase != null && phase.awaited > 0;
    }

    private void count(Phase counted, @Nullable Membership next) {
        Round round = counted.round;
        Finding finding = counted.count();
        if (finding == Finding.DECIDED) {
            // The first phase finds one after a takeover, whose decision nobody has announced yet.
            if (decide(round.decision().value())) {
                tryAgain(Ballot.NONE);
            }
        } else if (finding == Finding.FREE || (finding == Finding.BOUND && !isForTheDriver(round.boundValue()))) {
            counted.stopTimer();
            askForVotes(round, finding, next);
        } else if (counted.awaited == 0 && !spared.isEmpty()) {
            askTheOthers();
        } else if (counted.awaited == 0) {
            missedQuorum(counted, finding);
        } else if (counted.timer == null && !counted.mayYetBeVotedIn() && mayDoBetter(counted, finding)) {
            counted.timer = rpc.scheduler().after(GRACE_NS, () -> guard(() -> missedQuorum(counted, counted.count())));
        }
    }

    /** A free slot waits until the offers have made the next membership. */
    private void askForVotes(Round round, Finding finding, @Nullable Membership next) {
        if (!custody.isUnbroken()) {
            end(null);
            return;
        }
        if (finding == Finding.BOUND) {
            round.adopt();
        } else if (next != null) {
            Invariant.check(
                    next.generation() == state.generation() + 1,
                    "seats are proposed for another generation than their offers");
            Invariant.check(
                    next.seats().stream().allMatch(this::isHeldOrGranted), "a swap names a seat that nobody granted");
            round.propose(SeatChange.valueFor(next));
        }
        if (round.phase() == Round.Phase.ACCEPTING) {
            // A member that is behind may be needed after all, if another dies. A later ballot has often found some.
            CellState carried = (isDying || ballots > 1) && !state.isSystem() ? state : null;
            var votes = new Phase(round, false, () -> new Step.AskVote(round.accept(carried)));
            if (finding == Finding.FREE && next != null) {
                votes.call.inBrief(Step.AskChange.of(state.membership(), round.accept(null)));
            }
            begin(votes);
        }
    }

    /**
     * The driver takes a few cells at a time, and has no relay. So swaps, which a fault leaves half voted in groups, are
     * finished here, and so is any value of a cell that has no slack or is dying.
     */
    private boolean isForTheDriver(Batch value) {
        return !hasNoSlack && !isDying && isOfAClient(value);
    }

    private boolean isHeldOrGranted(Seat seat) {
        return seat.equals(state.membership().seatOf(seat.node())) || seat.equals(granted.get(seat.node()));
    }

    private boolean isRuinous(Batch value) {
        Membership seats = value.seatsAfter(generation);
        return seats != null && ruins.test(seats, granted.values());
    }

    private static boolean isOfAClient(Batch value) {
        List<Command> commands = value.commands();
        return commands.size() != 1 || !(commands.get(0).action() instanceof Action.Reseat);
    }

    /** Whether a majority has answered, and another round could get what this one has not. */
    private boolean mayDoBetter(Phase counted, Finding finding) {
        boolean carried = counted.carries && counted.slot == state.slot();
        // With no slack, any other ballot would await the same late member.
        boolean mayPassAVote = !hasNoSlack && counted.round.openVote() != null;
        boolean mayCatchUp = !carried && counted.replies.count(reply -> reply.slot() < state.slot()) > 0;
        return counted.replies.areMajority()
                && (finding == Finding.OUTBID || finding == Finding.OVERTAKEN || mayPassAVote || mayCatchUp);
    }

    private void missedQuorum(Phase counted, Finding finding) {
        Round round = counted.round;
        Vote open = round.openVote();
        boolean outbidsAgain = isDying && finding == Finding.OUTBID;
        if (round.phase() == Round.Phase.ACCEPTING && isOfAClient(round.value()) && !outbidsAgain) {
            leaveToDriver(); // Members may have refused it, and only the driver gets past a veto.
        } else if (!mayDoBetter(counted, finding) || links.rivals().giveWay(state, 1)) {
            end(null);
        } else if (open != null && isForTheDriver(open.value())) {
            leaveToDriver(); // Another's value may have to be finished first.
        } else {
            tryAgain(round.highestPromise());
        }
    }

    /** The driver knows how to give way to a promote. But that has had a phase to end, and a dying cell cannot wait. */
    private void tryAgain(Ballot rival) {
        if (isDying ? ballots >= 2 * MAX_BALLOTS : ballots >= MAX_BALLOTS || rival.isUrgent()) {
            leaveToDriver();
        } else {
            prepare(rival);
        }
    }

    private void leaveToDriver() {
        endPhase();
        advance();
    }

    /** A node refuses a seat if it is full, or if it knows that the generation is decided already. */
    private void endWithoutSeats() {
        endPhase();
        if (offerRefused) {
            driver.read(state, this::end);
        } else {
            end(null);
        }
    }

    /** Returns whether the swap goes on. */
    private boolean decide(Batch value) {
        CellState decided = driver.apply(value, state);
        if (decided == null) {
            end(null);
        }
        return decided != null && learn(decided);
    }

    /** Returns whether the generation is still open. */
    private boolean learn(CellState decided) {
        state = decided;
        driver.learn(decided);
        if (decided.generation() > generation) {
            end(decided);
        }
        return decided.generation() <= generation;
    }

    private void end(@Nullable CellState newest) {
        ended = true;
        endPhase();
        Objects.requireNonNull(offers).cancel();
        done.ended(newest != null && newest.generation() > generation ? newest : null);
    }

    private void endPhase() {
        if (phase != null) {
            phase.call.cancel();
            phase.stopTimer();
            phase = null;
        }
    }

    /** The exchange of one phase of a round with the members. */
    private final class Phase {
        final Round round;
        final boolean carries;
        final long slot = state.slot();
        final StepCall call;
        final Replies<Replies.Member> replies = Replies.from(state.membership().nodes());
        int awaited;
        Scheduler.@Nullable Timer timer;

        Phase(Round round, boolean carries, Supplier<Step> step) {
            this.round = round;
            this.carries = carries;
            call = new StepCall(step, hasNoSlack, (node, answer) -> guard(() -> heard(node, answer)));
            call.withoutRests(takesNoRests).whenOverdue(() -> guard(Reconfiguration.this::askTheOthers));
        }

        Finding count() {
            for (Replies.Member expired : replies.dropOld(rpc.scheduler().nowNs())) {
                awaited += links.send(List.of(expired.node), call);
            }
            Finding finding = round.count(state, replies, List.of());
            // Any quorum of promises will do, so it looks for one that does not show such a swap.
            return finding == Finding.BOUND && isRuinous(round.boundValue())
                    ? round.count(state, replies, List.of(round.boundValue()))
                    : finding;
        }

        /** A new ballot would meet this one's votes, and leave the cell to the driver, which shares no messages. */
        boolean mayYetBeVotedIn() {
            return round.phase() == Round.Phase.ACCEPTING && replies.count(this::hasVoted) + awaited >= Seat.MAJORITY;
        }

        private boolean hasVoted(AcceptorState reply) {
            return reply.vote() != null && reply.vote().ballot().equals(round.ballot());
        }

        private boolean hasLostItsSeat(AcceptorState reply) {
            return reply.seat() == null && (reply.slot() < 0 || reply.slot() == state.slot());
        }

        void stopTimer() {
            if (timer != null) {
                timer.cancel();
                timer = null;
            }
        }

        private void heard(int node, Step.@Nullable Answer answer) {
            awaited--;
            AcceptorState status = answer == null ? null : answer.status();
            CellState news = status == null ? null : status.state();
            if (news == null && status != null && status.slot() > state.slot() && known().slot() >= status.slot()) {
                news = known();
            }
            if (news != null && news.canFollow(state) && !learn(news)) {
                return;
            }
            if (answer != null && status == null && hasFills && round.phase() == Round.Phase.ACCEPTING) {
                // The member vetoes the swap, at least until its seats have answered. The driver copes with both.
                leaveToDriver();
                return;
            }
            if (status != null && status.slot() <= state.slot()) {
                hasFills |= !status.boots().fills().in(generation).isEmpty();
                driver.learnOfLives(state, status.boots());
                replies.keep(node, status, rpc.scheduler().nowNs());
                // The news of a wipe may have come after the swap began.
                hasNoSlack |=
                        hasLostItsSeat(status) && replies.count(this::hasLostItsSeat) >= Seat.PER_CELL - Seat.MAJORITY;
            }
            if (awaited == 0 || replies.areMajority()) {
                advance();
            }
        }
    }
}

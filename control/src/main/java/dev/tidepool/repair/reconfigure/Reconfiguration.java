package dev.tidepool.repair.reconfigure;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.Batch;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Command;
import dev.tidepool.cell.Membership;
import dev.tidepool.cell.Seat;
import dev.tidepool.consensus.Accept;
import dev.tidepool.consensus.AcceptorState;
import dev.tidepool.consensus.Ballot;
import dev.tidepool.consensus.Prepare;
import dev.tidepool.consensus.Vote;
import dev.tidepool.driver.BallotCustody;
import dev.tidepool.driver.MemberReply;
import dev.tidepool.driver.ReplyLife;
import dev.tidepool.driver.Tally;
import dev.tidepool.env.FaultHandler;
import dev.tidepool.env.Scheduler;
import dev.tidepool.repair.batch.Links;
import dev.tidepool.repair.batch.Step;
import dev.tidepool.repair.batch.StepCall;
import dev.tidepool.repair.detect.Plan;
import dev.tidepool.rpc.Rpc;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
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
    private final Plan plan;
    private final long generation;
    private final boolean hasNoSlack;
    private final BallotCustody custody;
    private final Consumer<@Nullable CellState> done;
    private final Map<Integer, Seat> granted = new HashMap<>();
    private CellState state;
    private @Nullable StepCall offers;

    /** Null once the cell is left to the driver. */
    private @Nullable Phase phase;

    private int offersAwaited;
    private boolean offerRefused;
    private int ballots;
    private boolean ended;

    /** {@code done} gets a state past this one's generation, whether this plan or a rival's decided it; or null. */
    Reconfiguration(
            Rpc rpc,
            Links links,
            CellDriver driver,
            CellState state,
            Plan plan,
            boolean hasNoSlack,
            Consumer<@Nullable CellState> done) {
        this.rpc = rpc;
        this.links = links;
        this.driver = driver;
        this.state = state;
        this.plan = plan;
        this.done = done;
        generation = state.generation();
        this.hasNoSlack = hasNoSlack;
        custody = new BallotCustody(rpc.scheduler());
    }

    /** A seat from before a reboot promises no light ballot, so a cell with one would always need a second. */
    void start(boolean hasRebootedSeats) {
        offers = new StepCall(
                new Step.OfferSeat(state, hasNoSlack),
                hasNoSlack,
                (node, answer) -> guard(() -> onOfferAnswered(node, answer)));
        offersAwaited = links.send(plan.asked(), offers);
        prepare(hasRebootedSeats ? Ballot.TOP_LIGHT : Ballot.NONE);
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
        Ballot ballot = Ballot.draw(rival.round() + 1, false, rpc.random());
        custody.ballotDrawn();
        CellState carried = ballots++ == 0 ? null : state;
        Supplier<Step> ask = () ->
                new Step.AskPromise(new Prepare(state.cell(), known().slot(), ballot, Action.ANY_EPOCH, null, carried));
        begin(new Phase(ballot, null, carried != null, ask));
    }

    /** A shard is written while its steps wait. Every member would send this node a large state that it holds itself. */
    private CellState known() {
        return state.isSystem() ? driver.newestHeld(state) : state;
    }

    private void accept(Ballot ballot, Batch value) {
        var accept = new Accept(state.cell(), state.slot() + 1, new Vote(ballot, value), null);
        begin(new Phase(ballot, value, false, () -> new Step.AskVote(accept)));
    }

    private void begin(Phase next) {
        endPhase();
        phase = next;
        next.awaited = links.send(state.membership().nodes(), next.call);
        if (next.awaited == 0) {
            next.timer = rpc.scheduler().after(0, this::advance);
        }
    }

    private void advance() {
        Membership next = offersAwaited > 0 ? null : plan.with(granted, state.membership());
        if (offersAwaited == 0 && next == null) {
            endWithoutSeats();
        } else if (phase != null) {
            count(phase, next);
        } else if (next != null) {
            driver.reseat(state, next, hasNoSlack, this::end);
        }
    }

    private void count(Phase counted, @Nullable Membership next) {
        Tally tally = counted.tally();
        Ballot ballot = counted.ballot;
        Vote earlier = tally.highestVoteAmongPromises(ballot);
        if (counted.value != null) {
            if (state.slot() == counted.slot && tally.votedIn(ballot)) {
                if (decide(counted.value)) {
                    tryAgain(Ballot.NONE);
                }
                return;
            }
        } else if (tally.promised(ballot) && !isForTheDriver(earlier) && tally.chosen() == null) {
            counted.stopTimer();
            if (!custody.isUnbroken()) {
                end(null);
            } else if (earlier != null) {
                accept(ballot, earlier.value());
            } else if (next != null) {
                accept(ballot, new Batch(List.of(new Command(Command.ANONYMOUS, 0, new Action.Reseat(next)))));
            }
            return;
        } else {
            // As after a takeover, whose decision nobody has announced yet.
            Vote chosen = tally.chosen();
            if (chosen != null) {
                if (decide(chosen.value())) {
                    tryAgain(Ballot.NONE);
                }
                return;
            }
        }
        if (counted.awaited == 0) {
            missedQuorum(counted);
        } else if (counted.timer == null
                && counted.replies().size() >= Seat.MAJORITY
                && !counted.mayYetBeVotedIn()
                && mayDoBetter(counted, tally)) {
            counted.timer = rpc.scheduler().after(GRACE_NS, () -> guard(() -> missedQuorum(counted)));
        }
    }

    /**
     * The driver takes a few cells at a time, and has no relay. So swaps, which a fault leaves half voted in groups, are
     * finished here, and so is any value of a cell with no slack.
     */
    private boolean isForTheDriver(@Nullable Vote vote) {
        return vote != null && !hasNoSlack && isOfAClient(vote.value());
    }

    private static boolean isOfAClient(Batch value) {
        List<Command> commands = value.commands();
        return commands.size() != 1 || !(commands.get(0).action() instanceof Action.Reseat);
    }

    private boolean mayDoBetter(Phase counted, Tally tally) {
        boolean carried = counted.carries && counted.slot == state.slot();
        // With no slack, any other ballot would await the same late member.
        boolean mayPassAVote = !hasNoSlack && tally.highestVote(status -> true) != null;
        return tally.highestPromise().outranks(counted.ballot)
                || (counted.value == null ? mayPassAVote : state.slot() > counted.slot)
                || (!carried && counted.replies().stream().anyMatch(status -> status.slot() < state.slot()));
    }

    private void missedQuorum(Phase counted) {
        Tally tally = counted.tally();
        if (counted.value != null && isOfAClient(counted.value)) {
            leaveToDriver(); // Members may have refused it, and only the driver gets past a veto.
        } else if (counted.replies().size() < Seat.MAJORITY || !mayDoBetter(counted, tally)) {
            end(null);
        } else if (counted.value == null && isForTheDriver(tally.highestVote(status -> true))) {
            leaveToDriver(); // Another's value may have to be finished first.
        } else {
            tryAgain(tally.highestPromise());
        }
    }

    /** The driver knows how to give way to a promote. */
    private void tryAgain(Ballot rival) {
        if (ballots == MAX_BALLOTS || rival.isUrgent()) {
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
        done.accept(newest != null && newest.generation() > generation ? newest : null);
    }

    private void endPhase() {
        if (phase != null) {
            phase.call.cancel();
            phase.stopTimer();
            phase = null;
        }
    }

    /** One phase of one ballot, and the members' replies. Only the second has a value. */
    private final class Phase {
        final Ballot ballot;
        final @Nullable Batch value;
        final boolean carries;
        final long slot = state.slot();
        final StepCall call;
        final MemberReply[] members =
                state.membership().nodes().stream().map(MemberReply::new).toArray(MemberReply[]::new);
        final ReplyLife life = new ReplyLife();
        int awaited;
        Scheduler.@Nullable Timer timer;

        Phase(Ballot ballot, @Nullable Batch value, boolean carries, Supplier<Step> step) {
            this.ballot = ballot;
            this.value = value;
            this.carries = carries;
            call = new StepCall(step, hasNoSlack, (node, answer) -> guard(() -> heard(node, answer)));
        }

        Tally tally() {
            int dropped = life.dropOld(members, rpc.scheduler().nowNs());
            for (; dropped != 0; dropped &= dropped - 1) {
                awaited += links.send(List.of(members[Integer.numberOfTrailingZeros(dropped)].node), call);
            }
            return new Tally(state, node -> member(node).reply);
        }

        List<AcceptorState> replies() {
            var replies = new ArrayList<AcceptorState>(members.length);
            for (MemberReply member : members) {
                if (member.reply != null) {
                    replies.add(member.reply);
                }
            }
            return replies;
        }

        /** A new ballot would meet this one's votes, and leave the cell to the driver, which shares no messages. */
        boolean mayYetBeVotedIn() {
            long votes = replies().stream()
                    .filter(reply ->
                            reply.vote() != null && reply.vote().ballot().equals(ballot))
                    .count();
            return value != null && votes + awaited >= Seat.MAJORITY;
        }

        private MemberReply member(int node) {
            int at = 0;
            while (members[at].node != node) {
                at++;
            }
            return members[at];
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
            if (status != null && status.slot() <= state.slot()) {
                member(node).reply = status;
                member(node).heardNs = rpc.scheduler().nowNs();
            }
            if (awaited == 0 || replies().size() >= Seat.MAJORITY) {
                advance();
            }
        }
    }
}

package dev.tidepool.refill;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.Batch;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Membership;
import dev.tidepool.cell.Seat;
import dev.tidepool.consensus.AcceptorState;
import dev.tidepool.consensus.Ballot;
import dev.tidepool.consensus.Install;
import dev.tidepool.consensus.Vote;
import dev.tidepool.driver.BallotCustody;
import dev.tidepool.driver.Replies;
import dev.tidepool.driver.Round;
import dev.tidepool.driver.Round.Finding;
import dev.tidepool.env.Pauses;
import dev.tidepool.member.Quarantine;
import dev.tidepool.repair.batch.Step;
import dev.tidepool.rpc.Rpc;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Clears what holds a refill up: a half-voted swap, and members that are behind. It works in bulk and ahead of clients,
 * since a cut leaves hundreds of such cells, and full cores serve nothing else in time. See journal/refill-on-starved-cores.md.
 */
final class SlotCloser {
    private final Rpc rpc;
    private final Quarantine quarantine;
    private final StepLines lines;
    private final Consumer<CellState> onInstalled;
    private final Set<Long> cells = new HashSet<>(0);

    /** The listener hears each state that the cell's members have been handed. */
    SlotCloser(Rpc rpc, Quarantine quarantine, Consumer<CellState> onInstalled) {
        this.rpc = rpc;
        this.quarantine = quarantine;
        this.onInstalled = onInstalled;
        lines = new StepLines(rpc);
    }

    /**
     * Goes round the swap if it can. Otherwise it finishes the swap, unless that would end the cell.
     *
     * @param isAwaited whether a try that has failed is worth another
     */
    void closeSlotAfter(CellState state, Ballot promised, BooleanSupplier isAwaited) {
        if (isAwaited.getAsBoolean() && cells.add(state.cell())) {
            new Closing(state, promised, isAwaited).prepare();
        }
    }

    void handOver(CellState state) {
        install(state, state.membership().nodes());
    }

    /** It waits for the nodes that are silent only if the others are no quorum. */
    private void install(CellState state, Collection<Integer> nodes) {
        var unheard = new HashSet<>(nodes);
        var seated = new HashSet<Integer>();
        for (int node : nodes) {
            lines.ask(node, new Step.InstallState(state), answer -> {
                Install.Holding holding = answer == null ? null : answer.holding();
                boolean isNews = holding != null && holding.isUpToDate() && seated.add(node);
                unheard.remove(node);
                if ((isNews && seated.size() == Seat.MAJORITY)
                        || (unheard.isEmpty() && seated.size() < Seat.MAJORITY)) {
                    onInstalled.accept(state);
                }
            });
        }
    }

    /** One ballot in one cell. */
    private final class Closing {
        private final CellState state;
        private final BooleanSupplier isAwaited;
        private final Round round;
        private final BallotCustody custody = new BallotCustody(rpc.scheduler());
        private final SwapInquiry inquiry;

        /** The members, and the newcomers of the swaps that they show. */
        private final Set<Integer> concerned;

        private Replies<Replies.Member> replies;
        private Step step;
        private Ballot highest;
        private int awaited;
        private boolean ended;

        Closing(CellState state, Ballot promised, BooleanSupplier isAwaited) {
            this.state = state;
            this.isAwaited = isAwaited;
            highest = promised.outranks(Ballot.TOP_LIGHT) ? promised : Ballot.TOP_LIGHT;
            round = new Round(state.cell(), Ballot.draw(highest.round() + 1, false, rpc.random()), Action.ANY_EPOCH);
            custody.ballotDrawn();
            concerned = new LinkedHashSet<>(state.membership().nodes());
            inquiry = new SwapInquiry(state.slot(), state.membership(), state.isAnchored());
            replies = Replies.from(state.membership().nodes());
            step = new Step.AskPromise(round.prepare(state.slot(), state));
        }

        void prepare() {
            concerned.forEach(this::ask);
        }

        private void ask(int node) {
            Round.Phase asked = round.phase();
            awaited++;
            lines.ask(node, step, answer -> {
                if (!ended && asked == round.phase()) {
                    awaited--;
                    quarantine.run(state.cell(), () -> heard(node, answer == null ? null : answer.status()));
                }
            });
        }

        private void heard(int node, @Nullable AcceptorState reply) {
            CellState later = reply == null ? null : reply.state();
            if (later != null && later.slot() > state.slot() && later.canFollow(state)) {
                end(later);
                return;
            }
            if (reply != null && reply.slot() <= state.slot()) {
                keep(node, reply);
            }
            replies.dropOld(rpc.scheduler().nowNs()).forEach(member -> ask(member.node));
            Finding finding = round.count(state, replies, List.of());
            if (finding == Finding.DECIDED) {
                end(round.decision().value().applyTo(state));
            } else if ((finding == Finding.FREE || finding == Finding.BOUND)
                    && custody.isUnbroken()
                    && choose(finding)) {
                step = new Step.AskVote(round.accept(state));
                replies = Replies.from(state.membership().nodes());
                awaited = 0;
                state.membership().nodes().forEach(this::ask);
            } else if (awaited == 0) {
                end(null);
            }
        }

        private void keep(int node, AcceptorState reply) {
            replies.keep(node, reply, rpc.scheduler().nowNs());
            inquiry.heard(node, reply);
            highest = reply.promised().outranks(highest) ? reply.promised() : highest;
            Vote vote = reply.slot() == state.slot() ? reply.highestKnown() : null;
            Membership next = vote == null ? null : vote.value().seatsAfter(state.generation());
            if (next != null) {
                next.nodes().stream().filter(concerned::add).forEach(this::ask);
            }
        }

        /** Returns whether the round has its value. A node that has just started knows who is up only from these answers. */
        private boolean choose(Finding finding) {
            Membership next = finding == Finding.BOUND ? round.boundValue().seatsAfter(state.generation()) : null;
            boolean isFree = finding == Finding.FREE
                    || (next != null && round.count(state, replies, List.of(round.boundValue())) == Finding.FREE);
            if (isFree) {
                round.propose(Batch.NOTHING);
                return true;
            }
            boolean mustFinish =
                    next == null || (inquiry.leavesAQuorum(next.seats()) && !inquiry.mayGoRound(node -> awaited > 0));
            if (mustFinish) {
                round.count(state, replies, List.of());
                round.adopt();
            }
            return mustFinish;
        }

        private void end(@Nullable CellState decided) {
            ended = true;
            if (decided != null) {
                cells.remove(state.cell());
                concerned.addAll(decided.membership().nodes());
                install(decided, concerned);
                return;
            }
            // Other wiped members may be bidding too.
            long pauseNs = Pauses.BACKGROUND_POLL_NS + rpc.random().nextLong(Pauses.BACKGROUND_GATHER_NS);
            rpc.scheduler().after(pauseNs, () -> {
                cells.remove(state.cell());
                closeSlotAfter(state, highest, isAwaited);
            });
        }
    }
}

package dev.tidepool.driver;

import dev.tidepool.cell.CellState;
import dev.tidepool.consensus.Attestation;
import dev.tidepool.consensus.LedRound;
import dev.tidepool.consensus.LedRound.Promise;
import dev.tidepool.consensus.LedRound.Ticket;
import dev.tidepool.consensus.Vote;
import dev.tidepool.env.Scheduler;
import dev.tidepool.rpc.Canvass;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Carries the messages of one {@link LedRound}, for the slot after a state. */
final class Errand {
    /** The leader first waits up to 2 s for the slot's own proposer. */
    private static final long LEADERS_WAIT_NS = 2 * Scheduler.SECOND;

    private final Rpc rpc;
    private final CellState state;
    private final long stepNs;
    private final List<Integer> leader;
    private final Consumer<@Nullable Vote> done;

    /** {@code done} runs once, later, with the leader's vote if it has cast one. */
    Errand(Rpc rpc, CellState state, int leader, long stepNs, Consumer<@Nullable Vote> done) {
        this.rpc = rpc;
        this.state = state;
        this.stepNs = stepNs;
        this.leader = List.of(leader);
        this.done = done;
    }

    void start() {
        var cell = new Attestation.Request(state.cell());
        rpc.ask(leader, LedRound.LEAD, Priority.CLIENT, cell, LEADERS_WAIT_NS + stepNs, ticket -> {
            if (ticket == null || ticket.slot() != state.slot() + 1) {
                done.accept(null);
            } else {
                gather(ticket);
            }
        });
    }

    private void gather(Ticket ticket) {
        new Canvass<>(rpc, LedRound.PROMISE, Priority.CLIENT, ticket, null)
                .start(
                        state.membership().nodes(),
                        stepNs,
                        promises -> Tally.of(state, wordsOf(promises)).promised(ticket.ballot()),
                        promises -> {
                            if (promises == null) {
                                done.accept(null);
                            } else {
                                choose(ticket, promises);
                            }
                        });
    }

    private void choose(Ticket ticket, List<Promise> promises) {
        List<LedRound.Word> words = wordsOf(promises);
        Promise highest = promises.get(words.indexOf(LedRound.Word.highest(words)));
        var vote = new Vote(ticket.ballot(), highest.value());
        var choice = new LedRound.Choice(ticket, words, vote.value());
        rpc.ask(
                leader,
                LedRound.VOTE,
                Priority.CLIENT,
                choice,
                stepNs,
                cast -> done.accept(cast == null ? null : vote));
    }

    private static List<LedRound.Word> wordsOf(List<Promise> promises) {
        return promises.stream().map(Promise::word).toList();
    }
}

package dev.tidepool.repair.batch;

import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Seat;
import dev.tidepool.consensus.Accept;
import dev.tidepool.consensus.Vote;
import dev.tidepool.env.Scheduler;
import dev.tidepool.member.Acceptor;
import dev.tidepool.member.Answer;
import dev.tidepool.member.Replicas;
import dev.tidepool.member.Seating;
import dev.tidepool.rpc.Dispatcher;
import dev.tidepool.rpc.Responder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Takes the steps of a batch by the member's own rules, and answers them all after one sync. */
public final class StepService {
    /** That takes a message of its own, and one group of cells makes dozens of batches. */
    private static final int TELL_OF_STORM_EVERY = 8;

    private final Replicas replicas;
    private final Acceptor acceptor;
    private final Seating seating;
    final RivalSwaps rivals;
    private long batches;

    public StepService(Replicas replicas, Acceptor acceptor, Seating seating, Scheduler scheduler) {
        rivals = new RivalSwaps(scheduler);
        this.replicas = replicas;
        this.acceptor = acceptor;
        this.seating = seating;
    }

    public void serve(Dispatcher dispatcher) {
        dispatcher.serveRefills(StepBatch.FOR_REFILL, replicas.unlessFaulty(this::onBatch));
        // With the priority of a client, which cells at risk ask for, a sequel goes before all that clients begin.
        dispatcher.serveSequels(StepBatch.METHOD, replicas.unlessFaulty((batch, responder) -> {
            // Swaps under way are finished, as an open slot would cost a failover more. The driver starts no new ones.
            if (batches++ % TELL_OF_STORM_EVERY == 0) {
                responder.askForRest(dispatcher.waves().stormLeftNs());
            }
            onBatch(batch, responder);
        }));
    }

    private void onBatch(StepBatch batch, Responder<StepBatch.Answers> responder) {
        take(batch, reply -> {
            responder.tellOf(replicas.limits().notice());
            responder.answer(reply);
        });
    }

    /** A node's own steps need no message, each of which would wait once more on a full core. */
    void takeOwn(StepBatch batch, Consumer<StepBatch.Answers> done) {
        if (replicas.canVote()) {
            take(batch, done);
        }
    }

    private void take(StepBatch batch, Consumer<StepBatch.Answers> done) {
        var answering = new Answering();
        for (Step step : batch.steps()) {
            answering.take(step);
            if (answering.answers.size() == StepBatch.MAX_STEPS || answering.bytes >= StepBatch.MAX_BYTES) {
                break;
            }
        }
        var reply = new StepBatch.Answers(answering.answers);
        if (answering.needsSync) {
            acceptor.afterSync(() -> done.accept(reply));
        } else {
            done.accept(reply);
        }
    }

    private @Nullable Seat grant(Step.OfferSeat offer) {
        Seat seat = seating.offer(offer.state(), offer.hasNoSlack());
        if (seat != null && offer.nameHash() != null) {
            replicas.noteNamed(offer.state().cell(), offer.nameHash());
        }
        return seat;
    }

    private final class Answering {
        final List<Step.Answer> answers = new ArrayList<>();
        boolean needsSync;

        /** Of the answers that have a state or a vote, since only those can be large. */
        int bytes;

        void take(Step step) {
            if (step instanceof Step.AskPromise ask) {
                rivals.heard(
                        ask.prepare().cell(),
                        ask.prepare().knownSlot() + 1,
                        ask.prepare().ballot());
                add(ask.prepare().cell(), acceptor.prepare(ask.prepare(), false));
            } else if (step instanceof Step.AskVote ask) {
                rivals.heard(
                        ask.accept().cell(),
                        ask.accept().slot(),
                        ask.accept().vote().ballot());
                add(ask.accept().cell(), acceptor.accept(ask.accept(), false));
            } else if (step instanceof Step.OfferSeat offer) {
                needsSync = true;
                answers.add(new Step.Answer(null, grant(offer), null));
            } else if (step instanceof Step.InstallState install) {
                needsSync = true;
                answers.add(new Step.Answer(null, null, seating.install(install.state())));
            } else if (step instanceof Step.AskChange ask) {
                Accept accept = workOut(ask.change(), ask::rebuild);
                takeOrRefuse(accept == null ? null : new Step.AskVote(accept));
            } else if (step instanceof Step.InstallChange install) {
                CellState state = workOut(install.change(), install::rebuild);
                takeOrRefuse(state == null ? null : new Step.InstallState(state));
            }
        }

        private <T> @Nullable T workOut(SeatChange change, Function<CellState, @Nullable T> rebuild) {
            return replicas.quarantine().callOrNull(change.cell(), () -> {
                CellState own = replicas.state(change.cell());
                return own == null ? null : rebuild.apply(own);
            });
        }

        private void takeOrRefuse(@Nullable Step step) {
            if (step == null) {
                answers.add(Step.Answer.REFUSED);
            } else {
                take(step);
            }
        }

        private void add(long cell, Answer answer) {
            needsSync |= answer.when() == Answer.When.AFTER_SYNC;
            boolean refused = answer.when() != Answer.When.NOW && answer.when() != Answer.When.AFTER_SYNC;
            answers.add(new Step.Answer(
                    refused ? null : replicas.quarantine().callOrNull(cell, answer::decode), null, null));
            Vote vote = answer.fields().highestKnown();
            if (answer.state() != null
                    || (vote != null && !vote.value().commands().isEmpty())) {
                bytes += answer.encode().length;
            }
        }
    }
}

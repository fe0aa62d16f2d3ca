package dev.tidepool.repair.batch;

import dev.tidepool.cell.CellState;
import dev.tidepool.consensus.Consensus;
import dev.tidepool.consensus.Install;
import dev.tidepool.consensus.Offer;
import dev.tidepool.roster.Protocol;
import dev.tidepool.roster.RosterView;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.rpc.WaveGauge;
import dev.tidepool.wire.Writable;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;

/** Sends a batch once, in the form that the cluster's protocol level allows. */
final class BatchRpc {
    private final Rpc rpc;
    private final RosterView roster;
    private final WaveGauge waves;

    BatchRpc(Rpc rpc, RosterView roster, WaveGauge waves) {
        this.waves = waves;
        this.rpc = rpc;
        this.roster = roster;
    }

    /** Below level 2 only offers and installs can travel in batches. */
    boolean carriesConsensus() {
        return roster.protocol() >= Protocol.V2;
    }

    /** {@code heard} gets the answers to the first so many steps, perhaps twice. The result stops listening. */
    Runnable send(int node, List<Step> steps, Consumer<List<Step.Answer>> heard) {
        if (carriesConsensus()) {
            return send(node, StepBatch.METHOD, Priority.BACKGROUND, new StepBatch(steps), new Rpc.Listener<>() {
                @Override
                public void answered(int from, StepBatch.Answers reply) {
                    heard.accept(reply.answers());
                }

                @Override
                public void busy(int from, long retryAfterNs) {
                    waves.heardOfStorm(retryAfterNs);
                }
            });
        }
        return !steps.isEmpty() && steps.get(0) instanceof Step.OfferSeat first
                ? sendOffers(node, steps, first.hasNoSlack(), heard)
                : sendInstalls(node, steps, heard);
    }

    private Runnable sendOffers(int node, List<Step> steps, boolean hasNoSlack, Consumer<List<Step.Answer>> heard) {
        List<CellState> states = steps.stream()
                .takeWhile(step -> step instanceof Step.OfferSeat offer && offer.hasNoSlack() == hasNoSlack)
                .map(step -> ((Step.OfferSeat) step).state())
                .toList();
        Priority priority = hasNoSlack && !rpc.shortages().hasRoom(node) ? Priority.CLIENT : Priority.BACKGROUND;
        return send(
                node,
                Consensus.OFFER,
                priority,
                new Offer(List.of(), states),
                (from, reply) -> heard.accept(reply.seats().stream()
                        .map(seat -> new Step.Answer(null, seat.orElse(null), null))
                        .toList()));
    }

    private Runnable sendInstalls(int node, List<Step> steps, Consumer<List<Step.Answer>> heard) {
        List<CellState> states = steps.stream()
                .takeWhile(Step.InstallState.class::isInstance)
                .map(step -> ((Step.InstallState) step).state())
                .toList();
        return send(node, Consensus.INSTALL, Priority.BACKGROUND, new Install(states), new Rpc.Listener<>() {
            @Override
            public void answered(int from, Install.Report report) {
                heard.accept(report.holdings().stream()
                        .map(holding -> new Step.Answer(null, null, holding))
                        .toList());
            }

            /** Taken for silence, a state that a full node has no room for would block all other steps for good. */
            @Override
            public void busy(int from, long retryAfterNs) {
                if (!rpc.shortages().hasRoom(node)) {
                    heard.accept(Collections.nCopies(states.size(), new Step.Answer(null, null, null)));
                }
            }
        });
    }

    private <Q extends Writable, R extends Writable> Runnable send(
            int node, Method<Q, R> method, Priority priority, Q request, Rpc.Listener<R> listener) {
        Rpc.Exchange<Q, R> exchange = rpc.open(method, priority, listener);
        exchange.send(List.of(node), request);
        return exchange::close;
    }
}

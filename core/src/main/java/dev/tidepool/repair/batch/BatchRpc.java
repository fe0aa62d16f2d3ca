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
import dev.tidepool.wire.Writable;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Sends a batch once, in the form that the cluster's protocol level allows. */
final class BatchRpc {
    private final Rpc rpc;
    private final RosterView roster;

    BatchRpc(Rpc rpc, RosterView roster) {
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
            return send(
                    node,
                    StepBatch.METHOD,
                    Priority.BACKGROUND,
                    new StepBatch(steps),
                    reply -> heard.accept(reply.answers()));
        }
        var states = new ArrayList<CellState>();
        if (!steps.isEmpty() && steps.get(0) instanceof Step.OfferSeat first) {
            for (Step step : steps) {
                if (!(step instanceof Step.OfferSeat offer) || offer.hasNoSlack() != first.hasNoSlack()) {
                    break;
                }
                states.add(offer.state());
            }
            Priority priority =
                    first.hasNoSlack() && !rpc.shortages().hasRoom(node) ? Priority.CLIENT : Priority.BACKGROUND;
            return send(
                    node,
                    Consensus.OFFER,
                    priority,
                    new Offer(List.of(), states),
                    reply -> heard.accept(reply.seats().stream()
                            .map(seat -> new Step.Answer(null, seat.orElse(null), null))
                            .toList()));
        }
        steps.stream()
                .takeWhile(Step.InstallState.class::isInstance)
                .forEach(step -> states.add(((Step.InstallState) step).state()));
        return send(
                node,
                Consensus.INSTALL,
                Priority.BACKGROUND,
                new Install(states),
                reply -> heard.accept(reply.holdings().stream()
                        .map(holding -> new Step.Answer(null, null, holding))
                        .toList()));
    }

    /** A refusal counts as silence, which the link backs off from. */
    private <Q extends Writable, R extends Writable> Runnable send(
            int node, Method<Q, R> method, Priority priority, Q request, Consumer<R> heard) {
        Rpc.Exchange<Q, R> exchange = rpc.open(method, priority, (from, reply) -> heard.accept(reply));
        exchange.send(List.of(node), request);
        return exchange::close;
    }
}

package dev.tidepool.client.rehearsal;

import dev.tidepool.cell.Batch;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Seat;
import dev.tidepool.consensus.Accept;
import dev.tidepool.consensus.AcceptorState;
import dev.tidepool.consensus.Ballot;
import dev.tidepool.consensus.Boots;
import dev.tidepool.consensus.Consensus;
import dev.tidepool.consensus.Install;
import dev.tidepool.consensus.Offer;
import dev.tidepool.consensus.Prepare;
import dev.tidepool.consensus.Vote;
import dev.tidepool.env.Scheduler;
import dev.tidepool.rpc.Dispatcher;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Says yes to a proposer that has no rival, in the forms that a member would. It is no acceptor: it checks nothing,
 * takes a vote as decided once it is asked about the next slot, and remembers only the cells that were last installed.
 */
final class StubMember {
    private final Seat seat;
    private final Map<Long, CellState> states = new HashMap<>();
    private final Map<Long, Vote> votes = new HashMap<>();

    private StubMember(int node) {
        seat = new Seat(node, 1, 1);
    }

    static void serve(int node, Dispatcher dispatcher, Scheduler unused) {
        var stub = new StubMember(node);
        dispatcher.serve(Consensus.OFFER, (offer, responder) -> responder.answer(stub.grant(offer)));
        dispatcher.serve(Consensus.INSTALL, (install, responder) -> responder.answer(stub.install(install)));
        dispatcher.serve(Consensus.PREPARE, (prepare, responder) -> responder.answer(stub.promise(prepare)));
        dispatcher.serve(Consensus.ACCEPT, (accept, responder) -> responder.answer(stub.vote(accept)));
        dispatcher.serve(Consensus.DECIDE, (decision, responder) -> {});
    }

    private Offer.Granted grant(Offer offer) {
        return new Offer.Granted(Collections.nCopies(offer.newCells().size(), Optional.of(seat)));
    }

    private Install.Report install(Install install) {
        states.clear();
        votes.clear();
        install.states().forEach(state -> states.put(state.cell(), state));
        return new Install.Report(Collections.nCopies(install.states().size(), Install.Holding.SEATED));
    }

    private AcceptorState promise(Prepare prepare) {
        catchUp(prepare.carried());
        CellState state = decided(prepare.cell());
        if (state == null) {
            return AcceptorState.NO_SUCH_CELL;
        }
        Ballot promised = state.record().epoch() > prepare.lastEpoch() ? Ballot.NONE : prepare.ballot();
        boolean takeover = !promised.isNone()
                && prepare.claimant() != null
                && Objects.equals(prepare.claimant(), state.record().secondary());
        if (takeover) {
            votes.put(state.cell(), Vote.TAKEOVER);
        }
        CellState news = state.slot() > prepare.knownSlot() ? state : null;
        return new AcceptorState(
                state.slot(),
                news,
                seat,
                false,
                promised,
                takeover ? Vote.TAKEOVER : null,
                false,
                null,
                takeover,
                Boots.NONE);
    }

    private AcceptorState vote(Accept accept) {
        CellState state = states.get(accept.cell());
        if (state != null && accept.slot() > state.slot() + 1) {
            state = decided(accept.cell());
        }
        if (state != null && accept.slot() == state.slot() + 1) {
            votes.put(accept.cell(), accept.vote());
        }
        Ballot ballot = accept.vote().ballot();
        return new AcceptorState(accept.slot() - 1, null, seat, false, ballot, new Vote(ballot, Batch.EMPTY));
    }

    private void catchUp(@Nullable CellState carried) {
        CellState known = carried == null ? null : decided(carried.cell());
        if (carried != null && known != null && carried.slot() > known.slot()) {
            states.put(carried.cell(), carried);
        }
    }

    private @Nullable CellState decided(long cell) {
        Vote vote = votes.remove(cell);
        return states.computeIfPresent(
                cell, (same, state) -> vote == null ? state : vote.value().applyTo(state));
    }
}

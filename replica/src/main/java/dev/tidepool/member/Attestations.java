package dev.tidepool.member;

import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Seat;
import dev.tidepool.consensus.Attestation;
import dev.tidepool.consensus.Consensus;
import dev.tidepool.consensus.Vote;
import dev.tidepool.env.Signer;
import dev.tidepool.rpc.Dispatcher;
import dev.tidepool.rpc.Nothing;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Responder;
import dev.tidepool.wire.Bytes;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Lets a member take another's word through a caller that it does not trust, so that nodes need not reach each other.
 * An attested state is learned. An attested vote is only remembered, as proof that somebody did propose its value.
 */
final class Attestations {
    /** Each is needed for one round trip, and a caller that finds its vote forgotten relays it again. */
    private static final int MAX_BYTES = 2 << 20;

    private static final int BYTES_PER_VOTE = 256;

    private final Replicas replicas;
    private final Signer signer;
    private final Map<Long, Heard> heard = new LinkedHashMap<>();
    private int bytes;

    /** The votes that others have attested for one slot of a cell. */
    private static final class Heard {
        final long slot;
        final List<Vote> votes = new ArrayList<>();
        int bytes;

        Heard(long slot) {
            this.slot = slot;
        }
    }

    Attestations(Replicas replicas, Signer signer) {
        this.replicas = replicas;
        this.signer = signer;
    }

    void serve(Dispatcher dispatcher) {
        dispatcher.serveBySubject(Consensus.ATTEST, replicas.unlessFaulty(this::attest));
        dispatcher.serveSequels(Consensus.RELAY, replicas.unlessFaulty(this::take));
    }

    List<Vote> votesIn(long cell, long slot) {
        Heard ofCell = heard.get(cell);
        return ofCell != null && ofCell.slot == slot ? ofCell.votes : List.of();
    }

    private void attest(Attestation.Request request, Responder<Attestation> responder) {
        CellState state = replicas.state(request.cell());
        if (state == null || state.isSystem()) {
            return;
        }
        Pledge pledge = replicas.quarantine().callOrNull(state.cell(), () -> replicas.pledge(state));
        if (pledge == null) {
            return;
        }
        byte[] content = new WireWriter()
                .value(state)
                .optional(pledge.highestKnown(), WireWriter::value)
                .toArray();
        responder.answer(new Attestation(Bytes.wrap(content), signer.sign(content)));
    }

    private void take(Attestation attestation, Responder<Nothing> responder) {
        if (!attestation.isOfCell() || !signer.verifies(attestation.content().toArray(), attestation.signature())) {
            return;
        }
        WireReader in = attestation.content().reader();
        CellState state = CellState.read(in);
        int voteAt = in.position();
        Vote vote = in.optional(Vote::read);
        Replica replica = replicas.catchUpForRound(state, responder.priority() == Priority.FAILOVER);
        if (vote != null && replica != null && state.equals(replica.state())) {
            remember(state.cell(), state.slot() + 1, vote, BYTES_PER_VOTE + in.position() - voteAt);
        }
        responder.answer(Nothing.NOTHING);
    }

    private void remember(long cell, long slot, Vote vote, int sizeBytes) {
        if (votesIn(cell, slot).contains(vote)) {
            return;
        }
        Heard ofCell = heard.remove(cell);
        if (ofCell == null || ofCell.slot != slot || ofCell.votes.size() == 2 * Seat.PER_CELL) {
            bytes -= ofCell == null ? 0 : ofCell.bytes;
            ofCell = new Heard(slot);
        }
        ofCell.votes.add(vote);
        ofCell.bytes += sizeBytes;
        bytes += sizeBytes;
        heard.put(cell, ofCell);
        for (Iterator<Heard> oldestFirst = heard.values().iterator(); bytes > MAX_BYTES; oldestFirst.remove()) {
            bytes -= oldestFirst.next().bytes;
        }
    }
}

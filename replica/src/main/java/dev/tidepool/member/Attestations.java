package dev.tidepool.member;

import dev.tidepool.cell.Batch;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Seat;
import dev.tidepool.consensus.Attestation;
import dev.tidepool.consensus.Consensus;
import dev.tidepool.consensus.Decision;
import dev.tidepool.consensus.Proof;
import dev.tidepool.consensus.Vote;
import dev.tidepool.consensus.Word;
import dev.tidepool.driver.SignedWords;
import dev.tidepool.env.Scheduler;
import dev.tidepool.env.Signer;
import dev.tidepool.rpc.Dispatcher;
import dev.tidepool.rpc.Nothing;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Responder;
import dev.tidepool.wire.Bytes;
import dev.tidepool.wire.MalformedException;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Lets a member take another's word through a caller that it does not trust, so that nodes need not reach each other.
 * An attested state is learned. An attested vote and the member's {@link Word} are only remembered.
 */
final class Attestations {
    /** Some 9,000 cells. Each is needed for a round trip, and a caller that finds it forgotten relays the words again. */
    private static final int MAX_BYTES = 32 << 20;

    private static final int BYTES_PER_CELL = 512 * Seat.PER_CELL;

    private final Replicas replicas;
    private final Signer signer;
    private final Scheduler scheduler;
    private final Map<Long, OpenSlot> heard = new LinkedHashMap<>();
    private int bytes;
    Permissions.Courier courier = (nodes, priority, word) -> {};

    Attestations(Replicas replicas, Signer signer, Scheduler scheduler) {
        this.replicas = replicas;
        this.signer = signer;
        this.scheduler = scheduler;
    }

    void serve(Dispatcher dispatcher, Acceptor acceptor) {
        dispatcher.serveBySubject(
                Consensus.ATTEST,
                replicas.unlessFaulty((request, responder) -> attest(request.cell(), acceptor, responder)));
        dispatcher.serveSequels(
                Consensus.RELAY, replicas.unlessFaulty((word, responder) -> onRelay(word, acceptor, responder)));
    }

    List<Vote> votesIn(long cell, long slot) {
        OpenSlot open = find(cell, slot);
        return open == null ? List.of() : open.votes;
    }

    Attestation seal(Word word) {
        return word.sealedBy(signer);
    }

    Bytes sign(ReplicaRow state) {
        return signer.sign(Attestation.contentOf(state));
    }

    /** By the words that the request brings, or with none by those that were relayed before it. */
    boolean allow(ReplicaRow row, Vote vote, Proof proof) {
        if (!proof.isNone()) {
            return wordsIn(proof, row.state()).allow(vote);
        }
        OpenSlot open = find(row.cell(), row.slot() + 1);
        return open != null && open.words(row.state()).allow(vote);
    }

    boolean decide(ReplicaRow row, Batch value, Proof proof) {
        return !proof.isNone() && wordsIn(proof, row.state()).decide(value);
    }

    private SignedWords wordsIn(Proof proof, CellState state) {
        var words = new ArrayList<Word>(proof.words().size());
        for (Attestation sealed : proof.words()) {
            if (Word.isSealedBy(signer, sealed)) {
                words.add(Word.in(sealed));
            }
        }
        return new SignedWords(state, words);
    }

    void noteAwaited(long cell, long slot) {
        remember(cell, slot, 0).awaited = true;
    }

    void noteAnnounced(Decision decision) {
        remember(decision.cell(), decision.slot(), decision.value().encode().length).announced = decision.value();
    }

    /** Sends this member's word to all members, itself included. */
    void share(long cell, Acceptor acceptor, Priority priority) {
        Acceptor.Testimony own = acceptor.testify(cell, priority == Priority.FAILOVER);
        OpenSlot open = find(cell, replicas.slot(cell) + 1);
        boolean isRepeat = own != null
                && open != null
                && open.announced == null
                && open.hasJustHeard(own.word(), scheduler.nowNs());
        CellState head = isRepeat ? null : replicas.head(cell);
        if (own != null && head != null) {
            acceptor.whenShowable(own, () -> {
                var others = new ArrayList<>(head.membership().nodes());
                others.remove((Integer) replicas.node());
                courier.send(others, priority, seal(own.word()));
                take(own.word(), acceptor, priority == Priority.FAILOVER);
            });
        }
    }

    private void attest(long cell, Acceptor acceptor, Responder<Attestation> responder) {
        CellState state = replicas.state(cell);
        if (state == null || state.isSystem()) {
            return;
        }
        Pledge pledge = replicas.quarantine().callOrNull(cell, () -> replicas.pledge(state));
        if (pledge == null) {
            return;
        }
        Acceptor.Testimony own = acceptor.testify(cell, isFailover(responder));
        OpenSlot open = find(cell, pledge.slot());
        if (own != null
                && own.word().endorsed().size() > 0
                && pledge.highestKnown() == null
                && open != null
                && open.hasFreshWordOf(replicas.node(), scheduler.nowNs())) {
            // It has just endorsed, so only words are missing. The caller reads the members from a state, and no member
            // takes this one.
            byte[] head = CellState.first(cell, state.membership().seats(), state.name(), state.record())
                    .encode();
            Attestation sealed = seal(own.word());
            var content = new WireWriter().raw(head, 0, head.length).value(sealed);
            acceptor.whenShowable(
                    own, () -> responder.answer(new Attestation(Bytes.wrap(content.toArray()), Bytes.EMPTY)));
            return;
        }
        WireWriter out = new WireWriter().value(state).optional(pledge.highestKnown(), WireWriter::value);
        byte[] content = (own == null ? out : out.value(own.word())).toArray();
        acceptor.whenShowable(own, () -> responder.answer(new Attestation(Bytes.wrap(content), signer.sign(content))));
    }

    private void onRelay(Attestation attestation, Acceptor acceptor, Responder<Nothing> responder) {
        Attestation inner = responder.claims() == null ? attestation : wordAfterHead(attestation);
        if (inner == null || !Word.isSealedBy(signer, inner)) {
            takeState(attestation, acceptor, responder);
            return;
        }
        if (take(Word.in(inner), acceptor, isFailover(responder))) {
            responder.answer(Nothing.NOTHING);
        }
    }

    private static @Nullable Attestation wordAfterHead(Attestation attestation) {
        if (attestation.signature().size() > 0) {
            return null;
        }
        try {
            WireReader in = attestation.content().reader();
            CellState.read(in);
            return new Attestation(in.bytes(), in.bytes());
        } catch (MalformedException | IllegalArgumentException e) {
            return null;
        }
    }

    /** Returns whether a request that was doubted is worth asking again. */
    private boolean take(Word word, Acceptor acceptor, boolean forFailover) {
        long cell = word.cell();
        long slot = replicas.slot(cell);
        CellState state = slot == word.reply().slot() ? replicas.state(cell) : null;
        if (state == null) {
            return slot > word.reply().slot();
        }
        OpenSlot open = remember(cell, slot + 1, 0);
        boolean completes = open.add(state, word, scheduler.nowNs());
        replicas.quarantine()
                .run(
                        cell,
                        () -> open.closeIfProven(state, replicas.pledge(state).promised(), acceptor, forFailover));
        return completes || replicas.slot(cell) != slot;
    }

    private void takeState(Attestation attestation, Acceptor acceptor, Responder<Nothing> responder) {
        if (!attestation.isOfCell() || !signer.verifies(attestation.content().toArray(), attestation.signature())) {
            return;
        }
        WireReader in = attestation.content().reader();
        CellState state = CellState.read(in);
        int voteAt = in.position();
        Vote vote = in.optional(Vote::read);
        int voteBytes = in.position() - voteAt;
        Word word = in.hasMore() ? Word.read(in) : null;
        long cell = state.cell();
        boolean news = replicas.slot(cell) != state.slot();
        Replica replica = replicas.catchUpForRound(state, isFailover(responder));
        if (replica != null && state.equals(replica.state())) {
            news |= vote != null && remember(cell, state.slot() + 1, voteBytes).add(vote);
            news |= word != null && take(word, acceptor, isFailover(responder));
        }
        // Each acknowledgement has the caller ask again, which is in vain until a quorum has endorsed its value.
        if (news || word == null || word.endorsed().size() == 0 || replicas.slot(cell) != state.slot()) {
            responder.answer(Nothing.NOTHING);
        }
    }

    private @Nullable OpenSlot find(long cell, long slot) {
        OpenSlot open = heard.get(cell);
        return open != null && open.slot == slot ? open : null;
    }

    private OpenSlot remember(long cell, long slot, int voteBytes) {
        OpenSlot open = heard.remove(cell);
        bytes -= open == null ? 0 : open.bytes;
        if (open == null || open.slot != slot) {
            open = new OpenSlot(slot);
        }
        open.bytes = Math.max(open.bytes, BYTES_PER_CELL + 2 * Seat.PER_CELL * voteBytes);
        bytes += open.bytes;
        heard.put(cell, open);
        for (Iterator<OpenSlot> oldestFirst = heard.values().iterator(); bytes > MAX_BYTES; oldestFirst.remove()) {
            bytes -= oldestFirst.next().bytes;
        }
        return open;
    }

    private static boolean isFailover(Responder<?> responder) {
        return responder.priority() == Priority.FAILOVER;
    }
}

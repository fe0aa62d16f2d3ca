package dev.tidepool.legacy;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.Batch;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Seat;
import dev.tidepool.consensus.AcceptorState;
import dev.tidepool.consensus.Attestation;
import dev.tidepool.consensus.Ballot;
import dev.tidepool.consensus.Decision;
import dev.tidepool.consensus.Prepare;
import dev.tidepool.consensus.Proof;
import dev.tidepool.consensus.Vote;
import dev.tidepool.env.Scheduler;
import dev.tidepool.env.Signer;
import dev.tidepool.member.Acceptor;
import dev.tidepool.member.Answer;
import dev.tidepool.member.Pledge;
import dev.tidepool.member.Replica;
import dev.tidepool.member.ReplicaRow;
import dev.tidepool.member.Replicas;
import dev.tidepool.rpc.Nothing;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Responder;
import dev.tidepool.rpc.Rpc;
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
    private final Acceptor acceptor;
    private final Endorsements endorsements;
    private final Signer signer;
    private final Rpc rpc;
    private final Scheduler scheduler;
    private final Map<Long, OpenSlot> heard = new LinkedHashMap<>();
    private int bytes;

    /** A word, which may be shown only after the sync if it says so. */
    record Testimony(Word word, boolean awaitsSync) {}

    Attestations(Replicas replicas, Acceptor acceptor, Endorsements endorsements, Signer signer, Rpc rpc) {
        this.replicas = replicas;
        this.acceptor = acceptor;
        this.endorsements = endorsements;
        this.signer = signer;
        this.rpc = rpc;
        this.scheduler = rpc.scheduler();
    }

    /** Promises the vote's ballot, and allows no other value in it. */
    void endorse(long cell, long slot, Vote vote, boolean forFailover) {
        var promise = new Prepare(cell, slot - 1, vote.ballot(), Action.ANY_EPOCH, null, null);
        if (acceptor.prepareUnderCredential(promise, forFailover).fields().seat() != null) {
            endorsements.endorse(cell, slot, vote);
        }
    }

    /** Null if the node has no seat that counts, or cannot answer. An anchored cell has no use for words. */
    @Nullable
    Testimony testify(long cell, boolean forFailover) {
        Answer read = acceptor.prepare(new Prepare(cell, Long.MAX_VALUE, Ballot.NONE, 0, null, null), forFailover);
        AcceptorState reply = read.fields();
        ReplicaRow row = reply.seat() == null ? null : replicas.row(cell);
        if (row == null || row.isAnchored()) {
            return null;
        }
        Bytes endorsed = endorsements.endorsed(cell, reply.slot() + 1, reply.promised(), replicas.standing(row));
        boolean awaitsSync = read.when() == Answer.When.AFTER_SYNC
                || (endorsed.size() > 0 && !reply.promised().isLight() && !acceptor.isSynced(cell));
        return awaitsSync && acceptor.isDiskSlow(forFailover)
                ? null
                : new Testimony(Word.of(cell, endorsed, reply), awaitsSync);
    }

    private void whenShowable(@Nullable Testimony testimony, Runnable task) {
        if (testimony != null && testimony.awaitsSync()) {
            acceptor.afterSync(task);
        } else {
            task.run();
        }
    }

    List<Vote> votesIn(long cell, long slot) {
        OpenSlot open = find(cell, slot);
        return open == null ? List.of() : open.votes;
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
    void share(long cell, Priority priority) {
        Testimony own = testify(cell, priority == Priority.FAILOVER);
        OpenSlot open = find(cell, replicas.slot(cell) + 1);
        boolean isRepeat = own != null
                && open != null
                && open.announced == null
                && open.hasJustHeard(own.word(), scheduler.nowNs());
        CellState head = isRepeat ? null : replicas.head(cell);
        if (own != null && head != null) {
            whenShowable(own, () -> {
                var others = new ArrayList<>(head.membership().nodes());
                others.remove((Integer) replicas.node());
                rpc.tell(others, OldMethods.RELAY, priority, own.word().sealedBy(signer));
                take(own.word(), priority == Priority.FAILOVER);
            });
        }
    }

    void onAttest(Attestation.Request request, Responder<Attestation> responder) {
        long cell = request.cell();
        CellState state = replicas.state(cell);
        if (state == null || state.isSystem()) {
            return;
        }
        Pledge pledge = replicas.quarantine().callOrNull(cell, () -> replicas.pledge(state));
        if (pledge == null) {
            return;
        }
        Testimony own = testify(cell, OldAgents.isFailover(responder));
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
            Attestation sealed = own.word().sealedBy(signer);
            var content = new WireWriter().raw(head, 0, head.length).value(sealed);
            whenShowable(own, () -> responder.answer(new Attestation(Bytes.wrap(content.toArray()), Bytes.EMPTY)));
            return;
        }
        WireWriter out = new WireWriter().value(state).optional(pledge.highestKnown(), WireWriter::value);
        byte[] content = (own == null ? out : out.value(own.word())).toArray();
        whenShowable(own, () -> responder.answer(new Attestation(Bytes.wrap(content), signer.sign(content))));
    }

    void onRelay(Attestation attestation, Responder<Nothing> responder) {
        Attestation inner = responder.claims() == null ? attestation : wordAfterHead(attestation);
        if (inner == null || !Word.isSealedBy(signer, inner)) {
            takeState(attestation, responder);
            return;
        }
        if (take(Word.in(inner), OldAgents.isFailover(responder))) {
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
    private boolean take(Word word, boolean forFailover) {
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
                        () -> open.closeIfProven(
                                state, replicas.pledge(state).promised(), acceptor, this, forFailover));
        return completes || replicas.slot(cell) != slot;
    }

    private void takeState(Attestation attestation, Responder<Nothing> responder) {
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
        Replica replica = replicas.catchUpForRound(state, OldAgents.isFailover(responder));
        if (replica != null && state.equals(replica.state())) {
            news |= vote != null && remember(cell, state.slot() + 1, voteBytes).add(vote);
            news |= word != null && take(word, OldAgents.isFailover(responder));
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
}

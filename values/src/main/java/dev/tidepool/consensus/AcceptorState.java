package dev.tidepool.consensus;

import dev.tidepool.cell.Batch;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Seat;
import dev.tidepool.wire.Bytes;
import dev.tidepool.wire.Fields;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A node's answer about one cell.
 *
 * @param slot of its newest decided state, or -1 if it has none
 * @param state that state, if the driver's is older
 * @param seat the seat that this state names and the node holds; without one the answer counts for nothing
 * @param suspect whether the seat's disk may be an old copy
 * @param promised for the slot after {@code slot}
 * @param vote in that slot; its value is left empty in the answer to an {@link Accept}
 * @param unwitnessed of a suspect seat: its witnesses know of no loss, so a quorum need allow for only one such disk
 * @param hearsay another member's higher vote, which this seat may have cast and lost. It is no vote toward a decision
 * @param castTakeover this very request made the member vote for the takeover, which it does only once
 * @param boots those that the member knows of the seats in its state
 * @param word the member's sealed word, for a caller of 0.8.0 with a credential
 * @param stateSignature for such a caller too: it makes an {@link Attestation} of the state
 */
public record AcceptorState(
        long slot,
        @Nullable CellState state,
        @Nullable Seat seat,
        boolean suspect,
        Ballot promised,
        @Nullable Vote vote,
        boolean unwitnessed,
        @Nullable Vote hearsay,
        boolean castTakeover,
        Boots boots,
        @Nullable Attestation word,
        @Nullable Bytes stateSignature)
        implements Writable {

    public static final AcceptorState NO_SUCH_CELL = new AcceptorState(-1, null, null, false, Ballot.NONE, null);

    private static final int BOOTS_TAG = 0;
    private static final int WORD_TAG = 1;
    private static final int STATE_SIGNATURE_TAG = 2;

    /** Far enough from the end of the range that a driver can count on from it. */
    private static final long MAX_SLOT = 1L << 62;

    public AcceptorState(
            long slot,
            @Nullable CellState state,
            @Nullable Seat seat,
            boolean suspect,
            Ballot promised,
            @Nullable Vote vote) {
        this(slot, state, seat, suspect, promised, vote, false, null, false, Boots.NONE);
    }

    public AcceptorState(
            long slot,
            @Nullable CellState state,
            @Nullable Seat seat,
            boolean suspect,
            Ballot promised,
            @Nullable Vote vote,
            boolean unwitnessed,
            @Nullable Vote hearsay,
            boolean castTakeover,
            Boots boots) {
        this(slot, state, seat, suspect, promised, vote, unwitnessed, hearsay, castTakeover, boots, null, null);
    }

    public AcceptorState with(Attestation sealed) {
        return new AcceptorState(
                slot,
                state,
                seat,
                suspect,
                promised,
                vote,
                unwitnessed,
                hearsay,
                castTakeover,
                boots,
                sealed,
                stateSignature);
    }

    public AcceptorState withStateSignature(Bytes signature) {
        return new AcceptorState(
                slot, state, seat, suspect, promised, vote, unwitnessed, hearsay, castTakeover, boots, word, signature);
    }

    public AcceptorState withoutValues() {
        return new AcceptorState(
                slot,
                null,
                seat,
                suspect,
                promised,
                withoutValue(vote),
                unwitnessed,
                withoutValue(hearsay),
                false,
                boots);
    }

    private static @Nullable Vote withoutValue(@Nullable Vote vote) {
        return vote == null ? null : new Vote(vote.ballot(), Batch.EMPTY);
    }

    private AcceptorState withTrailing(Fields fields) {
        Boots named = Objects.requireNonNullElse(fields.get(BOOTS_TAG, Boots::read), Boots.NONE);
        Attestation sealed = fields.get(WORD_TAG, Attestation::read);
        Bytes signature = fields.get(STATE_SIGNATURE_TAG, WireReader::bytes);
        return new AcceptorState(
                slot,
                state,
                seat,
                suspect,
                promised,
                vote,
                unwitnessed,
                hearsay,
                castTakeover,
                named,
                sealed,
                signature);
    }

    /** The same from a seat that is trusted no further than this. */
    AcceptorState atBest(Standing best) {
        return best.isProven() ? this : doubted(best, boots);
    }

    /** For a caller that only weighs the seat. A vote can be large. */
    public AcceptorState withoutVotes() {
        return new AcceptorState(slot, state, seat, suspect, promised, null, unwitnessed, null, false, boots);
    }

    private AcceptorState doubted(Standing best, Boots named) {
        boolean onlyUnwitnessed = best == Standing.UNWITNESSED && (unwitnessed || !suspect);
        return new AcceptorState(
                slot, state, seat, true, promised, vote, onlyUnwitnessed, hearsay, castTakeover, named);
    }

    /** The most that the seat may have voted for. */
    public @Nullable Vote highestKnown() {
        return Vote.higher(vote, hearsay);
    }

    /** The last five fields are sent only if they say something. */
    public static AcceptorState read(WireReader in) {
        return new Reader().apply(in);
    }

    private static AcceptorState read(WireReader in, Reader states) {
        var status = new AcceptorState(
                in.varint() - 1,
                states.readState(in),
                in.optional(Seat::read),
                in.bool(),
                Ballot.read(in),
                in.optional(Vote::read),
                in.hasMore() && in.bool(),
                in.hasMore() ? in.optional(Vote::read) : null,
                in.hasMore() && in.bool(),
                Boots.NONE);
        WireReader.require(status.slot >= -1 && status.slot < MAX_SLOT, "a slot is out of range");
        WireReader.require(status.state == null || status.state.slot() == status.slot, "a state is of another slot");
        WireReader.require(
                status.vote == null || !status.vote.ballot().outranks(status.promised), "a vote is above its promise");
        return in.hasMore() ? status.withTrailing(Fields.read(in)) : status;
    }

    @Override
    public void write(WireWriter out) {
        write(out, state);
    }

    /** With the state given apart, so that a member can copy its stored encoding. */
    public void write(WireWriter out, @Nullable Writable encodedState) {
        out.varint(slot + 1).optional(encodedState).optional(seat);
        promised.write(out.bool(suspect));
        out.optional(vote);
        boolean trails = !boots.isEmpty() || word != null || stateSignature != null;
        if (unwitnessed || hearsay != null || castTakeover || trails) {
            out.bool(unwitnessed).optional(hearsay);
        }
        if (castTakeover || trails) {
            out.bool(castTakeover);
        }
        if (trails) {
            Fields.NONE
                    .with(BOOTS_TAG, boots.isEmpty() ? null : boots)
                    .with(WORD_TAG, word)
                    .with(STATE_SIGNATURE_TAG, stateSignature == null ? null : to -> to.bytes(stateSignature))
                    .writeTrailing(out);
        }
    }

    /** Reads the replies to one request. Most of them bring the same state, which it decodes once. */
    public static final class Reader implements Function<WireReader, AcceptorState> {
        private @Nullable CellState last;
        private @Nullable WireReader lastIn;
        private int lastFrom;
        private int lastTo;

        @Override
        public AcceptorState apply(WireReader in) {
            return read(in, this);
        }

        private @Nullable CellState readState(WireReader in) {
            if (lastIn != null && in.skipIfSame(lastIn, lastFrom, lastTo)) {
                return last;
            }
            int from = in.position();
            CellState state = in.optional(CellState::readOrOutline);
            if (state != null) {
                last = state;
                lastIn = in;
                lastFrom = from;
                lastTo = in.position();
            }
            return state;
        }
    }
}

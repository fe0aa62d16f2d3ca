package dev.tidepool.consensus;

import dev.tidepool.cell.Batch;
import dev.tidepool.env.Role;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.Nothing;
import dev.tidepool.wire.Bytes;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * A round that a member leads, and whose messages a caller carries that may have no ballot of its own. The leader draws
 * the ballot, checks the promises and casts the first vote. Anyone may then ask the others for that vote.
 */
public final class LedRound {
    public static final Method<Attestation.Request, Ticket> LEAD =
            new Method<>(121, "led.ballot", Attestation.Request::read, Ticket::read).openTo(Role.READER);
    public static final Method<Ticket, Promise> PROMISE =
            new Method<>(122, "led.promise", Ticket::read, Promise::read).openTo(Role.READER);
    public static final Method<Choice, Nothing> VOTE =
            new Method<>(123, "led.vote", Choice::read, Nothing::read).openTo(Role.READER);

    private LedRound() {}

    /** Starts what members seal. It can start no {@link Attestation}, nor the list in a {@link BarWord}. */
    public static WireWriter sealed() {
        return new WireWriter().int64(Attestation.NO_CELL).int64(-1);
    }

    /** A leader's ballot for one slot, under its seal. */
    public record Ticket(long cell, long slot, Ballot ballot, Bytes seal) implements Writable {
        static Ticket read(WireReader in) {
            return new Ticket(in.int64(), in.varint(), Ballot.read(in), in.bytes());
        }

        @Override
        public void write(WireWriter out) {
            out.int64(cell).varint(slot).value(ballot).bytes(seal);
        }
    }

    /**
     * A member's answer to a ticket.
     *
     * @param value of the highest vote that it knows of, or else the empty one
     */
    public record Promise(Word word, Batch value) implements Writable {
        static Promise read(WireReader in) {
            return new Promise(Word.read(in), Batch.read(in));
        }

        @Override
        public void write(WireWriter out) {
            out.value(word).value(value);
        }
    }

    /**
     * What a member seals of its promise, which is small whatever the value.
     *
     * @param shown with the values of its votes left empty
     */
    public record Word(AcceptorState shown, Bytes valueHash, Bytes seal) implements Writable {
        /** The one with the highest vote, or any if none has a vote. */
        public static Word highest(List<Word> words) {
            return Collections.max(words, Comparator.comparing(word -> {
                Vote vote = word.shown.highestKnown();
                return vote == null ? Ballot.NONE : vote.ballot();
            }));
        }

        static Word read(WireReader in) {
            return new Word(in.bytes().reader().whole(AcceptorState::read), in.bytes(), in.bytes());
        }

        @Override
        public void write(WireWriter out) {
            out.bytes(Bytes.wrap(shown.encode())).bytes(valueHash).bytes(seal);
        }
    }

    /** A quorum's promises of a ticket, and the value that they call for. */
    public record Choice(Ticket ticket, List<Word> words, Batch value) implements Writable {
        static Choice read(WireReader in) {
            return new Choice(Ticket.read(in), in.list(Word::read), Batch.read(in));
        }

        @Override
        public void write(WireWriter out) {
            out.value(ticket).list(words).value(value);
        }
    }
}

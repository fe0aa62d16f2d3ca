package dev.tidepool.anchor;

import dev.tidepool.cell.Batch;
import dev.tidepool.cell.CellState;
import dev.tidepool.consensus.AcceptorState;
import dev.tidepool.consensus.Asker;
import dev.tidepool.consensus.Vote;
import dev.tidepool.wire.MalformedException;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One thing that a member says to another about one cell. A {@link Bundle} holds many. */
sealed interface Item extends Writable {
    long cell();

    static Item read(WireReader in) {
        int code = in.int8();
        long cell = in.int64();
        return switch (code) {
            case Ask.CODE -> Ask.readBody(cell, in);
            case Ack.CODE -> Ack.readBody(cell, in);
            case Decided.CODE -> new Decided(cell, in.varint(), Batch.read(in));
            default -> throw new MalformedException("unknown item " + code);
        };
    }

    /**
     * Asks for a vote, or else whether the member has one.
     *
     * @param round is never used twice, by any run of the leader
     * @param slot the open one
     * @param askers the member must accept their credentials, since the leader may have missed a revocation
     * @param carried the state of the slot before, for a member that is behind
     */
    record Ask(
            long cell,
            long round,
            long slot,
            boolean forFailover,
            List<Asker> askers,
            @Nullable Vote vote,
            @Nullable CellState carried)
            implements Item {
        static final int CODE = 1;

        /** Any node answers it, and no round has its number. */
        static final Ask PROBE = new Ask(0, 0, 0, false, List.of(), null, null);

        private static Ask readBody(long cell, WireReader in) {
            var ask = new Ask(
                    cell,
                    in.int64(),
                    in.varint(),
                    in.bool(),
                    in.list(Asker::read),
                    in.optional(Vote::read),
                    in.optional(CellState::read));
            WireReader.require(ask.vote == null || ask.vote.ballot().isAnchors(), "a drawn ballot needs a first phase");
            return ask;
        }

        Ask carrying(CellState state) {
            return new Ask(cell, round, slot, forFailover, askers, vote, state);
        }

        @Override
        public void write(WireWriter out) {
            out.int8(CODE).int64(cell).int64(round).varint(slot).bool(forFailover);
            out.varint(askers.size());
            for (int i = 0; i < askers.size(); i++) {
                askers.get(i).write(out);
            }
            out.optional(vote).optional(carried);
        }
    }

    /**
     * Answers an {@link Ask}.
     *
     * @param answer the acceptor's, with no state and no values; or null if the member did nothing
     */
    record Ack(long cell, long round, @Nullable AcceptorState answer) implements Item {
        static final int CODE = 2;

        private static Ack readBody(long cell, WireReader in) {
            long round = in.int64();
            byte[] answer = in.byteArray();
            return new Ack(cell, round, answer.length == 0 ? null : new WireReader(answer).whole(AcceptorState::read));
        }

        /** An answer reads to the end of its input, so its length comes first. */
        @Override
        public void write(WireWriter out) {
            out.int8(CODE).int64(cell).int64(round);
            byte[] encoded = answer == null ? new byte[0] : new WireWriter(40).encode(answer);
            out.varint(encoded.length).raw(encoded, 0, encoded.length);
        }
    }

    /** Tells what a slot decided. Nothing waits for it: the votes say the same. */
    record Decided(long cell, long slot, Batch value) implements Item {
        static final int CODE = 3;

        @Override
        public void write(WireWriter out) {
            out.int8(CODE).int64(cell).varint(slot).value(value);
        }
    }
}

package dev.tidepool.repair.batch;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.Batch;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Membership;
import dev.tidepool.cell.Seat;
import dev.tidepool.consensus.Accept;
import dev.tidepool.consensus.AcceptorState;
import dev.tidepool.consensus.Ballot;
import dev.tidepool.consensus.Install;
import dev.tidepool.consensus.Prepare;
import dev.tidepool.consensus.Vote;
import dev.tidepool.wire.Bytes;
import dev.tidepool.wire.MalformedException;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What a driver asks of one node for one cell. Each means what the request of that name in {@link Consensus} does. */
public sealed interface Step extends Writable {
    static Step read(WireReader in) {
        return switch (in.int8()) {
            case AskPromise.CODE -> new AskPromise(in.bytes().reader().whole(Prepare::read));
            case AskVote.CODE -> new AskVote(Accept.read(in));
            case OfferSeat.CODE -> new OfferSeat(CellState.read(in), in.bool(), null);
            case OfferSeat.CODE_IF_NAMED -> new OfferSeat(CellState.read(in), in.bool(), in.int32());
            case InstallState.CODE -> new InstallState(CellState.read(in));
            case InstallChange.CODE -> new InstallChange(SeatChange.read(in));
            case AskChange.CODE -> AskChange.read(in);
            default -> throw new MalformedException("a step is of an unknown kind");
        };
    }

    /** The first phase. */
    record AskPromise(Prepare prepare) implements Step {
        static final int CODE = 0;

        @Override
        public void write(WireWriter out) {
            // A prepare reads to the end of its input, so its length goes first.
            out.int8(CODE).bytes(Bytes.wrap(prepare.encode()));
        }
    }

    /** The second phase. */
    record AskVote(Accept accept) implements Step {
        static final int CODE = 1;

        @Override
        public void write(WireWriter out) {
            out.int8(CODE).value(accept);
        }
    }

    /**
     * Asks for a seat in the generation after this state's. A cell with no slack may use a full node's reserve.
     *
     * @param nameHash the driver's note that the catalog has named the cell, which spares the node a look-up
     */
    record OfferSeat(
            CellState state, boolean hasNoSlack, @Nullable Integer nameHash) implements Step {
        static final int CODE = 2;
        static final int CODE_IF_NAMED = 6;

        @Override
        public void write(WireWriter out) {
            out.int8(nameHash == null ? CODE : CODE_IF_NAMED).value(state).bool(hasNoSlack);
            if (nameHash != null) {
                out.int32(nameHash);
            }
        }
    }

    /** Hands over a decided state. */
    record InstallState(CellState state) implements Step {
        static final int CODE = 3;

        @Override
        public void write(WireWriter out) {
            out.int8(CODE).value(state);
        }
    }

    /** Stands for the {@link InstallState} that follows a swap. */
    record InstallChange(SeatChange change) implements Step {
        static final int CODE = 4;

        static InstallChange of(Membership before, CellState state) {
            var swap = new Action.Reseat(state.membership(), state.lives());
            return new InstallChange(SeatChange.between(before, swap, state.cell(), state.slot(), state));
        }

        /** The state that is meant, or null if it does not follow from what the node holds. */
        @Nullable
        CellState rebuild(CellState own) {
            Batch value = own.slot() + 1 == change.slot() ? change.valueAfter(own.membership()) : null;
            CellState state = value == null ? own : value.applyTo(own);
            return state.slot() == change.slot() && change.means(state) ? state : null;
        }

        @Override
        public void write(WireWriter out) {
            out.int8(CODE).value(change);
        }
    }

    /** Stands for the {@link AskVote} of a swap. */
    record AskChange(SeatChange change, Ballot ballot) implements Step {
        static final int CODE = 5;

        public static AskChange of(Membership before, Accept accept) {
            Action.Reseat swap = Objects.requireNonNull(accept.vote().value().swapAfter(before.generation()));
            return new AskChange(
                    SeatChange.between(before, swap, accept.cell(), accept.slot(), accept),
                    accept.vote().ballot());
        }

        /** The request that is meant, or null if it does not follow from what the node holds. */
        public @Nullable Accept rebuild(CellState own) {
            Batch value = own.slot() + 1 == change.slot() ? change.valueAfter(own.membership()) : null;
            Accept accept =
                    value == null ? null : new Accept(change.cell(), change.slot(), new Vote(ballot, value), null);
            return accept != null && change.means(accept) ? accept : null;
        }

        static AskChange read(WireReader in) {
            var ask = new AskChange(SeatChange.read(in), Ballot.read(in));
            WireReader.require(ask.ballot.outranks(Ballot.TAKEOVER), "only the takeover needs no first phase");
            return ask;
        }

        @Override
        public void write(WireWriter out) {
            out.int8(CODE).value(change).value(ballot);
        }
    }

    /** A node's answer: the one part that fits the step, or none if the node refused it. */
    record Answer(@Nullable AcceptorState status, @Nullable Seat seat, Install.@Nullable Holding holding)
            implements Writable {
        private static final List<Install.Holding> HOLDINGS = List.of(Install.Holding.values());

        static final Answer REFUSED = new Answer(null, null, null);

        static Answer read(WireReader in) {
            return new Answer(
                    in.optional(each -> each.bytes().reader().whole(AcceptorState::read)),
                    in.optional(Seat::read),
                    in.optional(each -> each.oneOf(HOLDINGS)));
        }

        @Override
        public void write(WireWriter out) {
            // A status reads to the end of its input, so its length goes first.
            out.optional(status, (each, value) -> each.bytes(Bytes.wrap(value.encode())));
            out.optional(seat, WireWriter::value);
            out.optional(holding, (each, value) -> each.varint(HOLDINGS.indexOf(value)));
        }
    }
}

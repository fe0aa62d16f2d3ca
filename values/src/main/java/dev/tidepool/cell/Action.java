package dev.tidepool.cell;

import dev.tidepool.topology.Names;
import dev.tidepool.wire.Bytes;
import dev.tidepool.wire.MalformedException;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import org.jspecify.annotations.Nullable;

/** Something that a cell can be asked to do. Its encoding starts with a code that never changes. */
public interface Action extends Writable {
    long ANY_EPOCH = Long.MAX_VALUE;

    /** The effect on a volume that exists. Callers use {@link #applyTo}. */
    Effect effectOn(CellState state);

    default Effect applyTo(CellState state) {
        return state.deleted() ? Effect.of(Verdict.DELETED, state) : effectOn(state);
    }

    /** Whether it changes nothing, whatever the state. */
    default boolean readOnly() {
        return false;
    }

    /** Whether it names an epoch, and ends it if it is granted. */
    default boolean endsEpoch() {
        return this instanceof Promote || this instanceof Attach || this instanceof Switchover;
    }

    /** The last epoch in which it could change anything. */
    default long lastEpoch() {
        return ANY_EPOCH;
    }

    /** No less than its encoding takes. The common actions work it out without encoding themselves. */
    default int sizeBytes() {
        return encode().length;
    }

    /** As {@link #read}, of what a caller asks. That may be a switchover, which no cell is sent. */
    static Action readAsked(WireReader in) {
        int start = in.position();
        if (in.int8() == Switchover.CODE) {
            return new Switchover(in.text(), in.varint());
        }
        in.rewindTo(start);
        return read(in);
    }

    static Action read(WireReader in) {
        int code = in.int8();
        return switch (code) {
            case Promote.CODE -> new Promote(in.text(), in.varint());
            case Takeover.CODE -> new Takeover();
            case Attach.CODE -> new Attach(in.text(), in.varint(), in.text());
            case Transaction.CODE -> Transaction.readBody(in);
            case Delete.CODE -> new Delete();
            case Reseat.CODE -> new Reseat(Membership.read(in));
            case Anchor.CODE -> new Anchor();
            case Reseat.CODE_WITH_LIVES -> new Reseat(Membership.read(in), in.bytes());
            case Amend.CODE -> Amend.readBody(in);
            case Amend.CODE_WITH_FOLDING -> Amend.readWithFolding(in);
            default -> throw new MalformedException("unknown action " + code);
        };
    }

    /** One of the two current copies becomes the only one. A dropped copy is neither, so it is always refused. */
    record Promote(String server, long epoch) implements Action {
        static final int CODE = 1;

        public Promote {
            Names.check("server", server);
        }

        @Override
        public Effect effectOn(CellState state) {
            VolumeRecord record = state.record();
            if (record.isPrimary(server, epoch) || record.isSecondary(server, epoch)) {
                return Effect.of(Verdict.OK, state.inNextEpoch(server, null, false));
            }
            boolean repeat = record.isPrimary(server, epoch + 1) && record.secondary() == null;
            return Effect.of(repeat ? Verdict.OK : Verdict.REFUSED, state);
        }

        @Override
        public long lastEpoch() {
            return epoch;
        }

        @Override
        public int sizeBytes() {
            return Transaction.FRAMING_BYTES + Transaction.MAX_BYTES_PER_CHAR * server.length();
        }

        @Override
        public void write(WireWriter out) {
            out.int8(CODE).text(server).varint(epoch);
        }
    }

    /** The secondary's promote as a constant, which is what lets ballot 0 carry it with no first phase. */
    record Takeover() implements Action {
        static final int CODE = 2;

        @Override
        public Effect effectOn(CellState state) {
            String secondary = state.record().secondary();
            return secondary == null
                    ? Effect.of(Verdict.REFUSED, state)
                    : Effect.of(Verdict.OK, state.inNextEpoch(secondary, null, true));
        }

        @Override
        public void write(WireWriter out) {
            out.int8(CODE);
        }
    }

    /** The primary names a secondary, in place of any earlier one. */
    record Attach(String server, long epoch, String secondary) implements Action {
        static final int CODE = 3;

        public Attach {
            Names.check("server", server);
            Names.check("secondary", secondary);
        }

        /** Whether it is the first step in taking a barred server's only copy away from it. */
        public boolean namesStandIn() {
            return Names.isStandIn(secondary) && secondary.equals(Names.standInFor(server));
        }

        @Override
        public Effect effectOn(CellState state) {
            return state.record().isPrimary(server, epoch) && !secondary.equals(server)
                    ? Effect.of(Verdict.OK, state.inNextEpoch(server, secondary, false))
                    : Effect.of(Verdict.REFUSED, state);
        }

        @Override
        public long lastEpoch() {
            return epoch;
        }

        @Override
        public int sizeBytes() {
            return Transaction.FRAMING_BYTES + Transaction.MAX_BYTES_PER_CHAR * (server.length() + secondary.length());
        }

        @Override
        public void write(WireWriter out) {
            out.int8(CODE).text(server).varint(epoch).text(secondary);
        }
    }

    /**
     * The primary and the secondary change places, two epochs on. No cell is sent this: {@link Batch#proposing} spells it
     * in actions that every release can read.
     */
    record Switchover(String server, long epoch) implements Action {
        static final int CODE = 8;

        public Switchover {
            Names.check("server", server);
        }

        @Override
        public Effect effectOn(CellState state) {
            String secondary = state.record().secondary();
            return state.record().isPrimary(server, epoch) && secondary != null
                    ? new Attach(/* server= */ secondary, epoch + 1, /* secondary= */ server)
                            .effectOn(new Promote(secondary, epoch)
                                    .effectOn(state)
                                    .state())
                    : Effect.of(Verdict.REFUSED, state);
        }

        @Override
        public long lastEpoch() {
            return epoch;
        }

        @Override
        public void write(WireWriter out) {
            out.int8(CODE).text(server).varint(epoch);
        }
    }

    /** Ends the volume for good. Its record stays, so that a reused name can start above its epoch. */
    record Delete() implements Action {
        static final int CODE = 5;

        @Override
        public Effect effectOn(CellState state) {
            return Effect.of(Verdict.OK, state.asDeleted());
        }

        @Override
        public void write(WireWriter out) {
            out.int8(CODE);
        }
    }

    /** Makes the state {@linkplain CellState#isAnchored anchored}, for good. It needs level 7. */
    record Anchor() implements Action {
        static final int CODE = 10;

        @Override
        public Effect effectOn(CellState state) {
            return Effect.of(Verdict.OK, state.anchored());
        }

        /** A deleted cell still swaps its seats. */
        @Override
        public Effect applyTo(CellState state) {
            return effectOn(state);
        }

        @Override
        public void write(WireWriter out) {
            out.int8(CODE);
        }
    }

    /**
     * Names the voters of the following slots. It applies only to the generation just before its own.
     *
     * @param lives in an anchored cell, the encoded boots and fills of the seats that stay. They thereby reach the
     *     newcomers with any state of that generation. See journal/lives.md
     */
    record Reseat(Membership next, Bytes lives) implements Action {
        static final int CODE = 6;
        static final int CODE_WITH_LIVES = 11;

        public Reseat(Membership next) {
            this(next, Bytes.EMPTY);
        }

        @Override
        public Effect effectOn(CellState state) {
            return next.generation() == state.generation() + 1
                    ? Effect.of(Verdict.OK, state.with(next, lives))
                    : Effect.of(Verdict.REFUSED, state);
        }

        /**
         * Its answer, once its generation is decided: whether the cell has its seats now. It can take effect only once,
         * so it needs no receipt, and repair leaves a cell's state no larger than it was.
         */
        public @Nullable Result shownBy(CellState state) {
            Verdict verdict = state.membership().equals(next) ? Verdict.OK : Verdict.REFUSED;
            return state.generation() < next.generation()
                    ? null
                    : Effect.of(verdict, state).result();
        }

        /** A deleted cell is repaired like any other, until the catalog knows of its end. */
        @Override
        public Effect applyTo(CellState state) {
            return effectOn(state);
        }

        @Override
        public void write(WireWriter out) {
            if (lives.isEmpty()) {
                out.int8(CODE).value(next);
            } else {
                out.int8(CODE_WITH_LIVES).value(next).bytes(lives);
            }
        }
    }
}

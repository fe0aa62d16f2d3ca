package dev.tidepool.cell;

import dev.tidepool.topology.Names;
import dev.tidepool.wire.Bytes;
import dev.tidepool.wire.MalformedException;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;

/** Something that must hold for a {@link Transaction} to write. */
public sealed interface Condition extends Writable {
    boolean holdsIn(CellState state);

    static Condition read(WireReader in) {
        int code = in.int8();
        return switch (code) {
            case Holds.CODE -> new Holds(in.bytes(), in.bytes());
            case EpochIs.CODE -> new EpochIs(in.varint());
            case PrimaryIs.CODE -> new PrimaryIs(in.text());
            default -> throw new MalformedException("unknown condition " + code);
        };
    }

    /** The key holds the value, or is absent if the value is empty. */
    record Holds(Bytes key, Bytes value) implements Condition {
        static final int CODE = 1;

        @Override
        public boolean holdsIn(CellState state) {
            return state.keys().get(key).equals(value);
        }

        @Override
        public void write(WireWriter out) {
            out.int8(CODE).bytes(key).bytes(value);
        }
    }

    /** The epoch is the current one. */
    record EpochIs(long epoch) implements Condition {
        static final int CODE = 2;

        @Override
        public boolean holdsIn(CellState state) {
            return state.record().epoch() == epoch;
        }

        @Override
        public void write(WireWriter out) {
            out.int8(CODE).varint(epoch);
        }
    }

    /** The server is the primary. */
    record PrimaryIs(String server) implements Condition {
        static final int CODE = 3;

        public PrimaryIs {
            Names.check("server", server);
        }

        @Override
        public boolean holdsIn(CellState state) {
            return state.record().primary().equals(server);
        }

        @Override
        public void write(WireWriter out) {
            out.int8(CODE).text(server);
        }
    }
}

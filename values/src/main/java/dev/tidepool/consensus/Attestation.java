package dev.tidepool.consensus;

import dev.tidepool.wire.Bytes;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;

/**
 * One member's signed word on a cell, which a caller with a credential takes to the members that do not believe it.
 *
 * @param content the member's state, its highest known vote and its word; or in a {@link Proof}, only the last
 */
public record Attestation(Bytes content, Bytes signature) implements Writable {
    /** Starts whatever else nodes sign. */
    public static final long NO_CELL = 0;

    /** The content that attests a decided state, and no vote or word. */
    public static byte[] contentOf(Writable state) {
        return new WireWriter().value(state).bool(false).toArray();
    }

    public boolean isOfCell() {
        return content.size() >= Long.BYTES && content.reader().int64() != NO_CELL;
    }

    /** Names the cell to attest. */
    public record Request(long cell) implements Writable {
        public static Request read(WireReader in) {
            return new Request(in.int64());
        }

        @Override
        public void write(WireWriter out) {
            out.int64(cell);
        }
    }

    public static Attestation read(WireReader in) {
        return new Attestation(in.bytes(), in.bytes());
    }

    @Override
    public void write(WireWriter out) {
        out.bytes(content).bytes(signature);
    }
}

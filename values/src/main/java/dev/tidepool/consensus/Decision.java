package dev.tidepool.consensus;

import dev.tidepool.cell.Batch;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;

/** Tells members what a slot decided. Nothing waits for it: the votes say the same. */
public record Decision(long cell, long slot, Batch value, Proof proof) implements Writable {
    public Decision(long cell, long slot, Batch value) {
        this(cell, slot, value, Proof.NONE);
    }

    /** Reads to the end of the input. */
    public static Decision read(WireReader in) {
        return new Decision(in.int64(), in.varint(), Batch.read(in), Proof.readTrailing(in));
    }

    @Override
    public void write(WireWriter out) {
        out.int64(cell).varint(slot).value(value);
        proof.writeTrailing(out);
    }
}

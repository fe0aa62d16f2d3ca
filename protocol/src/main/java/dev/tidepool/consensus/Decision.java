package dev.tidepool.consensus;

import dev.tidepool.cell.Batch;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;

/** Tells members what a slot decided. Nothing waits for it: the votes say the same. */
public record Decision(long cell, long slot, Batch value) implements Writable {
    public static Decision read(WireReader in) {
        return new Decision(in.int64(), in.varint(), Batch.read(in));
    }

    @Override
    public void write(WireWriter out) {
        out.int64(cell).varint(slot).value(value);
    }
}

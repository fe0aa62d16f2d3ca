package dev.tidepool.creation;

import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.MethodCode;
import dev.tidepool.rpc.Nothing;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;

/** A creator's hint to a new cell's members that it will never get its name. They confirm that with the catalog. */
public record Abandonment(long cell) implements Writable {
    public static final Method<Abandonment, Nothing> METHOD =
            new Method<>(MethodCode.REPAIR_ABANDON, Abandonment::read, Nothing::read);

    private static Abandonment read(WireReader in) {
        return new Abandonment(in.int64());
    }

    @Override
    public void write(WireWriter out) {
        out.int64(cell);
    }
}

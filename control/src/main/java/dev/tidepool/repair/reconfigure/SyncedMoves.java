package dev.tidepool.repair.reconfigure;

import dev.tidepool.cell.Location;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.MethodCode;
import dev.tidepool.rpc.Nothing;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.List;

/** A driver's word to a draining node that a majority of the new members has synced each of these moves. It may be lost. */
public record SyncedMoves(List<Location> moves) implements Writable {
    public static final Method<SyncedMoves, Nothing> METHOD =
            new Method<>(MethodCode.REPAIR_SYNCED_MOVES, SyncedMoves::read, Nothing::read);

    private static SyncedMoves read(WireReader in) {
        return new SyncedMoves(in.list(Location::read));
    }

    @Override
    public void write(WireWriter out) {
        out.list(moves);
    }
}

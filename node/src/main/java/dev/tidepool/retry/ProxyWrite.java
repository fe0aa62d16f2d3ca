package dev.tidepool.retry;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Condition;
import dev.tidepool.cell.Receipts.Receipt;
import dev.tidepool.cell.Result;
import dev.tidepool.cell.Transaction;
import dev.tidepool.cell.Verdict;
import dev.tidepool.consensus.ServerLimits;
import dev.tidepool.driver.Request;
import dev.tidepool.env.Role;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.Nothing;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import org.jspecify.annotations.Nullable;

/**
 * A keyed write with no epoch, which a server with no copy asks a member to run. The server may be primary when a late try
 * arrives, so only a receipt can refuse it.
 *
 * @param keyText the member works out the id itself, so that no server leaves a receipt under another's key
 */
record ProxyWrite(long cell, String server, String keyText, long stamp, Action action) implements Writable {
    /** The reply says only that the member is done. The asker then looks for the receipt. */
    static final Method<ProxyWrite, Nothing> METHOD =
            new Method<>(124, "key.proxy", ProxyWrite::read, Nothing::read).openTo(Role.SERVER);

    static final int MAX_RECENT_REFUSALS = 16;

    /** A refusal is recent for twice as long, so that one with an old key counts too. */
    private static final long MAX_KEY_AGE_US = 60_000_000;

    private static final int MAX_READ_BYTES = 1024;

    /** Null if no member would run the request. */
    static @Nullable ProxyWrite of(Request request, long cell) {
        String server = request.server();
        Request.Key key = request.key();
        if (server == null || key == null || key.text() == null) {
            return null;
        }
        var write = new ProxyWrite(cell, server, key.text(), key.stamp(), request.action());
        return write.isAllowed() ? write : null;
    }

    Request.Key keyIn(String volume) {
        return new Request.Key(
                KeyIds.of("server", server, keyText, KeyIds.order(volume, action)), stamp, null, keyText);
    }

    /** Whether it can change nothing unless its server is primary. */
    boolean isAllowed() {
        return action instanceof Transaction transaction
                && !action.readOnly()
                && action.lastEpoch() == Action.ANY_EPOCH
                && action.encode().length <= ServerLimits.MAX_ACTION_BYTES
                && transaction.conditions().stream()
                        .anyMatch(each -> each instanceof Condition.PrimaryIs fence
                                && fence.server().equals(server));
    }

    /** Such receipts must neither push out those of the volume's own servers quickly, nor take much room. */
    boolean fitsIn(CellState state, long nowUs) {
        int recent = 0;
        int readBefore = 0;
        for (Receipt receipt : state.receipts().recent()) {
            if (receipt.result().verdict() != Verdict.OK) {
                recent += receipt.stamp() > nowUs - 2 * MAX_KEY_AGE_US ? 1 : 0;
                readBefore += readBytes(receipt.result());
            }
        }
        int read = readBytes(action.applyTo(state).result());
        return stamp > Math.max(state.receipts().horizon(), nowUs - MAX_KEY_AGE_US)
                && recent < MAX_RECENT_REFUSALS
                && (read == 0 || readBefore + read <= MAX_READ_BYTES);
    }

    private static int readBytes(Result result) {
        return result.values().size() + result.valueBytes();
    }

    private static ProxyWrite read(WireReader in) {
        return new ProxyWrite(in.int64(), in.text(), in.text(), in.varint(), Action.read(in));
    }

    @Override
    public void write(WireWriter out) {
        out.int64(cell).text(server).text(keyText).varint(stamp).value(action);
    }
}

package dev.tidepool.driver;

import dev.tidepool.retry.KeyedWrite;
import dev.tidepool.roster.Protocol;
import java.util.function.Consumer;
import java.util.function.IntSupplier;

/** Adds request keys to {@link OneCell}. */
final class KeyedCell {
    private KeyedCell() {}

    static OneCell start(long seed, ProtocolMode shortcuts) {
        return start(seed, shortcuts, () -> Protocol.LATEST);
    }

    static OneCell start(long seed, ProtocolMode shortcuts, IntSupplier level) {
        var cell = new OneCell(seed, shortcuts);
        cell.level = level;
        return cell;
    }

    static void submit(OneCell.Client client, Request request, Request.Key key, Consumer<Outcome> done) {
        var target = new KeyedWrite.Target(client::submit, client.route::state);
        new KeyedWrite(client.rpc, target, request.withKey(key), done).start();
    }
}

package dev.tidepool.driver;

import dev.tidepool.retry.KeyedWrite;
import dev.tidepool.roster.Protocol;
import java.util.function.Consumer;
import java.util.function.IntSupplier;

/** A {@link OneCell} whose clients propose, as rival leaders do, and take request keys. */
final class KeyedCell {
    private KeyedCell() {}

    static OneCell start(long seed) {
        return start(seed, () -> Protocol.LATEST);
    }

    static OneCell start(long seed, IntSupplier level) {
        var cell = new OneCell(seed, OneCell.Path.PROPOSER);
        cell.level = level;
        return cell;
    }

    static void submit(OneCell.Client client, Request request, Request.Key key, Consumer<Outcome> done) {
        if (!(client.driver instanceof Driver)) {
            client.submit(request.withKey(key), done);
            return;
        }
        var target = new KeyedWrite.Target(client::submit, client.route::state);
        new KeyedWrite(client.rpc, target, request.withKey(key), done).start();
    }
}

package dev.tidepool.driver;

import dev.tidepool.retry.DroppedReceipts;
import dev.tidepool.retry.KeyedWrite;
import java.util.function.Consumer;

/** Adds request keys to {@link OneCell}. */
final class KeyedCell {
    private KeyedCell() {}

    static OneCell start(long seed, ProtocolMode shortcuts) {
        return new OneCell(seed, shortcuts, (replicas, dispatcher) -> new DroppedReceipts(replicas).serve(dispatcher));
    }

    static void submit(OneCell.Client client, Request request, Request.Key key, Consumer<Outcome> done) {
        var target = new KeyedWrite.Target(client::submit, client.route::state);
        new KeyedWrite(client.rpc, target, request.withKey(key), done).start();
    }
}

package dev.tidepool.retry;

import dev.tidepool.rpc.Responder;
import dev.tidepool.store.Store;
import dev.tidepool.wire.Writable;

/** Replies that wait for the disk, of which a slow one must not gather too many. */
final class SyncedReplies {
    private static final int MAX_WAITING = 16_384;
    private static final int SLOW_DISK_HINT_MS = 200;

    private final Store store;
    private int waiting;

    SyncedReplies(Store store) {
        this.store = store;
    }

    <R extends Writable> void answer(Responder<R> responder, R reply) {
        if (waiting >= MAX_WAITING) {
            responder.busy(SLOW_DISK_HINT_MS);
            return;
        }
        waiting++;
        store.whenDurable(() -> {
            waiting--;
            responder.answer(reply);
        });
    }
}

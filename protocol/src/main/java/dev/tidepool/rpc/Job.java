package dev.tidepool.rpc;

import dev.tidepool.wire.Writable;
import java.util.function.BiConsumer;

/** A request that waits for its turn. */
record Job<Q, R extends Writable>(
        BiConsumer<Q, Responder<R>> handler,
        Q request,
        Responder<R> responder,
        long subject,
        int sizeBytes,
        long arrivedNs) {
    boolean wantsReply() {
        return responder.exchange() != Envelope.ONE_WAY;
    }

    /** The same for a request that is sent again. Taking another request for a copy only loses a message. */
    long fingerprint() {
        return responder.exchange() + sizeBytes;
    }

    void run() {
        handler.accept(request, responder);
    }
}

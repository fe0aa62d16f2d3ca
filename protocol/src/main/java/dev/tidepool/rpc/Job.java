package dev.tidepool.rpc;

import dev.tidepool.env.FaultHandler;
import dev.tidepool.wire.MalformedException;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.Writable;

/**
 * A request that waits for its turn. It is decoded only then, so one that is refused costs less, and a long queue gives
 * the collector fewer objects to copy.
 */
record Job<Q extends Writable, R extends Writable>(
        Service<Q, R> service, WireReader body, Responder<R> responder, long subject, int sizeBytes, long arrivedNs) {
    boolean wantsReply() {
        return responder.exchange() != Envelope.ONE_WAY;
    }

    /** The same for a request that is sent again. Taking another request for a copy only loses a message. */
    long fingerprint() {
        return responder.exchange() + sizeBytes;
    }

    void run(FaultHandler faults) {
        Q request;
        try {
            request = body.whole(service.method().request());
        } catch (MalformedException e) {
            responder.notUnderstood();
            return;
        } catch (RuntimeException | AssertionError fault) {
            faults.contain("a request to " + service.method().name() + " that cannot be read is refused", fault);
            responder.notUnderstood();
            return;
        }
        service.handler().accept(request, responder);
    }
}

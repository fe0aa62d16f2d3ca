package dev.tidepool.rpc;

import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.Writable;
import java.util.function.BiConsumer;

/** A method that a {@link Dispatcher} serves. */
record Service<Q extends Writable, R extends Writable>(
        Method<Q, R> method, BiConsumer<Q, Responder<R>> handler, Kind kind, RequestCount.Counters counters) {
    enum Kind {
        PLAIN,
        AT_ONCE,
        ABOUT_A_SUBJECT,
        FIRST_PHASE,
        SEQUEL,
        QUESTION,
        TRY,
        REFILL,
        GOSSIP
    }

    /** It leaves the reader where it was. */
    long subjectOf(WireReader body) {
        if (kind == Kind.PLAIN || body.remaining() < Long.BYTES) {
            return Admission.NO_SUBJECT;
        }
        int at = body.position();
        long subject = body.int64();
        body.rewindTo(at);
        return subject;
    }
}

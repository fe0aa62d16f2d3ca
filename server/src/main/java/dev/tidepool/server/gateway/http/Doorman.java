package dev.tidepool.server.gateway.http;

import dev.tidepool.server.gateway.access.Caller;
import io.netty.handler.codec.http.HttpHeaders;

/** Finds out whom a request speaks for. It runs on the server's thread, and must not block. */
public interface Doorman {
    /** Throws a {@link Problem} if it speaks for nobody. */
    Caller identify(HttpHeaders headers);

    /** The doorman for a connection without TLS. */
    default Doorman inTheClear() {
        return this;
    }
}

package dev.tidepool.rpc;

import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.Writable;
import java.util.function.Function;

/**
 * A kind of request. Codes never change: 1-19 consensus, 20-39 roster and health, 40-59 catalog, 60-79 repair,
 * 80-99 operations.
 */
public record Method<Q extends Writable, R extends Writable>(
        int code, String name, Function<WireReader, Q> request, Function<WireReader, R> reply) {
    private static final int FIRST_ROSTER_CODE = 20;
    private static final int LAST_CATALOG_CODE = 59;

    /** Whether a whole request, envelope and all, is about the roster, health or the catalog. */
    public static boolean isForControlPlane(byte[] request) {
        return request.length > 0 && request[0] >= FIRST_ROSTER_CODE && request[0] <= LAST_CATALOG_CODE;
    }
}

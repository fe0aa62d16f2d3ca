package dev.tidepool.rpc;

import dev.tidepool.env.Role;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.Writable;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A kind of request, with the readers of its messages. {@link MethodCode} lists them all.
 *
 * @param leastRole that a credential needs to ask this, or null if only the cluster key may
 */
public record Method<Q extends Writable, R extends Writable>(
        int code,
        String name,
        Function<WireReader, Q> request,
        Function<WireReader, R> reply,
        @Nullable Role leastRole) {
    private static final int FIRST_ROSTER_CODE = 20;
    private static final int LAST_CATALOG_CODE = 59;

    /** A method that no credential may ask. */
    public Method(MethodCode code, Function<WireReader, Q> request, Function<WireReader, R> reply) {
        this(code.code, code.label, request, reply, null);
    }

    /** For a test's own method. */
    public Method(int code, String name, Function<WireReader, Q> request, Function<WireReader, R> reply) {
        this(code, name, request, reply, null);
    }

    /** The same method for credentials too. Its handler must then expect a caller that breaks the protocol. */
    public Method<Q, R> openTo(@Nullable Role role) {
        return new Method<>(code, name, request, reply, role);
    }

    boolean isOpenTo(Role role) {
        return leastRole == Role.READER || leastRole == role;
    }

    /** Whether a whole request, envelope and all, is about the roster, health or the catalog. */
    public static boolean isForControlPlane(byte[] request) {
        return request.length > 0 && request[0] >= FIRST_ROSTER_CODE && request[0] <= LAST_CATALOG_CODE;
    }
}

package dev.tidepool.rpc;

import dev.tidepool.env.Claims;
import dev.tidepool.env.Role;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.Writable;
import java.util.EnumSet;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A kind of request, with the readers of its messages. {@link MethodCode} lists them all.
 *
 * @param roles of the credentials that may ask this. The cluster key may ask anything
 * @param takesPrefixes whether a credential that is bound to a prefix may too
 */
public record Method<Q extends Writable, R extends Writable>(
        int code,
        String name,
        Function<WireReader, Q> request,
        Function<WireReader, R> reply,
        Set<Role> roles,
        boolean takesPrefixes) {
    private static final int FIRST_ROSTER_CODE = 20;
    private static final int LAST_CATALOG_CODE = 59;

    /** A method that no credential may ask. */
    public Method(MethodCode code, Function<WireReader, Q> request, Function<WireReader, R> reply) {
        this(code.code, code.label, request, reply);
    }

    /** For a test's own method. */
    public Method(int code, String name, Function<WireReader, Q> request, Function<WireReader, R> reply) {
        this(code, name, request, reply, EnumSet.noneOf(Role.class), false);
    }

    /** The same method for credentials too. Its handler must then expect a caller that breaks the protocol. */
    public Method<Q, R> openTo(@Nullable Role role) {
        Set<Role> more = role == Role.READER ? EnumSet.allOf(Role.class) : EnumSet.copyOf(roles);
        if (role != null) {
            more.add(role);
        }
        return new Method<>(code, name, request, reply, more, takesPrefixes);
    }

    /** The same for credentials that have a prefix too. It must name no volume, or its handler must ask {@link Claims#reach}. */
    public Method<Q, R> withAnyPrefix() {
        return new Method<>(code, name, request, reply, roles, true);
    }

    boolean isOpenTo(Claims claims) {
        return roles.contains(claims.role()) && (takesPrefixes || !claims.isBound());
    }

    /** Whether a whole request, envelope and all, is about the roster, health or the catalog. */
    public static boolean isForControlPlane(byte[] request) {
        return request.length > 0 && request[0] >= FIRST_ROSTER_CODE && request[0] <= LAST_CATALOG_CODE;
    }
}

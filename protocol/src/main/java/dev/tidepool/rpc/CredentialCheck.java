package dev.tidepool.rpc;

import dev.tidepool.env.Claims;
import org.jspecify.annotations.Nullable;

/** What a {@link Dispatcher} needs to know of credentials, beyond their being authentic. */
public interface CredentialCheck {
    /** Why the credential is no longer good, or null if it is. It is asked for every request. */
    @Nullable
    Denial objectionTo(Claims claims);

    default void denied(Claims claims, Denial why) {}
}

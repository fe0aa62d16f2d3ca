package dev.tidepool.creation;

import java.util.OptionalLong;
import java.util.function.BooleanSupplier;

/**
 * What keeps a creation with no key from bringing back a volume that another try made, and that was deleted since.
 *
 * @param askedNs when the caller made the request, by this party's scheduler, if that is known
 * @param mayReuseName asked if the name had a volume. It must say no if the caller may have given up
 */
public record Requester(OptionalLong askedNs, BooleanSupplier mayReuseName) {
    /** One across a network. A try that a proxy delivers late looks just like a new request for a deleted name. */
    public static final Requester REMOTE = new Requester(OptionalLong.empty(), () -> false);

    public Requester(long askedNs, BooleanSupplier mayReuseName) {
        this(OptionalLong.of(askedNs), mayReuseName);
    }
}

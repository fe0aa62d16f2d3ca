package dev.tidepool.creation;

import java.util.function.BooleanSupplier;

/**
 * What keeps a creation with no key from bringing back a volume that another try made, and that was deleted since.
 *
 * @param askedNs when this party took the request, by its scheduler
 * @param mayReuseName asked if the name had a volume. It must say no if the caller may have given up
 */
public record Requester(long askedNs, BooleanSupplier mayReuseName) {}

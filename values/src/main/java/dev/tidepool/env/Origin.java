package dev.tidepool.env;

import org.jspecify.annotations.Nullable;

/** Who sent a request. */
public interface Origin {
    /** Those of its credential, or null if it has the cluster key. */
    @Nullable
    Claims claims();

    /** Null if it is a node. */
    @Nullable
    String clientHost();
}

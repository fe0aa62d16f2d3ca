package dev.tidepool.env;

import java.util.Locale;

/** What a credential is for. Each role may do all that the ones before it may, and the cluster key more than any. */
public enum Role {
    /** Reads any volume. */
    READER,
    /** Also changes the volumes of which it holds a copy. */
    SERVER;

    public String label() {
        return name().toLowerCase(Locale.ROOT);
    }
}

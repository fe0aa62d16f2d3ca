package dev.tidepool.env;

import java.util.Locale;

/** What a credential is for. Each role may ask all that a reader may, and the cluster key more than any. */
public enum Role {
    /** Reads any volume. */
    READER,
    /** Also changes the volumes of which it holds a copy. */
    SERVER,
    /** Also lists all volumes, copies the whole roster, and says when a backup was taken. */
    BACKUP;

    public String label() {
        return name().toLowerCase(Locale.ROOT);
    }
}

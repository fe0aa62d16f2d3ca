package dev.tidepool.env;

import java.util.Locale;

/** What a credential is for. Each role may ask all that a reader may, and the cluster key more than any. */
public enum Role {
    /** Reads any volume, or those under its prefix. */
    READER,
    /** Also changes the volumes of which it holds a copy. */
    SERVER,
    /** Also lists all volumes, copies the whole roster, and says when a backup was taken. */
    BACKUP,
    /** Also creates, lists and deletes the volumes that it may read. */
    PROVISIONER;

    /** The name under which its credentials are revoked. A provisioner shares that with its tokens. No name has a tab. */
    public String holder(String name) {
        return this == PROVISIONER ? label() + "\t" + name : name;
    }

    public boolean takesPrefix() {
        return this == READER || this == PROVISIONER;
    }

    public String label() {
        return name().toLowerCase(Locale.ROOT);
    }
}

package dev.tidepool.store;

import java.util.OptionalLong;

/** Tells a tool whose data a folder holds, without opening it. */
public final class FolderOwner {
    private FolderOwner() {}

    /** From the bytes of {@link LogStore#IDENTITY_FILE}. Empty if they are damaged. */
    public static OptionalLong clusterOf(byte[] identityFile) {
        Identity identity = Identity.decode(identityFile);
        return identity == null ? OptionalLong.empty() : OptionalLong.of(identity.cluster());
    }

    /** The id of its log, likewise. */
    public static OptionalLong logOf(byte[] identityFile) {
        Identity identity = Identity.decode(identityFile);
        return identity == null ? OptionalLong.empty() : OptionalLong.of(identity.logId());
    }
}

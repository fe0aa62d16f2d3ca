package dev.tidepool.retry;

import dev.tidepool.cell.Action;
import dev.tidepool.wire.Writable;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;

/** A key's id covers the caller and all of the request, so a key that is used again for something else is another key. */
public final class KeyIds {
    private KeyIds() {}

    public static long of(String role, String caller, String key, Writable order) {
        Writable identity = out -> out.text(role).text(caller).text(key).value(order);
        try {
            byte[] hash = MessageDigest.getInstance("SHA-256").digest(identity.encode());
            return ByteBuffer.wrap(hash).getLong() | 1;
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every JDK has SHA-256", e);
        }
    }

    public static Writable order(String volume, Action action) {
        return out -> out.text(volume).value(action);
    }
}

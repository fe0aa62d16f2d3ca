package dev.tidepool.transport;

import dev.tidepool.env.Claims;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.HashMap;
import java.util.Map;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.Mac;
import javax.crypto.spec.GCMParameterSpec;
import org.jspecify.annotations.Nullable;

/** Derives session keys, and seals and opens packets with AES-GCM. One thread at a time. */
final class Sealer {
    /** About the sessions that a load generator's loop has in flight. Any other process has a session or two. */
    private static final int OWN_CIPHERS = 256;

    private final long clusterId;
    private final Cipher forCallers = newCipher();

    /** By key, since changing a cipher's key costs more than a packet does, and seven replies come under one. */
    private final @Nullable Cipher[] forOwnSessions = new Cipher[OWN_CIPHERS];

    private final Map<Integer, Mac> derivers = new HashMap<>();
    private final Mac ofCredential = Hmac.keyed(new byte[1]);
    private int activeKeyId;
    private int ringsSeen;

    Sealer(long clusterId, KeyRing ring) {
        this(clusterId);
        use(ring);
    }

    /** With no ring, it has keys only for credentials. */
    Sealer(long clusterId) {
        this.clusterId = clusterId;
    }

    private static Cipher newCipher() {
        try {
            return Cipher.getInstance("AES/GCM/NoPadding");
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    void use(KeyRing ring) {
        derivers.clear();
        ring.keys().forEach((id, key) -> derivers.put(id, Hmac.keyed(key.toArray())));
        activeKeyId = ring.activeId();
        ringsSeen++;
    }

    int activeKeyId() {
        return activeKeyId;
    }

    /** Changes with the ring, so that a cached session key cannot outlive the key that it came from. */
    int origin(int keyId) {
        return (ringsSeen << Byte.SIZE) | keyId;
    }

    /** Returns the cached key if it is still right, else derives one; null if the ring has no such key. */
    @Nullable
    SessionKey keyOf(long session, int keyId, @Nullable SessionKey cached) {
        return keyOf(session, keyId, null, cached);
    }

    /** The same for a caller that may have a credential. The cached key must be of the same claims. */
    @Nullable
    SessionKey keyOf(long session, int keyId, @Nullable Claims claims, @Nullable SessionKey cached) {
        if (cached != null && cached.origin() == origin(keyId)) {
            return cached;
        }
        Mac mac = derivers.get(keyId);
        if (mac == null) {
            return null;
        }
        return derive(
                claims == null ? mac : Hmac.rekeyed(ofCredential, mac.doFinal(Credential.context(clusterId, claims))),
                session,
                keyId);
    }

    SessionKey keyOf(long session, Credential own) {
        return derive(Hmac.rekeyed(ofCredential, own.secret().toArray()), session, own.keyId());
    }

    private SessionKey derive(Mac mac, long session, int keyId) {
        byte[] context = ByteBuffer.allocate(2 * Long.BYTES)
                .putLong(clusterId)
                .putLong(session)
                .array();
        var derived = ByteBuffer.wrap(mac.doFinal(context));
        return new SessionKey(derived.getLong(), derived.getLong(), origin(keyId));
    }

    /** Seals the payload in behind the header that {@code packet} starts with, and returns the packet's length. */
    int seal(SessionKey key, byte[] payload, int payloadBytes, byte[] packet) {
        try {
            Cipher cipher = begin(Cipher.ENCRYPT_MODE, key, packet);
            int at = Header.bytesIn(packet);
            return at + cipher.doFinal(payload, 0, payloadBytes, packet, at);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    /** Fills in the payload and returns its length, or -1 if the seal is broken. */
    int open(SessionKey key, byte[] packet, int packetBytes, byte[] payload) {
        try {
            Cipher cipher = begin(Cipher.DECRYPT_MODE, key, packet);
            int at = Header.bytesIn(packet);
            return cipher.doFinal(packet, at, packetBytes - at, payload, 0);
        } catch (AEADBadTagException e) {
            return -1;
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    private Cipher begin(int mode, SessionKey key, byte[] packet) throws GeneralSecurityException {
        boolean ownSession = Header.isReply(packet) == (mode == Cipher.DECRYPT_MODE);
        Cipher cipher = ownSession ? ownCipher(key) : forCallers;
        var nonce = new GCMParameterSpec(Header.TAG_BYTES * Byte.SIZE, packet, Header.NONCE_AT, Header.NONCE_BYTES);
        cipher.init(mode, key, nonce);
        // The nonce and the claims need no place here: with others the tag is wrong anyway.
        cipher.updateAAD(packet, 0, Header.NONCE_AT);
        return cipher;
    }

    private Cipher ownCipher(SessionKey key) {
        int slot = Long.hashCode(key.low()) & (OWN_CIPHERS - 1);
        Cipher cipher = forOwnSessions[slot];
        if (cipher == null) {
            cipher = newCipher();
            forOwnSessions[slot] = cipher;
        }
        return cipher;
    }
}

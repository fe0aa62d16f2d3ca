package dev.tidepool.transport;

import dev.tidepool.env.Claims;
import dev.tidepool.topology.Names;
import dev.tidepool.transport.system.AesGcm;
import dev.tidepool.transport.system.HmacSha256;
import dev.tidepool.transport.system.NativeBuffer;
import dev.tidepool.wire.Bytes;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Derives session keys, and seals and opens packets with AES-GCM. One thread at a time. */
final class Sealer {
    /** Stand in the context of a credential until a caller's take their place. */
    private static final Claims SOME_CLAIMS = new Claims(0, 1);

    // Places in the scratch memory. The first two hold what a session's key and a credential's secret are derived from.
    private static final int SESSION_CONTEXT = 0;
    private static final int SESSION_CONTEXT_BYTES = 2 * Long.BYTES;
    private static final int CREDENTIAL_CONTEXT = SESSION_CONTEXT + SESSION_CONTEXT_BYTES;
    private static final int CREDENTIAL_CONTEXT_BYTES = Credential.context(0, SOME_CLAIMS).length;
    private static final int SECRET = CREDENTIAL_CONTEXT + CREDENTIAL_CONTEXT_BYTES;
    private static final int CLAIMS = SECRET - Claims.BYTES;
    /** The context of a credential that has a prefix. */
    private static final int BOUND_CONTEXT = SECRET + HmacSha256.BYTES;

    /** Half of the cluster's id, which is no secret. */
    final int clusterTag;

    private final NativeBuffer scratch =
            new NativeBuffer(BOUND_CONTEXT + CREDENTIAL_CONTEXT_BYTES + 1 + Names.MAX_BYTES);
    private final AesGcm cipher = new AesGcm();
    private final @Nullable HmacSha256[] ofClusterKeys = new HmacSha256[KeyRing.MAX_ID + 1];
    private final @Nullable HmacSha256[] ofRetiredKeys = new HmacSha256[KeyRing.MAX_ID + 1];
    private final HmacSha256 ofCredential = new HmacSha256();
    private int activeKeyId;
    private int ringsSeen;

    /** Until it has a ring, it has keys only for credentials. */
    Sealer(long clusterId) {
        clusterTag = (int) clusterId;
        scratch.bytes
                .putLong(SESSION_CONTEXT, clusterId)
                .put(CREDENTIAL_CONTEXT, Credential.context(clusterId, SOME_CLAIMS));
    }

    void use(KeyRing ring) {
        Arrays.fill(ofClusterKeys, null);
        ring.keys().forEach((id, key) -> ofClusterKeys[id] = keyed(new HmacSha256(), key));
        Arrays.fill(ofRetiredKeys, null);
        ring.retired().forEach((id, key) -> ofRetiredKeys[id] = keyed(new HmacSha256(), key));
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
        return keyUnder(ofClusterKeys[keyId], session, keyId, claims);
    }

    /** All zeros unless the request names a retired key. */
    byte[] proofOfRetirement(Header request) {
        SessionKey key = keyUnder(ofRetiredKeys[request.keyId()], request.session(), request.keyId(), request.claims());
        return key == null ? new byte[Header.TAG_BYTES] : key.proofOfRetirement();
    }

    private @Nullable SessionKey keyUnder(@Nullable HmacSha256 mac, long session, int keyId, @Nullable Claims claims) {
        if (mac == null) {
            return null;
        }
        if (claims == null) {
            return derive(mac, session, keyId);
        }
        if (claims.isBound()) {
            byte[] context = Credential.context(scratch.bytes.getLong(SESSION_CONTEXT), claims);
            scratch.bytes.put(BOUND_CONTEXT, context);
            mac.sign(scratch, BOUND_CONTEXT, context.length, SECRET);
        } else {
            scratch.bytes.putLong(CLAIMS, claims.holder()).putLong(CLAIMS + Long.BYTES, claims.terms());
            mac.sign(scratch, CREDENTIAL_CONTEXT, CREDENTIAL_CONTEXT_BYTES, SECRET);
        }
        ofCredential.setKey(scratch, SECRET);
        return derive(ofCredential, session, keyId);
    }

    SessionKey keyOf(long session, Credential own) {
        return derive(keyed(ofCredential, own.secret()), session, own.keyId());
    }

    private HmacSha256 keyed(HmacSha256 mac, Bytes key) {
        scratch.bytes.put(SECRET, key.toArray());
        mac.setKey(scratch, SECRET);
        return mac;
    }

    private SessionKey derive(HmacSha256 mac, long session, int keyId) {
        scratch.bytes.putLong(SESSION_CONTEXT + Long.BYTES, session);
        mac.sign(scratch, SESSION_CONTEXT, SESSION_CONTEXT_BYTES, SECRET);
        return new SessionKey(scratch.bytes.getLong(SECRET), scratch.bytes.getLong(SECRET + Long.BYTES), origin(keyId));
    }

    /** Seals the payload of the packet that starts at {@code at} where it lies, and puts the tag behind it. */
    void seal(SessionKey key, NativeBuffer data, int at, int payloadAt, int payloadBytes) {
        begin(key, data, at);
        cipher.seal(data, payloadAt, payloadBytes);
    }

    /** Opens a payload where it lies. Returns false if the seal is broken. */
    boolean open(SessionKey key, NativeBuffer data, int at, int payloadAt, int payloadBytes) {
        begin(key, data, at);
        return cipher.open(data, payloadAt, payloadBytes);
    }

    /** The tag need not cover the nonce and the claims: with others it is wrong anyway. */
    private void begin(SessionKey key, NativeBuffer data, int at) {
        cipher.begin(key.high(), key.low(), data, at, at + Header.NONCE_AT);
    }
}

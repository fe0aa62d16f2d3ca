package dev.tidepool.transport;

import dev.tidepool.env.Signer;
import dev.tidepool.transport.system.HmacSha256;
import dev.tidepool.transport.system.NativeBuffer;
import dev.tidepool.wire.Bytes;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.function.Supplier;

/** Signs with a key ring's active key, and checks with any of its keys. A signature starts with the key's id. */
public final class RingSigner implements Signer {
    private static final byte[] PURPOSE = "tidepool attestation".getBytes(StandardCharsets.US_ASCII);
    private static final int SHORT_BYTES = 1_024;

    private final Supplier<KeyRing> keys;

    private final HmacSha256 mac = new HmacSha256();
    private final NativeBuffer scratch = new NativeBuffer(SHORT_BYTES);

    /** The cluster key that {@link #mac} was last set up for. */
    private Bytes macsKey = Bytes.EMPTY;

    public RingSigner(Supplier<KeyRing> keys) {
        this.keys = keys;
    }

    @Override
    public Bytes sign(byte[] message) {
        KeyRing ring = keys.get();
        return Bytes.wrap(signature(ring.activeId(), ring.activeKey(), message));
    }

    @Override
    public boolean verifies(byte[] message, Bytes signature) {
        byte[] shown = signature.toArray();
        Bytes key = shown.length == 0 ? null : keys.get().keys().get(shown[0] & 0xFF);
        return key != null && MessageDigest.isEqual(signature(shown[0], key, message), shown);
    }

    private byte[] signature(int keyId, Bytes key, byte[] message) {
        byte[] tag = message.length <= SHORT_BYTES ? tagOfShort(key, message) : Hmac.of(secretOf(key), message);
        return ByteBuffer.allocate(1 + tag.length).put((byte) keyId).put(tag).array();
    }

    /** Each write under a credential needs dozens, and a node's JVM does not use the processor's instructions for them. */
    private synchronized byte[] tagOfShort(Bytes key, byte[] message) {
        if (!macsKey.equals(key)) {
            scratch.copyFrom(secretOf(key), 0, HmacSha256.BYTES);
            mac.setKey(scratch, 0);
            macsKey = key;
        }
        scratch.copyFrom(message, 0, message.length);
        mac.sign(scratch, 0, message.length, 0);
        byte[] tag = new byte[HmacSha256.BYTES];
        scratch.copyTo(tag, 0, tag.length);
        return tag;
    }

    private static byte[] secretOf(Bytes key) {
        return Hmac.of(key.toArray(), PURPOSE);
    }
}

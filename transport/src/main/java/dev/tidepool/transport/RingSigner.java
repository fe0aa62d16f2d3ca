package dev.tidepool.transport;

import dev.tidepool.env.Signer;
import dev.tidepool.wire.Bytes;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.function.Supplier;
import javax.crypto.Mac;
import org.jspecify.annotations.Nullable;

/** Signs with a key ring's active key, and checks with any of its keys. A signature starts with the key's id. */
public final class RingSigner implements Signer {
    private static final byte[] PURPOSE = "tidepool attestation".getBytes(StandardCharsets.US_ASCII);

    private final Supplier<KeyRing> keys;

    /** Each write under a credential needs several signatures, and setting a key up costs more than one. */
    private @Nullable Keyed last;

    private record Keyed(Bytes key, Mac mac) {}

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

    private synchronized byte[] signature(int keyId, Bytes key, byte[] message) {
        if (last == null || !last.key.equals(key)) {
            last = new Keyed(key, Hmac.under(Hmac.of(key.toArray(), PURPOSE)));
        }
        byte[] mac = last.mac.doFinal(message);
        return ByteBuffer.allocate(1 + mac.length).put((byte) keyId).put(mac).array();
    }
}

package dev.tidepool.transport;

import dev.tidepool.wire.Bytes;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/** Packets as the manual describes them and 0.4.0 makes them, by the JDK's cipher and none of the product's code. */
final class ReferencePackets {
    private ReferencePackets() {}

    static byte[] sessionKey(Bytes secret, long clusterId, long session) {
        byte[] context =
                ByteBuffer.allocate(16).putLong(clusterId).putLong(session).array();
        return Arrays.copyOf(Hmac.of(secret.toArray(), context), 16);
    }

    static byte[] seal(Header header, long counter, byte[] payload, byte[] key) {
        var packet = ByteBuffer.allocate(2_000)
                .put((byte) 1)
                .put((byte) ((header.reply() ? 1 : 0)
                        | (header.fragment() ? 2 : 0)
                        | (header.claims() == null ? 0 : header.claims().isBound() ? 20 : 4)))
                .put((byte) header.keyId())
                .putLong(header.session())
                .putInt(header.sender())
                .putInt(header.destination())
                .putInt(0)
                .putLong(counter);
        if (header.claims() != null) {
            packet.putLong(header.claims().holder()).putLong(header.claims().terms());
            byte[] prefix = header.claims().prefix().getBytes(StandardCharsets.UTF_8);
            if (prefix.length > 0) {
                packet.put((byte) prefix.length).put(prefix);
            }
        }
        try {
            packet.put(cipher(Cipher.ENCRYPT_MODE, packet.array(), key).doFinal(payload));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
        return Arrays.copyOf(packet.array(), packet.position());
    }

    static byte[] open(byte[] packet, byte[] key) throws GeneralSecurityException {
        int at = (packet[1] & 4) == 0 ? 31 : 47;
        return cipher(Cipher.DECRYPT_MODE, packet, key).doFinal(packet, at, packet.length - at);
    }

    private static Cipher cipher(int mode, byte[] packet, byte[] key) throws GeneralSecurityException {
        Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
        cipher.init(mode, new SecretKeySpec(key, "AES"), new GCMParameterSpec(128, packet, 19, 12));
        cipher.updateAAD(packet, 0, 19);
        return cipher;
    }
}

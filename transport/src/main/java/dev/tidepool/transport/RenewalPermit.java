package dev.tidepool.transport;

import dev.tidepool.env.Claims;
import dev.tidepool.wire.Bytes;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.nio.ByteBuffer;
import java.util.Base64;

/**
 * The issuer's word that one credential may be renewed, each time for this long. It takes the cluster key to make one.
 * From the first renewal on, the signature is followed by the date past which there is no other, and covers it.
 * A holder of 0.8.0 carries that along unread.
 */
public record RenewalPermit(long lifeSeconds, Bytes signature) implements Writable {
    /** That of a credential which ends. */
    public static final RenewalPermit NONE = new RenewalPermit(0, Bytes.EMPTY);

    /** Of a permit that names no date. */
    static final long OPEN = 0;

    private static final int MAC_BYTES = 32;

    static RenewalPermit sign(Bytes clusterKey, long clusterId, Claims claims, long lifeSeconds, long endSeconds) {
        byte[] context = Credential.context(clusterId, claims);
        byte[] end = endSeconds == OPEN
                ? new byte[0]
                : ByteBuffer.allocate(Long.BYTES).putLong(endSeconds).array();
        byte[] message = ByteBuffer.allocate(context.length + Long.BYTES + end.length)
                .put(context)
                .putLong(lifeSeconds)
                .put(end)
                .array();
        ByteBuffer signed = ByteBuffer.allocate(MAC_BYTES + end.length)
                .put(Hmac.of(clusterKey.toArray(), message))
                .put(end);
        return new RenewalPermit(lifeSeconds, Bytes.wrap(signed.array()));
    }

    /** A credential that expires then or later is not renewed. */
    long endSeconds() {
        return signature.size() == MAC_BYTES + Long.BYTES
                ? ByteBuffer.wrap(signature.toArray()).getLong(MAC_BYTES)
                : OPEN;
    }

    static RenewalPermit read(WireReader in) {
        return new RenewalPermit(in.varint(), in.bytes());
    }

    static RenewalPermit parse(String text) {
        String[] words = text.split(" ", -1);
        if (words.length != 2 || !words[0].matches("[0-9]{1,10}")) {
            throw new IllegalArgumentException("'renewal' is not a number of seconds and a signature");
        }
        return new RenewalPermit(
                Long.parseLong(words[0]), Bytes.wrap(Base64.getDecoder().decode(words[1])));
    }

    String text() {
        return lifeSeconds + " " + Base64.getEncoder().encodeToString(signature.toArray());
    }

    @Override
    public void write(WireWriter out) {
        out.varint(lifeSeconds).bytes(signature);
    }
}

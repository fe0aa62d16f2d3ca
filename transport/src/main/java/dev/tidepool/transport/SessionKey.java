package dev.tidepool.transport;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * The AES-128 key of one session.
 *
 * @param origin which key of which ring it was derived from; see {@link Sealer#origin}
 */
record SessionKey(long high, long low, int origin) {
    private static final byte[] RETIRED = "tidepool retired key".getBytes(StandardCharsets.US_ASCII);

    /** What a node puts in place of a rejection's tag. It cannot be a seal, as all rejections have the same nonce. */
    byte[] proofOfRetirement() {
        byte[] key =
                ByteBuffer.allocate(2 * Long.BYTES).putLong(high).putLong(low).array();
        return Arrays.copyOf(Hmac.of(key, RETIRED), Header.TAG_BYTES);
    }

    @Override
    public String toString() {
        return "a session key";
    }
}

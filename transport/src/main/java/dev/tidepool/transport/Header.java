package dev.tidepool.transport;

import dev.tidepool.env.Claims;
import dev.tidepool.topology.Names;
import dev.tidepool.transport.system.AesGcm;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The clear but authenticated start of a packet. The sealed payload and its tag follow.
 *
 * <pre>
 * 0        1      2       3        11      15           19     31                          47
 * version  flags  key id  session  sender  destination  nonce  claims, in some requests    their prefix, if any
 * </pre>
 *
 * @param fragment whether the payload is a piece of one message, and not whole messages that each follow their length
 * @param session that of the requester, in both directions
 * @param sender a node's id, or 0 for a client; likewise {@code destination}
 * @param claims of the requester's credential. A reply keeps them, so that it never shares a packet with one to
 *     another credential, but does not send them
 */
record Header(
        boolean reply,
        boolean fragment,
        int keyId,
        long session,
        int sender,
        int destination,
        @Nullable Claims claims) {
    static final int NONCE_AT = 19;
    static final int BYTES = NONCE_AT + AesGcm.NONCE_BYTES;
    static final int TAG_BYTES = AesGcm.TAG_BYTES;

    /** With the headers of IPv6 and UDP it fits the least MTU, of 1,280. */
    static final int MAX_PACKET_BYTES = 1_232;

    /** A prefix takes its room from this. */
    static final int MAX_PAYLOAD_BYTES = MAX_PACKET_BYTES - BYTES - Claims.BYTES - TAG_BYTES;

    private static final byte VERSION = 1;
    private static final int REPLY = 1;
    private static final int FRAGMENT = 2;

    private static final int CLAIMS = 4;

    /** With {@link #REPLY}, in a packet that is not sealed: the request could not be authenticated. */
    private static final int REJECTION = 8;

    /** With {@link #CLAIMS}: a prefix follows them. A node of 0.8.0, which could not enforce it, drops such a packet. */
    private static final int PREFIX = 16;

    static boolean isRejection(ByteBuffer data, int at) {
        return data.get(at + 1) == (REPLY | REJECTION);
    }

    static Rejection causeOfRejection(ByteBuffer data, int at, int ownClusterTag) {
        return Rejection.told(data.getInt(at + NONCE_AT), counter(data, at) == ownClusterTag);
    }

    static byte[] proofInRejection(ByteBuffer data, int at) {
        var proof = new byte[TAG_BYTES];
        data.get(at + BYTES, proof);
        return proof;
    }

    /** Returns null unless these bytes can be a packet of this version. */
    static @Nullable Header read(ByteBuffer data, int at, int length) {
        if (length < BYTES + TAG_BYTES || length > MAX_PACKET_BYTES) {
            return null;
        }
        int start = data.getInt(at);
        int flags = (start >>> 16) & 0xFF;
        int sender = data.getInt(at + 11);
        // Only a client's request has claims, so a credential cannot pose as a node.
        long terms = (flags & ~(FRAGMENT | PREFIX)) == CLAIMS
                        && sender == Party.CLIENT
                        && length >= BYTES + Claims.BYTES + TAG_BYTES
                ? data.getLong(at + BYTES + Long.BYTES)
                : Claims.NO_TERMS;
        boolean known = (flags & ~(REPLY | FRAGMENT)) == 0 || terms != Claims.NO_TERMS || flags == (REPLY | REJECTION);
        String prefix = known && (flags & PREFIX) != 0
                ? readPrefix(data, at + BYTES + Claims.BYTES, at + length - TAG_BYTES)
                : "";
        if (start >>> 24 != VERSION || !known || prefix == null) {
            return null;
        }
        return new Header(
                (flags & REPLY) != 0,
                (flags & FRAGMENT) != 0,
                (start >>> 8) & 0xFF,
                session(data, at),
                sender,
                data.getInt(at + 15),
                terms == Claims.NO_TERMS ? null : new Claims(data.getLong(at + BYTES), terms, prefix));
    }

    /** Null unless it is text that would be written the same way again. */
    private static @Nullable String readPrefix(ByteBuffer data, int at, int end) {
        int length = Byte.toUnsignedInt(data.get(at));
        if (length == 0 || length > Names.MAX_BYTES || at + 1 + length > end) {
            return null;
        }
        var bytes = new byte[length];
        data.get(at + 1, bytes);
        var prefix = new String(bytes, StandardCharsets.UTF_8);
        return Arrays.equals(bytes, prefix.getBytes(StandardCharsets.UTF_8)) ? prefix : null;
    }

    /** Its length and its text, or nothing if there is none. */
    static byte[] encodedPrefix(Claims claims) {
        byte[] text = claims.prefix().getBytes(StandardCharsets.UTF_8);
        return text.length == 0
                ? text
                : ByteBuffer.allocate(1 + text.length)
                        .put((byte) text.length)
                        .put(text)
                        .array();
    }

    static long session(ByteBuffer data, int at) {
        return data.getLong(at + 3);
    }

    /** The part of a packet's nonce that its sender counts up. */
    static long counter(ByteBuffer data, int at) {
        return data.getLong(at + BYTES - Long.BYTES);
    }

    /** How many bytes of a packet come before its payload. */
    int bytes() {
        return reply || claims == null ? BYTES : BYTES + Claims.BYTES + prefixBytes();
    }

    int prefixBytes() {
        return reply || claims == null || !claims.isBound() ? 0 : encodedPrefix(claims).length;
    }

    /** Returns where the payload starts. */
    int write(ByteBuffer data, int at, int noncePrefix, long counter) {
        Claims sent = reply ? null : claims;
        int flags = (reply ? REPLY : 0)
                | (fragment ? FRAGMENT : 0)
                | (sent == null ? 0 : sent.isBound() ? CLAIMS | PREFIX : CLAIMS);
        data.putInt(at, (VERSION << 24) | (flags << 16) | (keyId << 8))
                .putLong(at + 3, session)
                .putLong(at + 11, ((long) sender << 32) | Integer.toUnsignedLong(destination))
                .putInt(at + NONCE_AT, noncePrefix)
                .putLong(at + BYTES - Long.BYTES, counter);
        if (sent != null) {
            data.putLong(at + BYTES, sent.holder()).putLong(at + BYTES + Long.BYTES, sent.terms());
            if (sent.isBound()) {
                data.put(at + BYTES + Claims.BYTES, encodedPrefix(sent));
            }
        }
        return at + bytes();
    }

    /**
     * Writes the whole packet that rejects this request, and returns its length. It is no longer than any request, so
     * it amplifies nothing.
     */
    int writeRejection(ByteBuffer data, int at, Rejection cause, int clusterTag, byte[] proof) {
        data.put(ofReply().write(data, at, cause.code, clusterTag), proof).put(at + 1, (byte) (REPLY | REJECTION));
        return BYTES + TAG_BYTES;
    }

    Header asFragment() {
        return new Header(reply, true, keyId, session, sender, destination, claims);
    }

    boolean isBetweenNodes() {
        return sender != Party.CLIENT && destination != Party.CLIENT;
    }

    /** For a packet that goes the other way in the same session. */
    Header reversed() {
        return new Header(
                !reply, fragment, keyId, session, /* sender= */ destination, /* destination= */ sender, claims);
    }

    Header ofReply() {
        return new Header(true, false, keyId, session, /* sender= */ destination, /* destination= */ sender, claims);
    }
}

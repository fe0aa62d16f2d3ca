package dev.tidepool.transport;

import dev.tidepool.env.Claims;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The clear but authenticated start of a packet. The sealed payload and its tag follow.
 *
 * <pre>
 * 0        1      2       3        11      15           19     31                          47
 * version  flags  key id  session  sender  destination  nonce  claims, in some requests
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
    static final int NONCE_BYTES = 12;
    static final int BYTES = NONCE_AT + NONCE_BYTES;
    static final int TAG_BYTES = 16;

    /** The most that is read, and that 0.3.0 sends: a 1,500-byte MTU less the headers of IPv6 and UDP. */
    static final int MAX_PACKET_BYTES = 1_452;

    static final int MAX_PAYLOAD_BYTES = MAX_PACKET_BYTES - BYTES - TAG_BYTES;

    /** With it, a packet and the headers of IPv6 and UDP fit the least MTU, of 1,280. */
    static final int MAX_SENT_PAYLOAD_BYTES = 1_232 - BYTES - Claims.BYTES - TAG_BYTES;

    private static final byte VERSION = 1;
    private static final int REPLY = 1;
    private static final int FRAGMENT = 2;

    private static final int CLAIMS = 4;

    /** With {@link #REPLY}, in a packet that is not sealed: the request could not be authenticated. */
    private static final int REJECTION = 8;

    Header(boolean reply, boolean fragment, int keyId, long session, int sender, int destination) {
        this(reply, fragment, keyId, session, sender, destination, null);
    }

    /** Where the payload starts in a packet whose header is written or checked. */
    static int bytesIn(byte[] packet) {
        return (packet[1] & CLAIMS) == 0 ? BYTES : BYTES + Claims.BYTES;
    }

    static boolean isReply(byte[] packet) {
        return (packet[1] & REPLY) != 0;
    }

    static boolean isRejection(ByteBuffer packet) {
        return packet.get(1) == (REPLY | REJECTION);
    }

    /** Returns null unless the bytes up to the limit can be a packet of this version. */
    static @Nullable Header read(ByteBuffer packet) {
        if (packet.limit() < BYTES + TAG_BYTES || packet.limit() > MAX_PACKET_BYTES || packet.get(0) != VERSION) {
            return null;
        }
        int flags = packet.get(1);
        // Only a client's request has claims, so a credential cannot pose as a node.
        boolean claimed = (flags & ~FRAGMENT) == CLAIMS
                && packet.getInt(11) == Party.CLIENT
                && packet.limit() >= BYTES + Claims.BYTES + TAG_BYTES
                && packet.getLong(BYTES + Long.BYTES) != Claims.NO_TERMS;
        if ((flags & ~(REPLY | FRAGMENT)) != 0 && !claimed && !isRejection(packet)) {
            return null;
        }
        return new Header(
                (flags & REPLY) != 0,
                (flags & FRAGMENT) != 0,
                packet.get(2) & 0xFF,
                packet.getLong(3),
                packet.getInt(11),
                packet.getInt(15),
                claimed ? new Claims(packet.getLong(BYTES), packet.getLong(BYTES + Long.BYTES)) : null);
    }

    /** The part of a packet's nonce that its sender counts up. */
    static long counter(ByteBuffer packet) {
        return packet.getLong(BYTES - Long.BYTES);
    }

    void write(ByteBuffer packet, int noncePrefix, long counter) {
        Claims sent = reply ? null : claims;
        packet.put(VERSION)
                .put((byte) ((reply ? REPLY : 0) | (fragment ? FRAGMENT : 0) | (sent == null ? 0 : CLAIMS)))
                .put((byte) keyId)
                .putLong(session)
                .putInt(sender)
                .putInt(destination)
                .putInt(noncePrefix)
                .putLong(counter);
        if (sent != null) {
            packet.putLong(sent.holder()).putLong(sent.terms());
        }
    }

    /** Writes the whole packet that rejects this request. It is no longer than any request, so it amplifies nothing. */
    void writeRejection(ByteBuffer packet) {
        ofReply().write(packet, 0, 0);
        packet.put(new byte[TAG_BYTES]).put(1, (byte) (REPLY | REJECTION));
    }

    Header asFragment() {
        return new Header(reply, true, keyId, session, sender, destination, claims);
    }

    Header ofReply() {
        return new Header(true, false, keyId, session, /* sender= */ destination, /* destination= */ sender, claims);
    }
}

package dev.tidepool.transport;

import dev.tidepool.env.Network;
import dev.tidepool.env.Scheduler;
import dev.tidepool.transport.system.Sha256;
import dev.tidepool.wire.MalformedException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Cuts up messages that are too large for a packet, and joins them again. A fragment is (hash of the message, its
 * length, index, bytes). Nothing is acknowledged: the asker repeats the whole message, and since the hash is the same,
 * each repeat fills the holes that the others left.
 */
final class Fragments {
    private static final int PREFIX_BYTES = 2 * Long.BYTES + Integer.BYTES + Short.BYTES;

    /** How much of a message each fragment but the last holds. */
    static final int PIECE_BYTES = Header.MAX_PAYLOAD_BYTES - PREFIX_BYTES;

    /** Always set in the index, as level 4 expects. */
    private static final int INDEX_FLAG = 0x8000;

    /** Sixteen of the largest messages. Beyond it, the one that has gone longest without a fragment is given up. */
    static final int MAX_HELD_BYTES = 16 * Network.MAX_MESSAGE_BYTES;

    /** Several of the longest pauses between repeats. */
    private static final long PATIENCE_NS = 3 * Scheduler.SECOND;

    private final Map<Key, Partial> partials = new LinkedHashMap<>(16, 0.75f, true);
    private int heldBytes;

    static List<byte[]> split(byte[] message) {
        byte[] hash = Sha256.of(message);
        var payloads = new ArrayList<byte[]>();
        for (int at = 0; at < message.length; at += PIECE_BYTES) {
            int length = Math.min(PIECE_BYTES, message.length - at);
            payloads.add(ByteBuffer.allocate(PREFIX_BYTES + length)
                    .put(hash, 0, 2 * Long.BYTES)
                    .putInt(message.length)
                    .putShort((short) (payloads.size() | INDEX_FLAG))
                    .put(message, at, length)
                    .array());
        }
        return payloads;
    }

    /** Takes in a fragment, and returns its message if that is now whole. */
    byte @Nullable [] join(Header header, ByteBuffer payload, long nowNs) {
        if (payload.remaining() <= PREFIX_BYTES) {
            throw new MalformedException("a fragment is empty");
        }
        var key = new Key(header, payload.getLong(), payload.getLong(), payload.getInt());
        int index = Short.toUnsignedInt(payload.getShort()) - INDEX_FLAG;
        if (index < 0
                || key.length <= 0
                || key.length > Network.MAX_MESSAGE_BYTES
                || payload.remaining() != Math.min(PIECE_BYTES, key.length - index * PIECE_BYTES)) {
            throw new MalformedException("a fragment does not fit its message");
        }
        Partial partial = partials.computeIfAbsent(key, unused -> new Partial());
        partial.heardNs = nowNs;
        heldBytes += partial.add(index, payload);
        if (partial.bytes < key.length) {
            evict(nowNs);
            return null;
        }
        partials.remove(key);
        heldBytes -= partial.cost();
        var message = ByteBuffer.allocate(key.length);
        partial.pieces.values().forEach(message::put);
        return message.array();
    }

    int heldBytes() {
        return heldBytes;
    }

    private void evict(long nowNs) {
        for (Iterator<Partial> oldestFirst = partials.values().iterator(); oldestFirst.hasNext(); ) {
            Partial partial = oldestFirst.next();
            if (heldBytes <= MAX_HELD_BYTES && nowNs - partial.heardNs < PATIENCE_NS) {
                return;
            }
            heldBytes -= partial.cost();
            oldestFirst.remove();
        }
    }

    private record Key(Header header, long hashHigh, long hashLow, int length) {}

    private static final class Partial {
        final SortedMap<Integer, byte[]> pieces = new TreeMap<>();
        int bytes;
        long heardNs;

        /** Returns by how much the cost rose. */
        int add(int index, ByteBuffer piece) {
            var copy = new byte[piece.remaining()];
            piece.get(copy);
            if (pieces.putIfAbsent(index, copy) != null) {
                return 0;
            }
            bytes += copy.length;
            return Header.MAX_PACKET_BYTES;
        }

        /** A short last piece counts in full, which also bounds how many messages are held. */
        int cost() {
            return pieces.size() * Header.MAX_PACKET_BYTES;
        }
    }
}

package dev.tidepool.transport;

import dev.tidepool.env.Network;
import dev.tidepool.env.Scheduler;
import dev.tidepool.env.Timeouts;
import dev.tidepool.transport.system.Sha256;
import dev.tidepool.wire.MalformedException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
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
 *
 * <p>That is too slow for a node's bulk work on a lossy path, so a node also asks another for the pieces that it lacks.
 * That request passes for the second fragment of a message whose hash ends in zeros, which a node of level 4 just holds
 * for a while. See journal/chaos-losses.md.
 */
final class Fragments {
    private static final int PREFIX_BYTES = 2 * Long.BYTES + Integer.BYTES + Short.BYTES;

    /** How much of a message each fragment but the last holds, less a credential's prefix. */
    static final int PIECE_BYTES = Header.MAX_PAYLOAD_BYTES - PREFIX_BYTES;

    /** Always set in the index, as 0.8.0 expects. */
    private static final int INDEX_FLAG = 0x8000;

    /** In the index of a piece that was asked for. It may come twice, and must not begin its message anew. */
    private static final int RESENT_FLAG = 0x4000;

    /** In a row, with no piece in return. The asker's own repeat is due by then. */
    private static final int MAX_REQUESTS = 6;

    /** Sixteen of the largest messages. Beyond it, the one that has gone longest without a fragment is given up. */
    static final int MAX_HELD_BYTES = 16 * Network.MAX_MESSAGE_BYTES;

    private final Map<Key, Partial> partials = new LinkedHashMap<>(16, 0.75f, true);
    private final Scheduler scheduler;
    private final SentFragments sent;
    private int heldBytes;

    Fragments(Scheduler scheduler, SentFragments sent) {
        this.scheduler = scheduler;
        this.sent = sent;
    }

    static List<byte[]> split(byte[] message, int pieceBytes) {
        byte[] hash = Sha256.of(message);
        var payloads = new ArrayList<byte[]>();
        for (int at = 0; at < message.length; at += pieceBytes) {
            int length = Math.min(pieceBytes, message.length - at);
            payloads.add(ByteBuffer.allocate(PREFIX_BYTES + length)
                    .put(hash, 0, 2 * Long.BYTES)
                    .putInt(message.length)
                    .putShort((short) (payloads.size() | INDEX_FLAG))
                    .put(message, at, length)
                    .array());
        }
        return payloads;
    }

    static byte[] asResent(byte[] piece) {
        var copy = ByteBuffer.wrap(piece.clone());
        int indexAt = PREFIX_BYTES - Short.BYTES;
        return copy.putShort(indexAt, (short) (copy.getShort(indexAt) | RESENT_FLAG))
                .array();
    }

    /** Takes in a fragment, and returns its message if that is now whole. */
    byte @Nullable [] join(Addressee sender, ByteBuffer payload) {
        if (payload.remaining() <= PREFIX_BYTES) {
            throw new MalformedException("a fragment is empty");
        }
        var key = new Key(sender.header(), payload.getLong(), payload.getLong(), payload.getInt());
        int flagged = Short.toUnsignedInt(payload.getShort());
        int index = (flagged & ~RESENT_FLAG) - INDEX_FLAG;
        int pieceBytes = PIECE_BYTES - sender.header().reversed().prefixBytes();
        if (index < 0
                || key.length <= 0
                || key.length > Network.MAX_MESSAGE_BYTES
                || payload.remaining() != Math.min(pieceBytes, key.length - index * pieceBytes)) {
            throw new MalformedException("a fragment does not fit its message");
        }
        if (key.hashLow == 0 && sender.header().isBetweenNodes()) {
            sent.sendAgain(sender.header().destination(), key.hashHigh, BitSet.valueOf(payload));
            return null;
        }
        boolean isLate = (flagged & RESENT_FLAG) != 0 && !partials.containsKey(key);
        return isLate ? null : add(sender, key, index, payload);
    }

    private byte @Nullable [] add(Addressee sender, Key key, int index, ByteBuffer payload) {
        long nowNs = scheduler.nowNs();
        Partial partial = partials.computeIfAbsent(key, unused -> new Partial());
        partial.heardNs = nowNs;
        partial.timer.cancel();
        heldBytes += partial.add(index, payload);
        if (partial.bytes < key.length) {
            if (sender.header().isBetweenNodes()) {
                askLater(sender, key, partial, 0);
            }
            evict(nowNs);
            return null;
        }
        partials.remove(key);
        heldBytes -= partial.cost();
        var message = ByteBuffer.allocate(key.length);
        partial.pieces.values().forEach(message::put);
        return message.array();
    }

    private void askLater(Addressee sender, Key key, Partial partial, int requests) {
        partial.timer = scheduler.after(TransportTimes.FRAGMENT_GAP_NS << requests, () -> {
            sent.askFor(sender, requestForTheRest(key, partial));
            if (requests + 1 < MAX_REQUESTS) {
                askLater(sender, key, partial, requests + 1);
            }
        });
    }

    private static byte[] requestForTheRest(Key key, Partial partial) {
        var missing = new BitSet();
        missing.set(0, (key.length + PIECE_BYTES - 1) / PIECE_BYTES);
        partial.pieces.keySet().forEach(missing::clear);
        byte[] bits = missing.toByteArray();
        return ByteBuffer.allocate(PREFIX_BYTES + bits.length)
                .putLong(key.hashHigh)
                .putLong(0)
                .putInt(PIECE_BYTES + bits.length)
                .putShort((short) (1 | INDEX_FLAG))
                .put(bits)
                .array();
    }

    int heldBytes() {
        return heldBytes;
    }

    private void evict(long nowNs) {
        for (Iterator<Partial> oldestFirst = partials.values().iterator(); oldestFirst.hasNext(); ) {
            Partial partial = oldestFirst.next();
            if (heldBytes <= MAX_HELD_BYTES && nowNs - partial.heardNs < Timeouts.BUSY_NS) {
                return;
            }
            heldBytes -= partial.cost();
            partial.timer.cancel();
            oldestFirst.remove();
        }
    }

    private record Key(Header header, long hashHigh, long hashLow, int length) {}

    private static final class Partial {
        final SortedMap<Integer, byte[]> pieces = new TreeMap<>();
        int bytes;
        long heardNs;
        Scheduler.Timer timer = () -> {};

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

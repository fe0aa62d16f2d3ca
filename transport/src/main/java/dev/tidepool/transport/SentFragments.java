package dev.tidepool.transport;

import dev.tidepool.env.Network;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The latest large messages that a node has sent to other nodes, which may ask for pieces again. Loop thread only. */
final class SentFragments {
    /** Two of the largest messages, or a refill's request to each of a hundred partners. The oldest go first. */
    private static final int MAX_PIECES = 2 * Network.MAX_MESSAGE_BYTES / Fragments.PIECE_BYTES;

    /** On a full link, a message costs at most twice its pieces and so many more. */
    private static final int SPARE_PIECES = 2;

    private final Outbox.Sink sink;
    private final Map<Key, Sent> messages = new LinkedHashMap<>();
    private int heldPieces;

    private record Key(int node, long hash) {}

    private static final class Sent {
        final Addressee addressee;
        final List<byte[]> pieces;
        int piecesLeft;

        Sent(Addressee addressee, List<byte[]> pieces) {
            this.addressee = addressee;
            this.pieces = pieces;
            piecesLeft = pieces.size() + SPARE_PIECES;
        }
    }

    SentFragments(Outbox.Sink sink) {
        this.sink = sink;
    }

    void send(Addressee addressee, List<byte[]> pieces) {
        sendBurst(addressee, pieces);
        if (addressee.header().isBetweenNodes()) {
            var key = new Key(
                    addressee.header().destination(),
                    ByteBuffer.wrap(pieces.get(0)).getLong());
            Sent earlier = messages.remove(key);
            messages.put(key, new Sent(addressee, pieces));
            heldPieces += pieces.size() - (earlier == null ? 0 : earlier.pieces.size());
            for (Iterator<Sent> oldestFirst = messages.values().iterator(); heldPieces > MAX_PIECES; ) {
                heldPieces -= oldestFirst.next().pieces.size();
                oldestFirst.remove();
            }
        }
    }

    /** The pieces go where the message went, wherever the request for them came from. */
    void sendAgain(int node, long hash, BitSet missing) {
        Sent sent = messages.get(new Key(node, hash));
        if (sent != null) {
            List<byte[]> pieces = missing.get(0, sent.pieces.size()).stream()
                    .limit(sent.piecesLeft)
                    .mapToObj(index -> Fragments.asResent(sent.pieces.get(index)))
                    .toList();
            sent.piecesLeft -= pieces.size();
            sendBurst(sent.addressee, pieces);
        }
    }

    private void sendBurst(Addressee addressee, List<byte[]> pieces) {
        sink.beginBurst(pieces.size());
        pieces.forEach(payload -> sink.send(addressee, payload, payload.length));
        sink.endBurst();
    }

    void askFor(Addressee addressee, byte[] request) {
        sendBurst(addressee, List.of(request));
    }
}

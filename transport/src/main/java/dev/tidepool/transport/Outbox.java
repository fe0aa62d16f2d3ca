package dev.tidepool.transport;

import dev.tidepool.wire.MalformedException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Packs the messages of one turn into as few payloads as their routes allow. Loop thread only. */
final class Outbox {
    /** What is left of a payload after the empty first message and this one's length. */
    static final int MAX_WHOLE_BYTES = Header.MAX_SENT_PAYLOAD_BYTES - 2 * Short.BYTES;

    /** When one more is needed, all are sent. Few enough to search one by one. */
    private static final int MAX_OPEN_PACKETS = 128;

    private final Sink sink;
    private final OldPeers oldPeers;
    private final long[] hashes = new long[MAX_OPEN_PACKETS];
    private final List<Addressee> routes = new ArrayList<>(MAX_OPEN_PACKETS);
    private final List<ByteBuffer> payloads = new ArrayList<>();

    Outbox(Sink sink, OldPeers oldPeers) {
        this.sink = sink;
        this.oldPeers = oldPeers;
    }

    void add(Addressee addressee, byte[] message) {
        if (message.length > MAX_WHOLE_BYTES) {
            flush();
            boolean isOld = oldPeers.isOld(addressee.header());
            sendFragments(addressee, message, isOld ? Fragments.Size.OLD : Fragments.Size.SMALL);
            if (oldPeers.mayBeOld(addressee.header())) {
                sendFragments(addressee, message, Fragments.Size.OLD);
            }
            return;
        }
        int place = placeOf(addressee);
        ByteBuffer payload = payloads.get(place);
        if (payload.remaining() < Short.BYTES + message.length) {
            sink.beginBurst(1);
            send(place);
            sink.endBurst();
        }
        // Requests always have it, so that a node that is upgraded finds out.
        if (payload.position() == 0 && !(addressee.header().reply() && oldPeers.isOld(addressee.header()))) {
            payload.putShort((short) 0);
        }
        payload.putShort((short) message.length).put(message);
    }

    private void sendFragments(Addressee addressee, byte[] message, Fragments.Size size) {
        Addressee inPieces = addressee.asFragment();
        List<byte[]> pieces = Fragments.split(message, size);
        sink.beginBurst(pieces.size());
        pieces.forEach(payload -> sink.send(inPieces, payload, payload.length));
        sink.endBurst();
    }

    void flush() {
        if (routes.isEmpty()) {
            return;
        }
        sink.beginBurst(routes.size());
        for (int place = 0; place < routes.size(); place++) {
            send(place);
        }
        sink.endBurst();
        routes.clear();
    }

    /** Steps over a payload's empty first message, and returns whether it has one. See {@link OldPeers}. */
    static boolean skipMarker(ByteBuffer payload) {
        boolean marked = payload.remaining() >= Short.BYTES && payload.getShort(payload.position()) == 0;
        payload.position(payload.position() + (marked ? Short.BYTES : 0));
        return marked;
    }

    /** Takes the next message out of a payload that {@link #add} packed. */
    static byte[] unpack(ByteBuffer payload) {
        int length = payload.remaining() < Short.BYTES ? -1 : payload.getShort();
        if (length < 0 || length > payload.remaining()) {
            throw new MalformedException("a message runs past its packet");
        }
        var message = new byte[length];
        payload.get(message);
        return message;
    }

    private int placeOf(Addressee addressee) {
        long hash = addressee.header().session() ^ addressee.header().destination();
        for (int place = routes.size() - 1; place >= 0; place--) {
            if (hashes[place] == hash && routes.get(place).sharesPacketWith(addressee)) {
                return place;
            }
        }
        if (routes.size() == MAX_OPEN_PACKETS) {
            flush();
        }
        if (routes.size() == payloads.size()) {
            payloads.add(ByteBuffer.allocate(Header.MAX_SENT_PAYLOAD_BYTES));
        }
        hashes[routes.size()] = hash;
        routes.add(addressee);
        return routes.size() - 1;
    }

    @SuppressWarnings("ByteBufferBackingArray") // The buffer is never a slice.
    private void send(int place) {
        ByteBuffer payload = payloads.get(place);
        sink.send(routes.get(place), payload.array(), payload.position());
        payload.clear();
    }

    /** Takes finished payloads, in bursts. */
    interface Sink {
        /** All bytes of the burst's payloads are fixed by now. */
        void beginBurst(int payloads);

        /** The array is reused once this returns. */
        void send(Addressee addressee, byte[] payload, int length);

        void endBurst();
    }
}

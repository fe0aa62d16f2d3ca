package dev.tidepool.transport;

import dev.tidepool.wire.MalformedException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Packs the messages of one turn into as few payloads as their routes allow. Loop thread only. */
final class Outbox {
    static final int MAX_WHOLE_BYTES = Header.MAX_PAYLOAD_BYTES - Short.BYTES;

    /** When one more is needed, all are sent. Few enough to search one by one. */
    private static final int MAX_OPEN_PACKETS = 128;

    private final Sink sink;
    private final Runnable beforeBurst;
    private final long[] hashes = new long[MAX_OPEN_PACKETS];
    private final List<Addressee> routes = new ArrayList<>(MAX_OPEN_PACKETS);
    private final List<ByteBuffer> payloads = new ArrayList<>();

    /** {@code beforeBurst} runs before each run of payloads that go to the sink, once all their bytes are fixed. */
    Outbox(Sink sink, Runnable beforeBurst) {
        this.beforeBurst = beforeBurst;
        this.sink = sink;
    }

    void add(Addressee addressee, byte[] message) {
        if (message.length > MAX_WHOLE_BYTES) {
            flush();
            Addressee inPieces = addressee.asFragment();
            beforeBurst.run();
            Fragments.split(message).forEach(payload -> sink.send(inPieces, payload, payload.length));
            return;
        }
        int place = placeOf(addressee);
        ByteBuffer payload = payloads.get(place);
        if (payload.remaining() < Short.BYTES + message.length) {
            beforeBurst.run();
            send(place);
        }
        payload.putShort((short) message.length).put(message);
    }

    void flush() {
        if (routes.isEmpty()) {
            return;
        }
        beforeBurst.run();
        for (int place = 0; place < routes.size(); place++) {
            send(place);
        }
        routes.clear();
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
            payloads.add(ByteBuffer.allocate(Header.MAX_PAYLOAD_BYTES));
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

    /** Takes finished payloads. The array is reused once it returns. */
    interface Sink {
        void send(Addressee addressee, byte[] payload, int length);
    }
}

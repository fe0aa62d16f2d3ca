package dev.tidepool.transport;

import dev.tidepool.transport.Traffic.Count;
import dev.tidepool.transport.system.Datagrams;
import dev.tidepool.transport.system.Endpoint;
import dev.tidepool.transport.system.Entropy;
import dev.tidepool.transport.system.UdpSocket;
import org.jspecify.annotations.Nullable;

/** Seals payloads into batches, and sends each from the loop or the {@link ReplyThread}. Loop thread only. */
final class Sender implements Outbox.Sink {
    private final UdpSocket socket;
    private final Sealer sealer;
    private final Traffic traffic;
    private final Detours detours;
    private final Runnable beforeBurst;
    private final ReplyThread replyThread = new ReplyThread(this::emit);
    private final Datagrams own = Transport.newBatch();

    /** On its way to the reply thread. */
    private @Nullable Datagrams replies;

    private int noncePrefix;
    private boolean handsOverReplies;

    Sender(UdpSocket socket, Sealer sealer, Traffic traffic, Detours detours, Runnable beforeBurst) {
        this.beforeBurst = beforeBurst;
        this.socket = socket;
        this.sealer = sealer;
        this.traffic = traffic;
        this.detours = detours;
    }

    /**
     * Two copies of one process have the same counters, and must not seal different bytes under one nonce. One draw
     * serves a burst: copies that part within it seal the same bytes.
     */
    @Override
    public void beginBurst(int payloads) {
        beforeBurst.run();
        noncePrefix = (int) Entropy.nextLong();
        handsOverReplies = payloads >= ReplyThread.LEAST_BURST;
    }

    @Override
    public void send(Addressee addressee, byte[] payload, int length) {
        int verdict =
                Detours.verdict(addressee.from(), addressee.header().destination(), LinkFilter.Direction.OUTBOUND);
        if (verdict == LinkFilter.PASS) {
            add(addressee, payload, length);
        } else {
            detours.divert(verdict, payload, length, held -> {
                beginBurst(1);
                add(addressee, held, held.length);
                endBurst();
            });
        }
    }

    @Override
    public void endBurst() {
        handOver();
        emit(own);
    }

    /** Not during a burst. */
    void sendRejection(Header request, Rejection cause, Endpoint source) {
        own.add(
                request.writeRejection(
                        own.data.bytes, own.startOf(0), cause, sealer.clusterTag, sealer.proofOfRetirement(request)),
                source);
        emit(own);
    }

    /** Returns once nothing will use the socket again. */
    void close() {
        replyThread.close();
    }

    private void add(Addressee addressee, byte[] payload, int length) {
        Header header = addressee.header();
        Datagrams batch = batchFor(header);
        int at = batch.startOf(batch.size());
        int payloadAt =
                header.write(batch.data.bytes, at, noncePrefix, addressee.from().nextCounter());
        batch.data.copyFrom(payload, payloadAt, length);
        sealer.seal(addressee.key(), batch.data, at, payloadAt, length);
        batch.add(payloadAt + length + Header.TAG_BYTES - at, addressee.to());
        if (batch.isFull()) {
            endBurst();
        }
    }

    private Datagrams batchFor(Header header) {
        if (!handsOverReplies || !header.reply()) {
            return own;
        }
        if (replies == null) {
            replies = replyThread.emptyBatch();
        }
        return replies == null ? own : replies;
    }

    private void handOver() {
        if (replies != null) {
            replyThread.send(replies);
            replies = null;
        }
    }

    /** On either thread. No route to one node is a loss like any other. */
    private void emit(Datagrams batch) {
        int size = batch.size();
        int sent = socket.send(batch);
        traffic.add(Count.SENT, sent);
        if (sent < size) {
            traffic.add(Count.UNSENT, size - sent);
        }
    }
}

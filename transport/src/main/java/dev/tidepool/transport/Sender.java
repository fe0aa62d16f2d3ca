package dev.tidepool.transport;

import java.util.random.RandomGenerator;

/** Gives each payload its nonce, and sends it from the loop or the {@link ReplyThread}. Loop thread only. */
final class Sender implements Outbox.Sink {
    private final PacketWriter writer;
    private final ReplyThread replyThread;
    private final Detours detours;
    private final RandomGenerator random;
    private int noncePrefix;
    private boolean handsOverReplies;

    Sender(PacketWriter writer, ReplyThread replyThread, Detours detours, RandomGenerator random) {
        this.writer = writer;
        this.replyThread = replyThread;
        this.detours = detours;
        this.random = random;
    }

    /**
     * Two copies of one process have the same counters, and must not seal different bytes under one nonce. One draw
     * serves a burst: copies that part within it seal the same bytes.
     */
    @Override
    public void beginBurst(int payloads) {
        noncePrefix = random.nextInt();
        handsOverReplies = payloads >= ReplyThread.LEAST_BURST && replyThread.hasRoom();
    }

    @Override
    public void send(Addressee addressee, byte[] payload, int length) {
        Party from = addressee.from();
        int verdict = Detours.verdict(from, addressee.header().destination(), LinkFilter.Direction.OUTBOUND);
        if (verdict != LinkFilter.PASS) {
            detours.divert(
                    verdict,
                    payload,
                    length,
                    held -> writer.write(addressee, random.nextInt(), from.nextCounter(), held, held.length));
        } else if (handsOverReplies && addressee.header().reply()) {
            replyThread.add(addressee, noncePrefix, from.nextCounter(), payload, length);
        } else {
            writer.write(addressee, noncePrefix, from.nextCounter(), payload, length);
        }
    }

    @Override
    public void endBurst() {
        replyThread.flush();
    }
}

package dev.tidepool.transport;

import dev.tidepool.env.LongMap;
import dev.tidepool.env.Timeouts;
import java.util.ArrayDeque;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;

/**
 * Keeps silent nodes from filling a socket's send buffer. Linux holds what is sent to a dead neighbour for about 3 s,
 * at the sender's expense, and a full buffer takes nothing for the living either. So while the buffer is short of room,
 * a node is sent only a few packets beyond its last answer. The rest waits here for its next one, which a small probe
 * asks for: a living node loses a round trip, and no message. Loop thread only.
 */
final class Silences {
    private static final int FREE_EIGHTHS = 2;
    private static final int MOST_UNANSWERED_PACKETS = 8;
    private static final int PACKETS_BETWEEN_LOOKS = 8;

    private static final int MOST_HELD_PACKETS = 4_096;

    private final LongMap<Peer> peers = new LongMap<>();
    private final LongSupplier clockNs;
    private final IntSupplier eighthsInUse;
    private final Runnable onLoss;

    /** Oldest first, with those that have been sent since. */
    private final ArrayDeque<Held> allHeld = new ArrayDeque<>();

    private int heldPackets;
    private int packetsSinceLook;

    /** The eighths in use beyond the free ones, at the last look. */
    private int excess = -1;

    /** A party's way to a node. */
    interface Path {
        void send(int node, byte[] message);

        /** Sends something small that the node answers at once, for the sake of a message that is held. */
        void probe(int node, byte[] held);
    }

    private static final class Peer {
        final ArrayDeque<Held> held = new ArrayDeque<>(0);
        long unansweredPackets;
        long probes;
        long probedNs;
    }

    @SuppressWarnings("ArrayRecordComponent") // Compared only by identity.
    private record Held(Peer peer, Path path, byte[] message, long sinceNs) {}

    Silences(LongSupplier clockNs, IntSupplier eighthsInUse, Runnable onLoss) {
        this.clockNs = clockNs;
        this.eighthsInUse = eighthsInUse;
        this.onLoss = onLoss;
    }

    void send(Path path, int node, byte[] message) {
        Peer peer = peers.get(node);
        if (peer == null) {
            peer = new Peer();
            peers.put(node, peer);
        }
        int packets = packetsOf(message);
        packetsSinceLook += packets;
        if (excess >= 0 || packetsSinceLook >= PACKETS_BETWEEN_LOOKS) {
            packetsSinceLook = 0;
            excess = eighthsInUse.getAsInt() - FREE_EIGHTHS;
        }
        if (excess < 0 || peer.unansweredPackets + packets <= MOST_UNANSWERED_PACKETS >> excess) {
            peer.unansweredPackets += packets;
            path.send(node, message);
        } else {
            hold(node, new Held(peer, path, message, clockNs.getAsLong()));
        }
        forgetOld();
    }

    void answered(int node) {
        Peer peer = peers.get(node);
        if (peer == null) {
            return;
        }
        forgetOld();
        peer.unansweredPackets = 0;
        peer.probes = 0;
        for (Held held = peer.held.poll(); held != null; held = peer.held.poll()) {
            peer.unansweredPackets += packetsOf(held.message);
            held.path.send(node, held.message);
        }
    }

    /** The gap between probes doubles with each that is lost, as far as the buffer is full. */
    private void hold(int node, Held held) {
        Peer peer = held.peer;
        peer.held.add(held);
        allHeld.add(held);
        heldPackets += packetsOf(held.message);
        if (peer.probes == 0
                || held.sinceNs - peer.probedNs
                        >= TransportTimes.LEAST_PROBE_GAP_NS << Math.min(peer.probes - 1, excess)) {
            peer.probes++;
            peer.probedNs = held.sinceNs;
            held.path.probe(node, held.message);
        }
    }

    @SuppressWarnings("ReferenceEquality") // A repeat may equal the message that it repeats.
    private void forgetOld() {
        // By then its sender has repeated it, or given up.
        while (!allHeld.isEmpty()
                && (heldPackets > MOST_HELD_PACKETS
                        || clockNs.getAsLong() - allHeld.element().sinceNs > Timeouts.SHORT_NS)) {
            Held oldest = allHeld.remove();
            heldPackets -= packetsOf(oldest.message);
            if (oldest.peer.held.peek() == oldest) {
                oldest.peer.held.remove();
                onLoss.run();
            }
        }
    }

    private static int packetsOf(byte[] message) {
        return 1 + message.length / Outbox.MAX_WHOLE_BYTES;
    }
}

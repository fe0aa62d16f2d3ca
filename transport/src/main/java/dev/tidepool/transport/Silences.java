package dev.tidepool.transport;

import dev.tidepool.env.LongMap;
import dev.tidepool.env.Scheduler;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;

/**
 * Keeps silent nodes from filling a socket's send buffer. Linux holds what is sent to a dead neighbour for about 3 s,
 * at the sender's expense, and a full buffer takes nothing for the living either. Loop thread only.
 */
final class Silences {
    private static final long SILENT_AFTER_NS = 100 * Scheduler.MS;
    private static final long LEAST_GAP_NS = 50 * Scheduler.MS;
    private static final int FREE_EIGHTHS = 2;
    private static final long NEVER = Long.MIN_VALUE;

    private final LongMap<Peer> peers = new LongMap<>();
    private final LongSupplier clockNs;
    private final IntSupplier eighthsInUse;

    private static final class Peer {
        long unansweredSinceNs = NEVER;
        long sentNs;
    }

    Silences(LongSupplier clockNs, IntSupplier eighthsInUse) {
        this.clockNs = clockNs;
        this.eighthsInUse = eighthsInUse;
    }

    /** Past a quarter of the buffer, each further eighth halves what a silent node is sent. One answer ends that. */
    boolean maySend(int node) {
        Peer peer = peers.get(node);
        if (peer == null) {
            peer = new Peer();
            peers.put(node, peer);
        }
        long nowNs = clockNs.getAsLong();
        if (peer.unansweredSinceNs == NEVER) {
            peer.unansweredSinceNs = nowNs;
        } else if (nowNs - peer.unansweredSinceNs >= SILENT_AFTER_NS) {
            int excess = eighthsInUse.getAsInt() - FREE_EIGHTHS;
            if (excess >= 0 && nowNs - peer.sentNs < LEAST_GAP_NS << excess) {
                return false;
            }
        }
        peer.sentNs = nowNs;
        return true;
    }

    void answered(int node) {
        Peer peer = peers.get(node);
        if (peer != null) {
            peer.unansweredSinceNs = NEVER;
        }
    }
}

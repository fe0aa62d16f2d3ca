package dev.tidepool.anchor;

import dev.tidepool.env.Alarm;
import dev.tidepool.env.LongMap;
import dev.tidepool.member.Replicas;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.wire.WireWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/** Gathers the items of one turn into one {@link Bundle} for each node. */
final class Peers {
    /** With its envelope, a bundle of this size fills one datagram. A larger item travels alone, in fragments. */
    private static final int MOST_BYTES = 1_130;

    /** Enough for a turn in a small cluster. In a large one, most peers have nothing waiting, and hold no buffer. */
    private static final int MOST_SPARE_BUFFERS = 64;

    private final Replicas replicas;
    private final Rpc rpc;
    private final LongMap<Peer> byNode = new LongMap<>();
    private final List<Peer> waiting = new ArrayList<>();
    private final ArrayDeque<WireWriter> spare = new ArrayDeque<>();
    private final Alarm endOfTurn = new Alarm(this::flush);

    Peers(Replicas replicas, Rpc rpc) {
        this.replicas = replicas;
        this.rpc = rpc;
    }

    Peer of(int node) {
        Peer peer = byNode.get(node);
        if (peer == null) {
            peer = new Peer(node, rpc.scheduler().nowNs());
            byNode.put(node, peer);
        }
        return peer;
    }

    /** Takes an encoded {@link Item}. Those for one peer keep their order, unless the network changes it. */
    void send(Peer peer, byte[] item, Priority priority) {
        if (peer.unsent != null && peer.unsent.size() + item.length > MOST_BYTES) {
            post(peer);
        }
        WireWriter out = peer.unsent;
        if (out == null) {
            out = spare.isEmpty() ? new WireWriter() : spare.pop();
            peer.unsent =
                    out.value(new Bundle(replicas.node(), replicas.limits().notice(), List.of()));

            waiting.add(peer);
            endOfTurn.soon(rpc.scheduler());
        }
        out.raw(item, 0, item.length);
        if (priority.compareTo(peer.priority) < 0) {
            peer.priority = priority;
        }
    }

    /** Sends all that waits, ahead of whatever the node sends next. */
    void flush() {
        for (int i = 0; i < waiting.size(); i++) {
            post(waiting.get(i));
        }
        waiting.clear();
    }

    private void post(Peer peer) {
        WireWriter out = peer.unsent;
        if (out != null) {
            rpc.tellEncoded(peer.node, Bundle.METHOD, peer.priority, out);
            peer.unsent = null;
            peer.priority = Priority.BACKGROUND;
            if (spare.size() < MOST_SPARE_BUFFERS) {
                spare.push(out.clear());
            }
        }
    }
}

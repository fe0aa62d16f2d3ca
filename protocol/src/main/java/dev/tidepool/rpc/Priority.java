package dev.tidepool.rpc;

import java.util.List;

/** Who is served first, and refused last. A redirect or catch-up has the priority of the request that needs it. */
public enum Priority {
    /** Heartbeats: few, and a busy node must not look dead. */
    HEARTBEAT(0),
    FAILOVER(1),
    CLIENT(2),
    /** Repair, moves, gossip and bulk creation. */
    BACKGROUND(3);

    static final List<Priority> ALL = List.of(values());

    /** What is sent, which is its place in {@link #ALL}. */
    final int code;

    Priority(int code) {
        this.code = code;
    }
}

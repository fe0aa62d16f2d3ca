package dev.tidepool.rpc;

import java.util.List;

/** Who is served first, and refused last. A redirect or catch-up has the priority of the request that needs it. */
public enum Priority {
    /** Heartbeats: few, and a busy node must not look dead. */
    HEARTBEAT,
    FAILOVER,
    CLIENT,
    /** Repair, moves, gossip and bulk creation. */
    BACKGROUND;

    static final List<Priority> ALL = List.of(values());
}

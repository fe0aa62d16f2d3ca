package dev.tidepool.roster;

import java.util.List;

/** What an operator wants of a node. */
public enum NodeRole {
    ACTIVE,
    /** It takes no new seats, and hands over those that it has. */
    DRAINING,
    /** No longer a member, for good. If it runs it does not vote, and nobody who has heard of this asks it. */
    REMOVED;

    static final List<NodeRole> ALL = List.of(values());
}

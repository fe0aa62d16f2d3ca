package dev.tidepool.gossip;

import java.util.List;

/** Whom a node gossips with. */
public interface Peers {
    int self();

    /** In ascending order, and perhaps including this node. */
    List<Integer> all();

    /** Where to begin with an empty or outdated copy. */
    default List<Integer> seeds() {
        return List.of();
    }

    /** The entries that a stranger needs to reach a node. */
    default List<Entry> introduce(int node) {
        return List.of();
    }

    /** What a client needs of the groups that it may not pull. */
    default List<Entry> forClients() {
        return List.of();
    }
}

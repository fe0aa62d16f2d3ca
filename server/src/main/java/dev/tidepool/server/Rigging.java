package dev.tidepool.server;

import dev.tidepool.env.Network;
import dev.tidepool.node.Node;
import dev.tidepool.transport.Transport;

/** Where a test can make a node suffer. Only a cluster that was founded for testing takes one, and the product has none. */
public interface Rigging {
    Rigging NONE = new Rigging() {};

    /** The node's network on this socket. */
    default Network network(Transport socket, int node) {
        return socket.node(node, null);
    }

    /** Any thread may ask. */
    default int extraSyncMs(int node) {
        return 0;
    }

    /** Runs on the node's loop, before it answers anybody. */
    default void attach(Node node) {}
}

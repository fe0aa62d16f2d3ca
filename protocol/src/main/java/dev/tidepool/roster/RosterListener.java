package dev.tidepool.roster;

import dev.tidepool.topology.NodeInfo;

/** Hears changes to a copy of the roster, after they have taken effect. */
public interface RosterListener {
    /** A node is new, or has other labels or another address. */
    default void nodeChanged(NodeInfo node) {}

    /** A storage server is new, removed or in another rack. */
    default void serversChanged() {}

    default void roleChanged(int node) {}

    default void incarnationChanged(int node) {}

    default void shardMoved(int shard) {}

    default void settingChanged(String name) {}

    /** {@link RosterView#protocol} has risen. It is not said of a level that the stored copy had at the start. */
    default void protocolRaised() {}

    /** A node's version has changed, and with it {@link RosterView#outdated}. */
    default void outdatedChanged(int node) {}
    /** Only a node's own copy says this, when the process has made sure that it is the only one of its name. */
    default void tookName() {}

    /** Only a node's own copy says this, once, and only if it was not ready at the start. */
    default void becameReady() {}
}

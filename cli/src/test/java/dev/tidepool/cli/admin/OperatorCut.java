package dev.tidepool.cli.admin;

import dev.tidepool.topology.NodeInfo;

/** Cuts one operator off from a node that all others still reach. */
public final class OperatorCut {
    private OperatorCut() {}

    public static void from(Operator operator, String node) {
        operator.connection.addresses.ban(NodeInfo.idOf(node));
    }
}

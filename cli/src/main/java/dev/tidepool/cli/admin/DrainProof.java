package dev.tidepool.cli.admin;

import dev.tidepool.repair.Census;
import dev.tidepool.roster.RoleDelivery;
import dev.tidepool.topology.NodeInfo;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Whether nodes are safe to stop, by their own word. A count of 0 proves that only if the node knew of its drain when it
 * counted. It then counts all that a cell may still need, and takes no new cell afterwards.
 */
public final class DrainProof {
    private DrainProof() {}

    /** Why one of the nodes may still be needed. */
    public static Optional<String> objection(Operator operator, List<NodeInfo> nodes) {
        Set<String> draining = operator.members().draining();
        Connection connection = operator.connection;
        List<Integer> ids = connection.meetAll(nodes);
        Set<Integer> told = connection.await(done ->
                RoleDelivery.run(connection.rpc, connection.editor.reader().view(), ids, done));
        Map<String, Census> counts = operator.askAll(nodes, Census.METHOD, Operator.SURVEY_PATIENCE);
        for (NodeInfo node : nodes) {
            Census census = counts.get(node.name());
            if (!draining.contains(node.name()) || (census != null && census.seats() > 0)) {
                return Optional.of(node.name() + " runs, and is not drained");
            }
            if (census == null || !told.contains(node.id())) {
                return Optional.of(node.name() + " has not confirmed that it is draining");
            }
            if (census.counting()) {
                return Optional.of(node.name() + " is still counting its replicas");
            }
        }
        return Optional.empty();
    }
}

package dev.tidepool.cli.admin;

import dev.tidepool.cli.console.Wait;
import dev.tidepool.env.Timeouts;
import dev.tidepool.inspect.FormerSeats;
import dev.tidepool.inspect.ListedSeats;
import dev.tidepool.repair.Census;
import dev.tidepool.roster.RoleDelivery;
import dev.tidepool.topology.NodeInfo;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Whether nodes are safe to stop, by their own word. A count of 0 proves that only if the node knew of its drain when it
 * counted. It then counts all that a cell may still need, and takes no new cell afterwards. It cannot count the
 * seats of a disk that it no longer runs on, so the others and the catalog are asked for those.
 */
public final class DrainProof {

    private DrainProof() {}

    /** Why one of the nodes may still be needed. */
    public static Optional<String> objection(Operator operator, List<NodeInfo> nodes) throws InterruptedException {
        if (nodes.isEmpty()) {
            return Optional.empty();
        }
        Operator.Members members = operator.members();
        Set<String> draining = members.draining();
        Connection connection = operator.connection;
        List<Integer> ids = connection.meetAll(nodes);
        Set<Integer> told =
                connection.await(done -> RoleDelivery.run(connection.rpc, connection.reader.view(), ids, done));
        Map<String, Census> counts = finishedCounts(operator, nodes);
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
        List<Integer> all = connection.meetAll(members.nodes());
        FormerSeats.Found former = connection.await(done -> FormerSeats.find(connection.rpc, ids, all, done));
        return nodes.stream()
                .filter(node -> former.doubted().contains(node.id()))
                .findFirst()
                .map(node -> "cells may still name " + node.name() + " for seats that its present folder lacks")
                .or(() -> connection.<Optional<String>>await(done -> ListedSeats.objection(
                        connection.rpc, connection.reader.view(), nodes, former.unheard(), done)));
    }

    private static Map<String, Census> finishedCounts(Operator operator, List<NodeInfo> nodes)
            throws InterruptedException {
        // Any change among the nodes, such as the removal just before, makes each count again for a moment.
        var wait = new Wait(Duration.ofNanos(Timeouts.PATIENT_NS), Wait.QUICK_POLL_MS);
        CensusAnswers survey;
        do {
            survey = operator.survey(nodes);
        } while (survey.total().counting() && survey.total().seats() == 0 && wait.pause());
        return survey.byNode();
    }
}

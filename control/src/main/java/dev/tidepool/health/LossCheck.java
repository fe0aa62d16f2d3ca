package dev.tidepool.health;

import dev.tidepool.env.Timeouts;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.topology.NodeInfo;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Has the cluster try the nodes that an operator takes for lost. Removing four running members ends their cell, and an
 * operator who is cut off, alone or with a few nodes, hears the same silence as one who is right.
 */
public final class LossCheck {
    private static final int MAX_PEERS = 15;
    /** Well below what a peer tries at once, so that its own inquiries still have room. */
    private static final int SUSPECTS_AT_ONCE = 32;

    private final Rpc rpc;
    private final List<NodeInfo> peers;

    /** The nodes that stay must be in the order of their sites, so that the peers are spread over them. */
    public LossCheck(Rpc rpc, List<NodeInfo> staying) {
        this.rpc = rpc;
        int count = Math.min(MAX_PEERS, staying.size());
        peers = IntStream.range(0, count)
                .mapToObj(i -> staying.get(i * staying.size() / count))
                .toList();
    }

    /** {@code done} hears an objection, unless most peers try each suspect and none reaches it. */
    public void examine(List<NodeInfo> suspects, Consumer<Optional<String>> done) {
        if (suspects.isEmpty() || peers.isEmpty()) {
            done.accept(suspects.isEmpty() ? Optional.empty() : Optional.of("no node would be left"));
            return;
        }
        int now = Math.min(suspects.size(), SUSPECTS_AT_ONCE);
        new Hearing(
                        suspects.subList(0, now),
                        objection -> objection.ifPresentOrElse(
                                found -> done.accept(objection),
                                () -> examine(suspects.subList(now, suspects.size()), done)))
                .start();
    }

    private final class Hearing {
        private final List<NodeInfo> suspects;
        private final Consumer<Optional<String>> done;
        private final Map<NodeInfo, NodeInfo> reachedBy = new HashMap<>();
        private final Map<NodeInfo, Integer> testimonies = new HashMap<>();
        private int awaited;

        Hearing(List<NodeInfo> suspects, Consumer<Optional<String>> done) {
            this.suspects = suspects;
            this.done = done;
            awaited = suspects.size() * peers.size();
        }

        void start() {
            suspects.forEach(suspect -> peers.forEach(peer -> ask(peer, suspect)));
        }

        private void ask(NodeInfo peer, NodeInfo suspect) {
            var question = new HealthMethods.Suspect(suspect.id());
            // A busy peer says nothing of a ping that it may have missed, so there is time for several.
            rpc.ask(
                    List.of(peer.id()),
                    HealthMethods.PROBE,
                    Priority.CLIENT,
                    question,
                    Timeouts.PATIENT_NS,
                    testimony -> {
                        if (testimony != null) {
                            testimonies.merge(suspect, 1, Integer::sum);
                            if (testimony.reached()) {
                                reachedBy.put(suspect, peer);
                            }
                        }
                        if (--awaited == 0) {
                            done.accept(suspects.stream()
                                    .flatMap(each -> objectionTo(each).stream())
                                    .findFirst());
                        }
                    });
        }

        private Optional<String> objectionTo(NodeInfo suspect) {
            NodeInfo peer = reachedBy.get(suspect);
            if (peer != null) {
                return Optional.of(
                        suspect.name() + " does not answer here, but it runs: " + peer.name() + " reaches it");
            }
            int heard = testimonies.getOrDefault(suspect, 0);
            return 2 * heard > peers.size()
                    ? Optional.empty()
                    : Optional.of(
                            "only " + heard + " of " + peers.size()
                                    + " other nodes answer, so this machine may be cut off. If more are lost, name them all at once");
        }
    }
}

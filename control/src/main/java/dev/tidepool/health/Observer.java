package dev.tidepool.health;

import dev.tidepool.topology.NodeInfo;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;

/** Watches the nodes that follow this one on the ring, with one ping a tick, and gives diagnoses on them. */
final class Observer {
    /** Silent nodes are passed over, so each node has this many live observers however many have died. */
    private static final int SUBJECTS = 3;

    final LinkLoss loss = new LinkLoss();

    private final Prober prober;
    private final Patience patience;
    private final Diagnoses diagnoses;
    private final Judge judge;
    private final long graceNs;
    private final BiConsumer<Integer, HealthMethods.Heartbeat> onHeartbeat;
    private final Set<Integer> awaited = new HashSet<>();

    /** The subjects whose last inquiry found this node cut off. */
    private final Set<Integer> outOfReach = new HashSet<>();

    private final ArrayDeque<NodeInfo> turns = new ArrayDeque<>();
    private NodeInfo self;
    private Ring ring = new Ring(List.of());
    private int position = -1;

    /** Since when this node has been part of a running cluster. */
    private long joinedAtNs;

    Observer(
            NodeInfo self,
            Prober prober,
            Patience patience,
            Diagnoses diagnoses,
            Judge judge,
            long graceNs,
            BiConsumer<Integer, HealthMethods.Heartbeat> onHeartbeat) {
        this.self = self;
        this.prober = prober;
        this.patience = patience;
        this.diagnoses = diagnoses;
        this.judge = judge;
        this.graceNs = graceNs;
        this.onHeartbeat = onHeartbeat;
    }

    void use(Ring next, NodeInfo renamed) {
        self = renamed;
        if (position < 0) {
            joinedAtNs = prober.nowNs();
        }
        ring = next;
        position = ring.position(self);
    }

    void tick() {
        if (position < 0) {
            return;
        }
        // A queue and not an index, so that no subject loses its turn when the set changes.
        List<NodeInfo> subjects = ring.after(position, SUBJECTS, this::needsWatching);
        if (turns.retainAll(subjects)) {
            loss.keepOnly(subjects);
        }
        subjects.stream().filter(subject -> !turns.contains(subject)).forEach(turns::add);
        turns.stream()
                .filter(subject -> !awaited.contains(subject.id()))
                .findFirst()
                .ifPresent(this::watch);
    }

    /** A restarted observer may have taken for not started a node that this one knows did start. */
    private boolean needsWatching(NodeInfo node) {
        Diagnosis diagnosis = diagnoses.of(node.id());
        return !node.equals(self)
                && (!diagnosis.silent() || (diagnosis == Diagnosis.NOT_STARTED && prober.everHeard(node.id())));
    }

    private void watch(NodeInfo subject) {
        int id = subject.id();
        turns.remove(subject);
        turns.add(subject);
        awaited.add(id);
        long startedAtNs = prober.nowNs();
        long version = diagnoses.version(id);
        prober.ping(id, patience.beforeInquiry(id), loss.sending(subject), heartbeat -> {
            if (heartbeat != null) {
                patience.answered(id, prober.nowNs() - startedAtNs);
                onHeartbeat.accept(id, heartbeat);
                heardAgain(id);
            }
            if (heartbeat != null || prober.stalledSince(startedAtNs) || !needsWatching(subject) || position < 0) {
                awaited.remove(id);
                return;
            }
            new Inquiry(prober, judge, ring, self, subject, (finding, heartbeats) -> {
                        awaited.remove(id);
                        if (2 * heartbeats.size() < Inquiry.PEERS) {
                            // News comes with the subjects' heartbeats, and these few may be all that this node hears.
                            heartbeats.forEach(onHeartbeat);
                        }
                        if (!prober.stalledSince(startedAtNs)) {
                            conclude(id, version, finding);
                        }
                    })
                    .start(patience.forAny());
        });
    }

    /** The cut may have healed. Asking at once saves repair the seconds that the verdict would take to lapse. */
    private void heardAgain(int subject) {
        if (!outOfReach.remove(subject) || !judge.cutOff() || position < 0) {
            return;
        }
        List<NodeInfo> peers =
                judge.peers(prober.rpc.random().nextInt(ring.size()), Inquiry.PEERS, node -> !node.equals(self));
        var reached = new HashSet<Integer>();
        for (NodeInfo peer : peers) {
            prober.ping(peer.id(), heartbeat -> {
                if (heartbeat != null && reached.add(peer.id()) && reached.size() == peers.size() / 2 + 1) {
                    judge.reachedMostPeers();
                }
            });
        }
    }

    private void conclude(int subject, long version, Inquiry.Finding finding) {
        // A node that has a version has spoken for itself, or is known to have started, since the cluster did.
        boolean mayBeStarting = version == 0 && !prober.everHeard(subject) && prober.nowNs() - joinedAtNs < graceNs;
        switch (finding) {
            case ALIVE -> heardAgain(subject);
            case UNPROVEN -> {}
            case OBSERVER_CUT_OFF -> {
                joinedAtNs = prober.nowNs();
                outOfReach.add(subject);
                judge.missedMostPeers();
            }
            case SILENT -> diagnoses.give(subject, version, mayBeStarting ? Diagnosis.NOT_STARTED : Diagnosis.SILENT);
            case SILENT_WITH_OTHERS ->
                diagnoses.give(subject, version, mayBeStarting ? Diagnosis.NOT_STARTED : Diagnosis.SILENT_WITH_OTHERS);
        }
    }
}

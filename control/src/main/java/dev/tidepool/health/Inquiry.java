package dev.tidepool.health;

import dev.tidepool.env.Timeouts;
import dev.tidepool.rpc.Priority;
import dev.tidepool.topology.NodeInfo;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whose fault a missed heartbeat is. Peers try the suspect, and meanwhile the observer tries a few of the
 * suspect's neighbours, so that the first diagnosis on a dead rack does not look like a single death.
 */
final class Inquiry {
    /** With the observer they are seven, of which a zone of three holds at most three. */
    static final int PEERS = 6;

    /** Four of six peers can be dead by chance. Most of so many are silent only behind a cut. */
    private static final int WIDE_SAMPLE = 4 * PEERS;

    private static final int NEIGHBOURS = 5;

    /** Beyond its own ping, a peer gets one part in this many of the observer's patience: two of its round trips. */
    private static final int PATIENCE_PARTS = 4;

    private final Prober prober;
    private final Judge judge;
    private final NodeInfo suspect;
    private final Listener done;
    private final List<NodeInfo> peers;
    private final Supplier<List<NodeInfo>> wideSample;
    private final List<NodeInfo> rackMates;
    private final List<NodeInfo> zoneMates;
    private final Set<NodeInfo> unheard = new HashSet<>();
    private final Map<Integer, HealthMethods.Heartbeat> heartbeats = new LinkedHashMap<>();
    private List<NodeInfo> sampled = List.of();
    private int awaited;
    private int awaitedPeers;
    private boolean ended;
    private int confirmations;
    private boolean reached;

    interface Listener {
        /** The heartbeats are those of the other nodes that answered, by id. */
        void found(Finding finding, Map<Integer, HealthMethods.Heartbeat> heartbeats);
    }

    Inquiry(Prober prober, Judge judge, Ring ring, NodeInfo self, NodeInfo suspect, Listener done) {
        this.prober = prober;
        this.judge = judge;
        this.suspect = suspect;
        this.done = done;
        int start = prober.rpc.random().nextInt(ring.size());
        // Silent nodes are drawn too. Otherwise the small side of a cut would come to take itself for the cluster.
        Predicate<NodeInfo> other = node -> !node.equals(suspect) && !node.equals(self) && !judge.writtenOff(node.id());
        Predicate<NodeInfo> sameRack = node -> node.site().equals(suspect.site());
        Predicate<NodeInfo> sameZone =
                node -> node.site().zone().equals(suspect.site().zone());
        peers = judge.peers(start, PEERS, other);
        wideSample = () -> judge.peers(start, WIDE_SAMPLE, other);
        Predicate<NodeInfo> neighbour = other.and(node -> !judge.failedAlone(node.id()) && !judge.isLeaving(node.id()));
        rackMates = ring.after(start, NEIGHBOURS, sameRack.and(neighbour));
        // Another rack's earlier outage is no company. If the zone is failing bit by bit, the judge's tally shows it.
        Predicate<NodeInfo> recentNeighbour = neighbour.and(node -> !judge.longSilent(node.id()));
        zoneMates = ring.after(start, NEIGHBOURS, recentNeighbour.and(sameZone).and(sameRack.negate()));
    }

    void start(long patienceNs) {
        awaited = 1;
        awaitedPeers = peers.size();
        var question = new HealthMethods.Suspect(suspect.id());
        for (NodeInfo peer : peers) {
            prober.rpc.ask(
                    List.of(peer.id()),
                    HealthMethods.PROBE,
                    Priority.HEARTBEAT,
                    question,
                    Timeouts.SILENT_NS + patienceNs / PATIENCE_PARTS,
                    testimony -> heard(peer, testimony));
        }
        // A busy peer gives no testimony either, and must not pass for a sign of an outage or a cut.
        Stream.of(rackMates, zoneMates, peers).flatMap(List::stream).distinct().forEach(this::tryOther);
        prober.reach(suspect.id(), runs -> {
            reached |= runs;
            countDown();
        });
        prober.rpc.scheduler().after(Timeouts.SILENT_NS / 2, this::widenIfFewAnswer);
    }

    /** Nothing waits for these pings, so a real cut is found no later. */
    private void widenIfFewAnswer() {
        boolean isInDoubt = !areEnough(answering(peers)) || (seemsInCompany() && !halfSilent(rackMates));
        if (ended || reached || judge.cutOff() || !isInDoubt) {
            return;
        }
        sampled = wideSample.get();
        for (NodeInfo other : sampled) {
            if (!unheard.contains(other) && !heartbeats.containsKey(other.id()) && !judge.silent(other.id())) {
                ping(other, () -> {});
            }
        }
    }

    private int answering(List<NodeInfo> nodes) {
        return (int)
                nodes.stream().map(NodeInfo::id).filter(heartbeats::containsKey).count();
    }

    private void heard(NodeInfo peer, HealthMethods.@Nullable Testimony testimony) {
        if (testimony != null) {
            unheard.remove(peer);
            reached |= testimony.reached();
            confirmations += testimony.reached() ? 0 : 1;
        }
        awaitedPeers--;
        endIfSettled();
    }

    private void tryOther(NodeInfo other) {
        unheard.add(other);
        if (!judge.silent(other.id())) {
            awaited++;
            ping(other, this::countDown);
        }
    }

    private void ping(NodeInfo other, Runnable then) {
        prober.ping(other.id(), heartbeat -> {
            if (heartbeat != null) {
                unheard.remove(other);
                heartbeats.put(other.id(), heartbeat);
            }
            then.run();
        });
    }

    private void countDown() {
        awaited--;
        endIfSettled();
    }

    /** A peer that reaches the suspect says so long before most have given up, and a dead or stalled one never answers. */
    private void endIfSettled() {
        if (!ended && awaited == 0 && (awaitedPeers == 0 || 2 * confirmations > peers.size())) {
            ended = true;
            done.found(finding(), heartbeats);
        }
    }

    private Finding finding() {
        if (reached) {
            return Finding.ALIVE;
        }
        List<NodeInfo> missing = peers.stream().filter(unheard::contains).toList();
        if (!areEnough(confirmations)) {
            boolean inTouch = areEnough(peers.size() - missing.size()) || 2 * answering(sampled) > sampled.size();
            return inTouch ? Finding.UNPROVEN : Finding.OBSERVER_CUT_OFF;
        }
        boolean inCompany = judge.cutOff() || halfSilent(rackMates) || (seemsInCompany() && !areOnlyAFewSilent());
        return inCompany ? Finding.SILENT_WITH_OTHERS : Finding.SILENT;
    }

    private boolean seemsInCompany() {
        long newlyMissingPeers = peers.stream()
                .filter(peer -> unheard.contains(peer) && !judge.silent(peer.id()))
                .count();
        return newlyMissingPeers >= 2 || halfSilent(zoneMates);
    }

    /** In a small cluster, the first few that are asked often include all the dead. */
    private boolean areOnlyAFewSilent() {
        List<NodeInfo> inZone = sampled.stream()
                .filter(node -> node.site().zone().equals(suspect.site().zone()))
                .toList();
        return 4 * answering(sampled) > 3 * sampled.size() && 4 * answering(inZone) > 3 * inZone.size();
    }

    private boolean areEnough(int somePeers) {
        return somePeers > 0 && 2 * somePeers >= peers.size();
    }

    private boolean halfSilent(List<NodeInfo> neighbours) {
        var outage = new Outage();
        outage.add(suspect);
        neighbours.stream().filter(unheard::contains).forEach(outage::add);
        return outage.widelyCovers(neighbours.size() + 1, 2);
    }

    enum Finding {
        ALIVE,
        /** The peers are in reach, but too few could tell. */
        UNPROVEN,
        OBSERVER_CUT_OFF,
        SILENT,
        SILENT_WITH_OTHERS
    }
}

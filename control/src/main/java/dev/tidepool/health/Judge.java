package dev.tidepool.health;

import dev.tidepool.env.Scheduler;
import dev.tidepool.roster.NodeRole;
import dev.tidepool.roster.RosterView;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.topology.Site;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Decides, from the diagnoses and this node's own clock, which failed nodes to repair now and which to wait for. */
final class Judge {

    private static final int FLAPS_TO_WAIT = 2;

    private final RosterView roster;
    private final Scheduler scheduler;
    private final HealthSettings settings;
    private final IntConsumer onChange;
    private final Map<Integer, Failure> failures = new LinkedHashMap<>();
    private final Map<Integer, Return> returns = new HashMap<>();
    private Ring ring = new Ring(List.of());
    private long cutOffUntilNs;
    private long spreadingUntilNs;
    private long outageNewsUntilNs;
    private long rejoiningUntilNs;
    private @Nullable Long returnsUntilNs;
    private long reviewedAtNs;
    private boolean holdsExpected;
    private boolean cutOff;
    private boolean reviewDue;

    Judge(RosterView roster, Scheduler scheduler, HealthSettings settings, IntConsumer onChange) {
        this.roster = roster;
        this.scheduler = scheduler;
        this.settings = settings;
        this.onChange = onChange;
        cutOffUntilNs = spreadingUntilNs = outageNewsUntilNs = rejoiningUntilNs = reviewedAtNs = scheduler.nowNs();
    }

    void use(Ring next) {
        ring = next;
    }

    NodeState state(int node) {
        Failure failure = failures.get(node);
        return cutOff ? NodeState.HELD : failure == null ? NodeState.UP : failure.state;
    }

    boolean cutOff() {
        return cutOff;
    }

    boolean rejoining() {
        return rejoiningUntilNs - scheduler.nowNs() > 0;
    }

    Returns returns() {
        if (!holdsExpected || returnsUntilNs == null || scheduler.nowNs() - returnsUntilNs >= settings.graceNs()) {
            return Returns.NONE;
        }
        return returnsUntilNs - scheduler.nowNs() > 0 ? Returns.UNDER_WAY : Returns.STRAGGLERS;
    }

    Diagnosis diagnosis(int node) {
        Failure failure = failures.get(node);
        return failure == null ? Diagnosis.FIT : failure.diagnosis;
    }

    boolean silent(int node) {
        return diagnosis(node).silent();
    }

    /** The longest that any node which is held now will still be, or 0. */
    long holdLeftNs() {
        long mostNs = Math.max(HealthTimes.SETTLE_NS, holdNs());
        return failures.values().stream()
                .filter(failure -> failure.state == NodeState.HELD)
                .mapToLong(failure -> Math.max(0, failure.sinceNs + mostNs - scheduler.nowNs()))
                .max()
                .orElse(0);
    }

    /** Whether the node has been waited for as long as any is. */
    boolean writtenOff(int node) {
        Failure failure = failures.get(node);
        return failure != null && failure.writtenOff;
    }

    /** A drained node may be stopped at any time, so its silence is no sign of an outage or a cut. */
    boolean isLeaving(int node) {
        return roster.role(node) == NodeRole.DRAINING;
    }

    /** A fair sample of the cluster. Drained ones are asked only if too few others are left. */
    List<NodeInfo> peers(int start, int count, Predicate<NodeInfo> other) {
        Predicate<NodeInfo> counted = other.and(node -> !writtenOff(node.id()) && !failedAlone(node.id()));
        List<NodeInfo> staying = ring.after(start, count, counted.and(node -> !isLeaving(node.id())));
        return 2 * staying.size() >= Inquiry.PEERS ? staying : ring.after(start, count, counted);
    }

    /** Whether the node failed by itself, earlier, and so is no sign of an outage around a later failure. */
    boolean failedAlone(int node) {
        Failure failure = failures.get(node);
        return failure != null && failure.alone;
    }

    /** Whether the node has been silent for too long to have failed together with one that is only now missed. */
    boolean longSilent(int node) {
        Failure failure = failures.get(node);
        return failure != null
                && failure.diagnosis.silent()
                && scheduler.nowNs() - failure.sinceNs >= HealthTimes.APART_NS;
    }

    /** @param atStart whether the diagnosis may be from before this node's start */
    void heard(int node, Diagnosis diagnosis, boolean atStart) {
        Failure failure = failures.get(node);
        if (diagnosis == Diagnosis.FIT) {
            failures.remove(node);
            if (failure != null) {
                returns.put(node, new Return(scheduler.nowNs(), failure.recentReturns + 1));
                // A node that keeps coming back is no sign that those which stay away will.
                if (failure.expected && failure.recentReturns == 0) {
                    outageNewsUntilNs = scheduler.nowNs() + HealthTimes.AMID_RETURNS_NS;
                    long leftNs = returnsUntilNs == null ? 0 : Math.max(0, returnsUntilNs - scheduler.nowNs());
                    returnsUntilNs = scheduler.nowNs()
                            + Math.min(leftNs + HealthTimes.NEXT_RETURN_NS, HealthTimes.LAST_RETURN_NS);
                }
            }
        } else if (failure == null) {
            failures.put(node, begin(node, diagnosis, atStart));
        } else {
            failure.diagnosis = diagnosis;
        }
        // Nor is one that keeps going a sign that an outage spreads.
        if (diagnosis == Diagnosis.SILENT_WITH_OTHERS
                && Objects.requireNonNull(failures.get(node)).recentReturns == 0) {
            spreadingUntilNs = scheduler.nowNs() + HealthTimes.SETTLE_NS;
        }
        if ((diagnosis == Diagnosis.FIT) != (failure == null)) {
            onChange.accept(node);
        }
        // A review counts all failures, and a zone's come thick. Most news can wait for the next tick's.
        boolean pressing = diagnosis == Diagnosis.FIT ? cutOff || failures.isEmpty() : diagnosis == Diagnosis.SILENT;
        if (pressing && !reviewDue) {
            reviewDue = true;
            scheduler.soon(this::review);
        }
    }

    private Failure begin(int node, Diagnosis diagnosis, boolean atStart) {
        long nowNs = scheduler.nowNs();
        Return last = returns.remove(node);
        var failure = new Failure(
                diagnosis, nowNs, last != null && nowNs - last.atNs < HealthTimes.FLAP_NS ? last.inARow : 0);
        // Replacing a node that keeps coming back only adds to the load that most likely makes it flap.
        if (failure.recentReturns >= FLAPS_TO_WAIT) {
            failure.holdFor(nowNs, HealthTimes.FLAP_NS);
        }
        // A node that returns late from an outage finds too few still away to tell that there was one. The others'
        // grace for them has already begun.
        if (atStart && diagnosis == Diagnosis.SILENT_WITH_OTHERS) {
            failure.holdFor(nowNs, settings.graceNs() - HealthTimes.SETTLE_NS);
            failure.expected = holdsExpected = true;
            returnsUntilNs = nowNs + HealthTimes.NEXT_RETURN_NS;
        }
        return failure;
    }

    void missedMostPeers() {
        cutOffUntilNs = scheduler.nowNs() + HealthTimes.CUT_OFF_FOR_NS;
        review();
    }

    void reachedMostPeers() {
        cutOffUntilNs = scheduler.nowNs();
        review();
    }

    /** After a long pause the diagnoses are old, and are not acted on until there has been time to refresh them. */
    void resumed() {
        failures.values().forEach(failure -> failure.holdFor(scheduler.nowNs(), 2 * Scheduler.SECOND));
    }

    void review() {
        reviewDue = false;
        long nowNs = scheduler.nowNs();
        long elapsedNs = nowNs - reviewedAtNs;
        reviewedAtNs = nowNs;
        var tally = new Tally();
        failures.forEach((id, failure) -> {
            failure.alone |= failure.state == NodeState.DOWN && nowNs - failure.changedAtNs >= HealthTimes.APART_NS;
            tally.count(id, failure);
        });
        boolean wasCutOff = cutOff;
        cutOff = cutOffUntilNs - nowNs > 0 || tally.cluster.covers(ring.size(), 2);
        rejoiningUntilNs = wasCutOff && !cutOff ? nowNs + HealthTimes.SETTLE_NS : rejoiningUntilNs;
        long holdNs = failures.isEmpty() ? 0 : holdNs();
        var changed = new ArrayList<Integer>();
        if (failures.values().stream().anyMatch(failure -> failure.isInOutage() && !failure.expected)) {
            outageNewsUntilNs = nowNs + HealthTimes.SETTLE_NS;
        }
        // The storm of an outage, and the flood of news at its end, silence the slowest machines of the other racks.
        boolean amidOutage = outageNewsUntilNs - nowNs > 0 || rejoining();
        holdsExpected = false;
        failures.forEach((id, failure) -> {
            if (failure.isInOutage()) {
                failure.holdFor(nowNs, Math.max(HealthTimes.SETTLE_NS, settings.graceNs()));
                failure.expected = true;
            } else if (cutOff) {
                failure.holdFor(nowNs, HealthTimes.SETTLE_NS);
            } else if ((failure.diagnosis == Diagnosis.SILENT_WITH_OTHERS || amidOutage)
                    && failure.state != NodeState.DOWN) {
                // An outage is not judged while it still spreads: it may turn out to be most of the cluster. But if one
                // observer found the node silent alone, a slower one has most likely met the next death.
                long settlesInNs = failure.sinceNs + HealthTimes.SETTLE_NS - nowNs;
                failure.holdFor(
                        nowNs,
                        Math.max(settlesInNs, Math.min(spreadingUntilNs - nowNs, settlesInNs + HealthTimes.SETTLE_NS)));
            }
            if (cutOff) {
                // Silence that may be this node's own is not counted, or it would all fall due as the cut heals.
                failure.sinceNs = Math.min(nowNs, failure.sinceNs + elapsedNs);
            }
            long ageNs = nowNs - failure.sinceNs;
            failure.writtenOff |= ageNs >= Math.max(HealthTimes.SETTLE_NS, holdNs);
            boolean held = ageNs < leastWaitNs(failure.diagnosis) || failure.heldUntilNs - nowNs > 0;
            NodeState state = held && !failure.writtenOff ? NodeState.HELD : NodeState.DOWN;
            holdsExpected |= failure.expected && state == NodeState.HELD;
            if (state != failure.state) {
                failure.state = state;
                failure.changedAtNs = nowNs;
                changed.add(id);
            }
        });
        (cutOff == wasCutOff ? changed : roster.nodeIds()).forEach(onChange::accept);
    }

    private long holdNs() {
        long seconds = roster.number(RosterView.HOLD_SECONDS, -1);
        return seconds < 0 ? settings.holdNs() : Math.min(seconds, Integer.MAX_VALUE) * Scheduler.SECOND;
    }

    private long leastWaitNs(Diagnosis diagnosis) {
        return switch (diagnosis) {
            case NOT_STARTED -> settings.graceNs();
            // Nodes that share a failing disk or a busy machine do not report it in the same instant.
            case BAD_DISK -> Scheduler.SECOND;
            case SILENT, SILENT_WITH_OTHERS, FIT -> 0;
        };
    }

    /** The failures by rack and by zone, and the silent nodes of the whole cluster. */
    private final class Tally {
        final Outage cluster = new Outage();
        private final Map<Site, Rack> racks = new HashMap<>();
        private final Map<String, Outage> zones = new HashMap<>();

        void count(int id, Failure failure) {
            NodeInfo node = roster.node(id);
            if (node == null) {
                return;
            }
            Rack rack = racks.get(node.site());
            if (rack == null) {
                rack = enter(node.site());
            }
            failure.rack = rack;
            if (roster.role(id) == NodeRole.REMOVED) {
                return;
            }
            boolean givenUp = failure.writtenOff || isLeaving(id);
            note(rack.outage(), node, givenUp || failure.alone);
            note(rack.zoneOutage(), node, givenUp || failure.alone);
            if (failure.diagnosis.silent()) {
                note(cluster, node, givenUp);
            }
        }

        private Rack enter(Site site) {
            Outage zone = zones.computeIfAbsent(site.zone(), unused -> new Outage());
            var rack = new Rack(new Outage(), ring.rackSize(site), zone, ring.zoneSize(site.zone()));
            racks.put(site, rack);
            return rack;
        }

        private static void note(Outage outage, NodeInfo node, boolean givenUp) {
            if (givenUp) {
                outage.writeOff();
            } else {
                outage.add(node);
            }
        }
    }

    /** A rack's part of a tally. */
    private record Rack(Outage outage, int size, Outage zoneOutage, int zoneSize) {
        /** A third of a zone is an outage only for its failed racks: a lone death elsewhere is still repaired. */
        boolean inOutage() {
            return outage.widelyCovers(size, 2) || zoneOutage.widelyCovers(zoneSize, outage.takesRack(size) ? 3 : 2);
        }
    }

    private record Return(long atNs, int inARow) {}

    /** A node that is not fit. Its times are this node's own, from when the diagnosis arrived. */
    private static final class Failure {
        final int recentReturns;
        long sinceNs;
        Diagnosis diagnosis;
        NodeState state = NodeState.HELD;
        long changedAtNs;
        long heldUntilNs;
        boolean alone;

        /** Whether it has been held with its rack or zone. */
        boolean expected;

        boolean writtenOff;

        /** In the latest tally, if the node is known. */
        @Nullable
        Rack rack;

        Failure(Diagnosis diagnosis, long nowNs, int recentReturns) {
            this.recentReturns = recentReturns;
            this.diagnosis = diagnosis;
            sinceNs = heldUntilNs = nowNs;
        }

        boolean isInOutage() {
            return rack != null && !alone && rack.inOutage();
        }

        void holdFor(long nowNs, long durationNs) {
            heldUntilNs = nowNs + Math.max(heldUntilNs - nowNs, durationNs);
        }
    }
}

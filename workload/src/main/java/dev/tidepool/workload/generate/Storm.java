package dev.tidepool.workload.generate;

import dev.tidepool.csv.BadInputException;
import dev.tidepool.csv.Node;
import dev.tidepool.workload.format.FaultAction;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/** A rack or a zone drops off the network, the copies that survive promote, and then it returns. */
final class Storm {
    /** How long the first copies take to notice that their peer is gone. */
    private static final int NOTICE_MS = 50;
    /** Long enough after the last promote that none of them is helped by the return. */
    private static final int RETURN_AFTER_MS = 2000;

    private static final int SETTLE_MS = 1000;

    /** After waves, how long it takes a survivor to get a new copy going. */
    private static final Span ATTACH_AFTER = new Span(2000, 4000);

    /** After waves, the time in which all of the rack's copies ask. */
    private static final int RETURN_MS = 2000;

    /** After a power cut, when the copies ask. A storage server takes longer to boot than a node. */
    private static final Span BOOTED_AFTER = new Span(15_000, 25_000);

    /** All of the load rate would be a flood, which other workloads test. */
    private static final int HOT_SHARE_OF_LOAD = 10;

    enum Twist {
        WAVES,
        AT_ONCE,
        BURSTS,
        ATTACHES,
        PAUSED_NODE,
        COLD,
        HOT_READERS,
        NO_CONTROL_PLANE,
        WHOLE_ZONE,
        POWER_CUT
    }

    private final Script script;
    private final Set<Twist> twists;

    Storm(Script script, Twist... twists) {
        this.script = script;
        this.twists = Set.of(twists);
    }

    void write() {
        write(script.settings.warmupMs(), new Traffic(script));
    }

    void write(double cutMs, Traffic traffic) {
        Span promotes = Span.of(cutMs + NOTICE_MS, twists.contains(Twist.AT_ONCE) ? 0 : script.settings.spreadMs());
        boolean inWaves = twists.contains(Twist.WAVES);
        var outage = Span.of(
                cutMs, NOTICE_MS + script.settings.spreadMs() + (inWaves ? ATTACH_AFTER.toMs() : 0) + RETURN_AFTER_MS);
        Span aftermath = aftermathOf(outage);
        Map<String, List<Integer>> halved = halvedByEachPlace();
        int count = script.settings.failovers(
                twists.contains(Twist.WHOLE_ZONE) ? Failovers.ZONE_PERCENT : Failovers.RACK_PERCENT,
                halved.values().stream().mapToInt(List::size).max().orElseThrow());
        // The smallest place that is big enough, so that nearly all of its volumes fail over.
        var victim = halved.entrySet().stream()
                .filter(place -> place.getValue().size() >= count)
                .min(Comparator.comparingInt(place -> place.getValue().size()))
                .orElseThrow();

        var episodes = new Episodes(script);
        script.doom(victim.getKey());
        episodes.isolate(outage, victim.getKey());
        if (twists.contains(Twist.POWER_CUT)) {
            episodes.powerLoss(outage, "nodes:" + victim.getKey());
        }
        if (twists.contains(Twist.PAUSED_NODE)) {
            episodes.pause(outage, "node:" + neighbourOf(victim.getKey()).name());
        }
        if (twists.contains(Twist.NO_CONTROL_PLANE)) {
            episodes.between(new Span(0, aftermath.toMs()), FaultAction.STOP_CONTROL, FaultAction.START_CONTROL, "all");
        }
        var failovers = new Failovers(script);
        List<Integer> failing = script.someOf(victim.getValue(), count);
        if (inWaves) {
            failovers.ofSurvivors(failing, new Waves(promotes, script.random)::drawMs, false);
            failovers.thenAttach(ATTACH_AFTER);
            failovers.lostCopiesReturn(aftermath);
        } else {
            failovers.ofSurvivors(
                    failing, () -> promotes.at(script.random.nextDouble()), twists.contains(Twist.BURSTS));
            if (twists.contains(Twist.ATTACHES)) {
                failovers.thenAttach();
            }
            failovers.deposedPrimariesReturn(aftermath);
        }
        traffic.background(new Span(twists.contains(Twist.COLD) ? promotes.fromMs() : 0, aftermath.toMs()));
        if (twists.contains(Twist.HOT_READERS)) {
            traffic.hotReaders(
                    promotes,
                    script.settings.loadRate() / HOT_SHARE_OF_LOAD,
                    failing.stream().mapToInt(Integer::intValue));
        }
        if (twists.contains(Twist.POWER_CUT)) {
            traffic.audit(aftermath.toMs());
        }
    }

    /** When the copies that were lost ask. */
    private Span aftermathOf(Span outage) {
        if (twists.contains(Twist.POWER_CUT)) {
            return Span.of(outage.toMs() + BOOTED_AFTER.fromMs(), BOOTED_AFTER.lengthMs());
        }
        return twists.contains(Twist.WAVES)
                ? Span.of(outage.toMs() + NOTICE_MS, RETURN_MS)
                : Span.of(outage.toMs() + SETTLE_MS, script.settings.spreadMs() / 2.0);
    }

    /** Of the racks or zones that have nodes. */
    private Map<String, List<Integer>> halvedByEachPlace() {
        if (twists.contains(Twist.WHOLE_ZONE) && script.settings.zones() < 2) {
            throw new BadInputException("a zone can only die if --zones is at least 2");
        }
        Map<String, List<Integer>> halved = new LinkedHashMap<>();
        for (Node node : script.fleet.nodes()) {
            String place = twists.contains(Twist.WHOLE_ZONE) ? "zone:" + node.zone() : "rack:" + node.rack();
            halved.computeIfAbsent(place, first -> Failovers.halvedBy(script, place));
        }
        return halved;
    }

    /** A node that survives, in the rack's zone if there is one: it is in the most cells that fail over. */
    private Node neighbourOf(String rack) {
        List<Node> nodes = script.fleet.nodes();
        BitSet lost = script.fleet.select(rack).nodes();
        String zone = nodes.get(lost.nextSetBit(0)).zone();
        return IntStream.range(0, nodes.size())
                .filter(index -> !lost.get(index))
                .mapToObj(nodes::get)
                .min(Comparator.comparing(node -> !node.zone().equals(zone)))
                .orElseThrow();
    }
}

package dev.tidepool.workload.generate;

import dev.tidepool.csv.Node;
import dev.tidepool.workload.format.Fault;
import dev.tidepool.workload.format.FaultAction;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;

/** Faults that begin and end within a span, and leave the cluster as they found it. */
final class Episodes {
    private static final int FLAPS = 10;
    private static final int LOSS_PERCENT = 20;
    private static final int DELAY_MS = 50;
    private static final int SLOW_SYNC_MS = 500;

    private final Script script;

    Episodes(Script script) {
        this.script = script;
    }

    static String selector(List<Node> nodes) {
        return nodes.stream().map(node -> "node:" + node.name()).collect(Collectors.joining("|"));
    }

    String anyNode() {
        return "node:" + script.anyOf(script.fleet.nodes()).name();
    }

    String anyMachine() {
        return "machine:" + script.anyOf(script.fleet.nodes()).machine();
    }

    /** One that has nodes. */
    String anyRack() {
        return "rack:" + script.anyOf(script.fleet.nodes()).rack();
    }

    String anyZone() {
        return "zone:" + script.anyOf(script.fleet.nodes()).zone();
    }

    /** The nodes of one zone first, as those share the most cells. */
    List<Node> neighbours() {
        List<Node> nodes = new ArrayList<>(script.someOf(script.fleet.nodes(), Integer.MAX_VALUE));
        nodes.sort(Comparator.comparing(Node::zone));
        return nodes;
    }

    void between(Span span, FaultAction begin, FaultAction end, String target) {
        script.fault(span.fromMs(), begin, target);
        script.fault(span.toMs(), end, target);
    }

    void crash(Span span, String nodes) {
        between(span, FaultAction.KILL, FaultAction.RESTART, nodes);
    }

    void powerLoss(Span span, String nodes) {
        between(span, FaultAction.POWER_LOSS, FaultAction.RESTART, nodes);
    }

    /** One rack after another, each down for half of its turn. */
    void rollingPowerLoss(Span span) {
        List<String> racks =
                script.fleet.nodes().stream().map(Node::rack).distinct().toList();
        for (int i = 0; i < racks.size(); i++) {
            powerLoss(span.part((double) i / racks.size(), (i + 0.5) / racks.size()), "nodes:rack:" + racks.get(i));
        }
    }

    void pause(Span span, String nodes) {
        between(span, FaultAction.PAUSE, FaultAction.RESUME, nodes);
    }

    void drain(Span span, String nodes) {
        between(span, FaultAction.DRAIN, FaultAction.UNDRAIN, nodes);
    }

    void slowDisk(Span span, String nodes) {
        script.fault(span.fromMs(), FaultAction.SLOW_DISK, nodes, "", SLOW_SYNC_MS);
        script.fault(span.toMs(), FaultAction.SLOW_DISK, nodes, "", 0);
    }

    /** The nodes run on for the first half, and come back without it. */
    void oldDisk(Span span, String nodes) {
        script.fault(span.fromMs(), FaultAction.SNAPSHOT, nodes);
        between(span.part(0.5, 1), FaultAction.KILL, FaultAction.RESTART_OLD, nodes);
    }

    void emptyDisk(Span span, String nodes) {
        between(span.part(0.5, 1), FaultAction.KILL, FaultAction.RESTART_EMPTY, nodes);
    }

    void staleDiscovery(Span span) {
        between(span, FaultAction.FREEZE_DISCOVERY, FaultAction.THAW_DISCOVERY, "all");
        script.fault(span.at(0.5), FaultAction.FORGET, anyZone());
    }

    void isolate(Span span, String target) {
        cutBothWays(span, target, "all", Fault.ALL_PERCENT);
    }

    void oneSidedCut(Span span, String from, String to) {
        script.fault(span.fromMs(), FaultAction.CUT, from, to, Fault.ALL_PERCENT);
        heal(span);
    }

    /** Two racks lose each other, and both still reach the rest. */
    void partialCut(Span span) {
        List<String> racks = neighbours().stream()
                .map(node -> "rack:" + node.rack())
                .distinct()
                .toList();
        cutBothWays(span, racks.get(0), racks.get(1), Fault.ALL_PERCENT);
    }

    /** Half of a zone's racks lose the other half. */
    void splitZone(Span span) {
        String zone = script.anyOf(script.fleet.nodes()).zone();
        List<String> racks = script.fleet.servers().stream()
                .filter(server -> server.zone().equals(zone))
                .map(server -> "rack:" + server.rack())
                .distinct()
                .toList();
        List<String> mixed = script.someOf(racks, racks.size());
        int half = mixed.size() / 2;
        cutBothWays(
                span,
                String.join("|", mixed.subList(0, half)),
                String.join("|", mixed.subList(half, mixed.size())),
                Fault.ALL_PERCENT);
    }

    void lossyCut(Span span, String target) {
        cutBothWays(span, target, "all", LOSS_PERCENT);
    }

    void delay(Span span, String target) {
        script.fault(span.fromMs(), FaultAction.DELAY, target, "all", DELAY_MS);
        heal(span);
    }

    void flap(Span span, String target) {
        for (int i = 0; i < FLAPS; i++) {
            isolate(span.part((double) i / FLAPS, (i + 0.5) / FLAPS), target);
        }
    }

    /** It takes a row for each node: a cut spares the parties that are on both of its sides. */
    void cutNodesApart(Span span) {
        for (Node node : script.fleet.nodes()) {
            script.fault(span.fromMs(), FaultAction.CUT, "node:" + node.name(), "nodes:all", Fault.ALL_PERCENT);
        }
        heal(span);
    }

    private void cutBothWays(Span span, String one, String other, int percent) {
        script.fault(span.fromMs(), FaultAction.CUT, one, other, percent);
        script.fault(span.fromMs(), FaultAction.CUT, other, one, percent);
        heal(span);
    }

    private void heal(Span span) {
        script.fault(span.toMs(), FaultAction.HEAL, "all");
    }
}

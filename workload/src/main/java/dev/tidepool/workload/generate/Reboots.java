package dev.tidepool.workload.generate;

import dev.tidepool.csv.Node;
import dev.tidepool.workload.format.Fault;
import dev.tidepool.workload.format.FaultAction;
import java.util.List;

/** Power cuts after which some members of a cell are missing, and which need no operator all the same. */
final class Reboots {
    private static final int MINORITY = 3;

    /** Longer than witnesses can miss a node and still confirm its disk. */
    private static final int OUT_OF_TOUCH_MS = 3000;

    private final Script script;
    private final Episodes episodes;
    private final List<Node> nodes;

    Reboots(Script script, Episodes episodes) {
        this.script = script;
        this.episodes = episodes;
        nodes = episodes.neighbours();
    }

    void threeStayDown(Span span) {
        script.fault(span.fromMs(), FaultAction.POWER_LOSS, "nodes:all");
        script.fault(span.at(0.1), FaultAction.RESTART, Episodes.selector(nodes.subList(MINORITY, nodes.size())));
    }

    void threeReturnEmpty(Span span) {
        threeStayDown(span);
        script.fault(span.at(0.1), FaultAction.RESTART_EMPTY, Episodes.selector(nodes.subList(0, MINORITY)));
    }

    /** The node that dies is a neighbour of the one that has just lost power. */
    void deathWhileRolling(Span span) {
        List<Node> rebooting = nodes.subList(1, nodes.size());
        script.fault(span.at(0.25 / rebooting.size()), FaultAction.KILL, Episodes.selector(nodes.subList(0, 1)));
        for (int i = 0; i < rebooting.size(); i++) {
            episodes.powerLoss(
                    span.part((double) i / rebooting.size(), (i + 0.5) / rebooting.size()),
                    Episodes.selector(rebooting.subList(i, i + 1)));
        }
    }

    /** A zone's nodes lose their network and then their power. All but two boot while the zone is still cut off. */
    void switchesFirst(Span span) {
        String name = nodes.get(0).zone();
        List<Node> zone =
                nodes.stream().filter(node -> node.zone().equals(name)).toList();
        double offMs = span.fromMs() + Math.min(OUT_OF_TOUCH_MS, span.lengthMs() / 2);
        for (Node node : zone) {
            script.fault(span.fromMs(), FaultAction.CUT, "node:" + node.name(), "all", Fault.ALL_PERCENT);
        }
        script.fault(offMs, FaultAction.POWER_LOSS, Episodes.selector(zone));
        script.fault(offMs, FaultAction.HEAL, "all");
        episodes.isolate(new Span(offMs, span.toMs()), "zone:" + name);
        if (zone.size() > 2) {
            script.fault(offMs, FaultAction.RESTART, Episodes.selector(zone.subList(2, zone.size())));
        }
    }

    /** Three neighbours run on after their images were taken, and are put back on them behind a reboot. */
    void threeReturnOld(Span span) {
        String old = Episodes.selector(nodes.subList(0, MINORITY));
        script.fault(span.fromMs(), FaultAction.SNAPSHOT, old);
        episodes.between(span.part(0.4, 0.5), FaultAction.POWER_LOSS, FaultAction.RESTART_OLD, old);
    }
}

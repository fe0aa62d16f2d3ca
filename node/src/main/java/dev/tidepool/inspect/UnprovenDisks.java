package dev.tidepool.inspect;

import dev.tidepool.topology.NodeInfo;
import dev.tidepool.topology.Site;
import dev.tidepool.topology.Words;
import dev.tidepool.witness.DiskCheck.Finding;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The way out for cells in which enough members answer, but too few disks are proven.
 *
 * @param findings of those members, by name
 * @param fleet all nodes, so that many of them can be named by their racks or zones
 * @param anyAbsent whether those cells have a member that may come back
 */
record UnprovenDisks(Map<String, Finding> findings, List<NodeInfo> fleet, boolean anyAbsent) {
    /** An operator can still check so many names in a command. */
    private static final int MOST_NAMED = 12;

    /** The one command that frees the cells, if a vouch would. */
    @Nullable
    String vouchCommand() {
        return toVouchFor().isEmpty() ? null : Words.vouchCommand(targets(toVouchFor()));
    }

    private List<String> targets(List<String> names) {
        if (names.size() <= MOST_NAMED) {
            return names;
        }
        List<Site> sites = fleet.stream().map(NodeInfo::site).distinct().toList();
        List<String> racks =
                scopes(names, node -> new Scope(Scope.Level.RACK, node.site().nameAmong(sites)));
        return racks.size() <= MOST_NAMED
                ? racks
                : scopes(names, node -> new Scope(Scope.Level.ZONE, node.site().zone()));
    }

    private List<String> scopes(List<String> names, Function<NodeInfo, Scope> scopeOf) {
        return fleet.stream()
                .filter(node -> names.contains(node.name()))
                .map(scopeOf)
                .map(Scope::toString)
                .distinct()
                .sorted()
                .toList();
    }

    /** None while evidence is still coming in, and never a copy: only its operator knows whether that is the latest. */
    private List<String> toVouchFor() {
        return asking().isEmpty()
                ? named(found -> found == Finding.SUSPECT || found == Finding.UNWITNESSED)
                : List.of();
    }

    List<String> toRecoverFrom() {
        return asking().isEmpty() ? named(Finding.COPY::equals) : List.of();
    }

    List<Advice> advice() {
        var advice = new ArrayList<Advice>();
        String vouch = vouchCommand();
        if (vouch != null) {
            advice.add(Advice.urgent(
                            "Cells have too few members to rule out an old disk among the rebooted: "
                                    + Words.some(toVouchFor()) + ".",
                            (anyAbsent
                                            ? "Start any silent node first, which needs no trust. If that is not possible, and"
                                            : "No member is left to start. If")
                                    + " these disks were never restored, rolled back or cloned, this frees their cells:")
                    .run(vouch));
        }
        if (!toRecoverFrom().isEmpty()) {
            advice.add(Advice.urgent(
                            "The data folders of " + Words.some(toRecoverFrom())
                                    + " are copies or partly unreadable, or a chown or chmod changed their files.",
                            "They may lack later failovers, so they do not vote. If only owners or modes changed, and nothing"
                                    + " was restored or is called damaged in their logs, `"
                                    + Words.vouchCommand(targets(toRecoverFrom()))
                                    + " --moved` frees their cells. For copies whose originals exist, start the nodes on"
                                    + " those. Otherwise recover the cells from the copies, in epochs that were never used."
                                    + " This lists them, and changes nothing:")
                    .run(Words.RECOVER_COMMAND));
        }
        if (advice.isEmpty() && !findings.isEmpty()) {
            advice.add(Advice.urgent(
                    "Cells wait while their members ask witnesses about their disks.",
                    "That ends seconds after the nodes' witnesses have started. A zone that rebooted as a whole must also"
                            + " reach a node of another zone. If it cannot, and its disks were never restored, rolled back"
                            + " or cloned, `" + Words.vouchCommand(List.of("zone:NAME")) + "` frees its cells."));
        }
        return advice;
    }

    private List<String> asking() {
        return named(Finding.ASKING::equals);
    }

    private List<String> named(Predicate<Finding> wanted) {
        return findings.keySet().stream()
                .filter(node -> wanted.test(findings.get(node)))
                .sorted()
                .toList();
    }
}

package dev.tidepool.cli.admin;

import dev.tidepool.csv.Node;
import dev.tidepool.csv.Server;
import dev.tidepool.roster.RosterView;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.topology.Site;
import dev.tidepool.topology.Words;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.TreeSet;

/** Says how a founded cluster differs from the files that {@code init} was given, as it only ever adds. */
final class UnappliedRows {
    private final List<String> notes = new ArrayList<>();

    private UnappliedRows() {}

    /** A sentence for each kind of difference. With no servers given, none is missed. */
    static List<String> of(RosterView roster, List<Node> nodes, List<Server> servers) {
        var rows = new UnappliedRows();
        rows.compareNodes(roster, nodes);
        if (!servers.isEmpty()) {
            rows.compareServers(roster, servers);
        }
        return rows.notes;
    }

    private void compareNodes(RosterView roster, List<Node> nodes) {
        var changed = new ArrayList<String>();
        var withoutRow = new TreeSet<String>();
        roster.nodes().forEach(node -> withoutRow.add(node.name()));
        for (Node row : nodes) {
            withoutRow.remove(row.name());
            NodeInfo listed = roster.node(row.name());
            NodeInfo given = Topology.infoOf(row);
            if (listed != null && !listed.equals(given.in(roster.renamed(given.site())))) {
                changed.add(row.name() + " (" + listed.labels() + ", " + listed.address() + ")");
            }
        }
        note("nodes stay as they are listed", changed, "A node takes its new row when it is restarted");
        note("nodes have no row, and stay", withoutRow, "`tidepool drain` and `tidepool remove` take a node out");
    }

    private void compareServers(RosterView roster, List<Server> servers) {
        var changed = new ArrayList<String>();
        var withoutRow = new TreeSet<>(roster.servers().keySet());
        for (Server row : servers) {
            withoutRow.remove(row.name());
            Site listed = roster.server(row.name());
            if (!roster.renamed(Topology.siteOf(row)).equals(listed)) {
                changed.add(row.name() + " (" + (listed == null ? "removed" : listed.fullName()) + ")");
            }
        }
        note("servers stay as they are listed", changed, "`tidepool add-servers` applies their rows");
        note("servers have no row, and stay", withoutRow, "`tidepool remove-server` takes a server out");
    }

    private void note(String what, Collection<String> names, String remedy) {
        if (!names.isEmpty()) {
            notes.add("these " + what + ": " + Words.some(List.copyOf(names)) + ". " + remedy + ".");
        }
    }
}

package dev.tidepool.cli.admin;

import dev.tidepool.cell.Seat;
import dev.tidepool.cli.console.Console;
import dev.tidepool.csv.BadInputException;
import dev.tidepool.csv.Node;
import dev.tidepool.csv.Server;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.roster.RosterView;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.topology.Site;
import dev.tidepool.topology.Words;
import dev.tidepool.transport.AddressBook;
import dev.tidepool.transport.ClusterFile;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;

/** Turns the rows of a topology file into what the roster holds. */
public final class Topology {
    /** Each seed that is down costs a newcomer one retry, and one that answers is enough. */
    private static final int MAX_SEEDS = 12;

    private Topology() {}

    /** Refuses what the roster would refuse, or a cluster too small for one cell. */
    public static void check(List<Node> nodes, List<Server> servers) {
        if (nodes.size() < Seat.PER_CELL || nodes.size() > RosterView.MAX_NODES) {
            throw new BadInputException(
                    "a cluster has " + Seat.PER_CELL + " to " + RosterView.MAX_NODES + " nodes, not " + nodes.size());
        }
        var namesById = new HashMap<Integer, String>();
        for (Node node : nodes) {
            String twin = namesById.put(NodeInfo.idOf(node.name()), node.name());
            if (twin != null) {
                throw new BadInputException(
                        "nodes '" + twin + "' and '" + node.name() + "' hash to one id; rename one");
            }
        }
        additionOf(nodes, servers);
    }

    /** Reads a topology file in which every node has an address. */
    public static List<Node> readAddressed(Path file) {
        return requireAddresses(file, Node.read(file));
    }

    public static List<Node> requireAddresses(Path file, List<Node> nodes) {
        for (Node node : nodes) {
            if (node.address().isEmpty()) {
                throw new BadInputException(
                        file + ": node '" + node.name() + "' needs host:port in an 'address' column");
            }
        }
        return nodes;
    }

    public static RosterChange additionOf(List<Node> nodes, List<Server> servers) {
        var change = new RosterChange();
        nodes.forEach(node -> naming(node.name(), () -> change.addNode(infoOf(node))));
        servers.forEach(server -> naming(server.name(), () -> change.addServer(server.name(), siteOf(server))));
        servers.stream()
                .filter(server -> !server.address().isEmpty())
                .forEach(server -> naming(server.name(), () -> {
                    var unused = AddressBook.parse(server.address());
                    change.setAddress(server.name(), server.address());
                }));
        return change;
    }

    /** Points out the servers' zones and racks that have no node: a typing error, or cells that are far from their copies. */
    public static void noteSitesWithoutNodes(Operator operator, List<Server> servers, Console console) {
        operator.fetchRoster();
        List<NodeInfo> nodes = operator.fromRoster(RosterView::nodes);
        List<Site> sites = operator.fromRoster(roster ->
                servers.stream().map(Topology::siteOf).map(roster::renamed).toList());
        var zones = new TreeSet<String>();
        var racks = new TreeSet<String>();
        sites.forEach(site -> zones.add(site.zone()));
        nodes.forEach(node -> zones.remove(node.site().zone()));
        sites.stream().filter(site -> !zones.contains(site.zone())).forEach(site -> racks.add(site.rack()));
        nodes.forEach(node -> racks.remove(node.site().rack()));
        noteWithoutNodes("zone", zones, console);
        noteWithoutNodes("rack", racks, console);
    }

    private static void noteWithoutNodes(String kind, Set<String> names, Console console) {
        if (!names.isEmpty()) {
            console.note("note: no node is in " + Words.count(names.size(), kind) + " of these servers: "
                    + Words.some(List.copyOf(names))
                    + ". Servers there cannot fail over while their " + kind
                    + " is cut off. Check the spelling, or add nodes.");
        }
    }

    public static NodeInfo infoOf(Node node) {
        return new NodeInfo(node.name(), new Site(node.zone(), node.rack()), node.machine(), node.address());
    }

    public static Site siteOf(Server server) {
        return new Site(server.zone(), server.rack());
    }

    /** Takes nodes from the zones in turn, and within a zone from the racks in turn, so that no outage takes all. */
    public static List<ClusterFile.Seed> seedsOf(List<Node> nodes) {
        return inTurns(inTurns(nodes, Node::rack), Node::zone).stream()
                .limit(MAX_SEEDS)
                .map(node -> new ClusterFile.Seed(node.name(), node.address()))
                .toList();
    }

    private static List<Node> inTurns(List<Node> nodes, Function<Node, String> group) {
        var taken = new HashMap<String, Integer>();
        var turns = new HashMap<Node, Integer>();
        nodes.forEach(node -> turns.put(node, taken.merge(group.apply(node), 1, Integer::sum)));
        return nodes.stream().sorted(Comparator.comparing(turns::get)).toList();
    }

    /** Says whose name or label was refused. */
    static void naming(String name, Runnable check) {
        try {
            check.run();
        } catch (IllegalArgumentException e) {
            throw new BadInputException("'" + name + "': " + e.getMessage(), e);
        }
    }
}

package dev.tidepool.workload.format;

import dev.tidepool.csv.BadInputException;
import dev.tidepool.csv.Node;
import dev.tidepool.csv.Server;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** The nodes and storage servers of a workload, each numbered by its place in its file. Thread-safe. */
public final class Fleet {
    private final List<Node> nodes;
    private final List<Server> servers;

    private final Map<String, Integer> serverIndexes = new HashMap<>();
    private final Map<String, Selection> selections = new ConcurrentHashMap<>();

    public Fleet(List<Node> nodes, List<Server> servers) {
        this.nodes = List.copyOf(nodes);
        this.servers = List.copyOf(servers);

        servers.forEach(server -> serverIndexes.put(server.name(), serverIndexes.size()));
    }

    public static Fleet read(Path nodesFile, Path serversFile) {
        return new Fleet(Node.read(nodesFile), Server.read(serversFile));
    }

    public List<Node> nodes() {
        return nodes;
    }

    public List<Server> servers() {
        return servers;
    }

    /** The server's index, or -1. */
    public int serverIndex(String name) {
        return serverIndexes.getOrDefault(name, -1);
    }

    /** The fleet's own copy of a server's name, so that millions of rows share it. */
    String knownServer(String name) {
        int index = serverIndex(name);
        if (index < 0) {
            throw new BadInputException("server '" + name + "' is not in " + Workload.SERVERS_FILE);
        }
        return servers.get(index).name();
    }

    /** Resolves a selector such as {@code nodes:rack:r1|server:s7}. A name that the fleet lacks is an error. */
    public Selection select(String selector) {
        return selections.computeIfAbsent(selector, this::resolve);
    }

    private Selection resolve(String selector) {
        var union = new Selection(selector, new BitSet(), new BitSet());
        for (String term : selector.split("\\|", -1)) {
            Selection part = resolveTerm(term.strip());
            union.nodes().or(part.nodes());
            union.servers().or(part.servers());
        }
        return union;
    }

    private Selection resolveTerm(String term) {
        int colon = term.indexOf(':');
        String kind = term.substring(0, colon + 1).toLowerCase(Locale.ROOT);
        String name = term.substring(colon + 1).strip();
        if (kind.isEmpty() && name.equalsIgnoreCase("all")) {
            return where(term, node -> true, server -> true);
        }
        if (kind.equals("nodes:")) {
            return new Selection(term, resolveTerm(name).nodes(), new BitSet());
        }
        Selection found = switch (kind) {
            case "node:" -> where(term, node -> node.name().equals(name), server -> false);
            case "machine:" -> where(term, node -> node.machine().equals(name), server -> false);
            case "rack:" -> rack(term, name);
            case "zone:" ->
                where(
                        term,
                        node -> node.zone().equals(name),
                        server -> server.zone().equals(name));
            case "server:" -> where(term, node -> false, server -> server.name().equals(name));
            default ->
                throw new BadInputException("'" + term + "' is not a selector; use node:N, machine:M, rack:R, rack:Z/R,"
                        + " zone:Z, server:S, all or nodes:SELECTOR, joined by |");
        };
        if (found.nodes().isEmpty() && found.servers().isEmpty()) {
            throw new BadInputException(
                    "'" + term + "' names nothing in " + Workload.NODES_FILE + " or " + Workload.SERVERS_FILE);
        }
        return found;
    }

    private Selection rack(String term, String name) {
        BiPredicate<String, String> named = (zone, rack) -> name.equals(rack) || name.equals(zone + "/" + rack);
        Selection found = where(
                term, node -> named.test(node.zone(), node.rack()), server -> named.test(server.zone(), server.rack()));
        var zones = new TreeSet<String>();
        found.nodes().stream().forEach(node -> zones.add(nodes.get(node).zone()));
        found.servers().stream().forEach(server -> zones.add(servers.get(server).zone()));
        if (zones.size() > 1) {
            throw new BadInputException("'" + term + "' could mean a rack in any of the zones "
                    + String.join(", ", zones) + "; write rack:ZONE/NAME");
        }
        return found;
    }

    private Selection where(String term, Predicate<Node> nodeTest, Predicate<Server> serverTest) {
        return new Selection(term, matching(nodes, nodeTest), matching(servers, serverTest));
    }

    private static <T> BitSet matching(List<T> parties, Predicate<T> test) {
        var matches = new BitSet();
        IntStream.range(0, parties.size())
                .filter(i -> test.test(parties.get(i)))
                .forEach(matches::set);
        return matches;
    }
}

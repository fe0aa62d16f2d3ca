package dev.tidepool.inspect;

import dev.tidepool.topology.NodeInfo;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds the machines, racks and zones that go by several names. Whoever stops one name stops them all. */
final class Aliases {
    /** A trial cluster has all its pretended machines here. */
    private static final Set<String> TRIAL_HOSTS = Set.of("", "127.0.0.1", "localhost", "[::1]");

    private Aliases() {}

    /** The scopes, and every other name of the places that they name. */
    static List<Scope> widen(List<Scope> scopes, List<NodeInfo> nodes, Collection<Vitals> vitals) {
        var all = new LinkedHashSet<>(scopes);
        List<Place> places =
                scopes.isEmpty() ? List.of() : places(nodes, vitals).toList();
        for (boolean grew = true; grew; ) {
            grew = false;
            for (Place place : places) {
                grew |= all.stream().anyMatch(place::isNamedBy) && all.addAll(place.names());
            }
        }
        return List.copyOf(all);
    }

    /** The names of each place that has several. */
    static List<List<Scope>> among(List<NodeInfo> nodes, Collection<Vitals> vitals) {
        return places(nodes, vitals).map(Place::names).distinct().toList();
    }

    private static Stream<Place> places(List<NodeInfo> nodes, Collection<Vitals> vitals) {
        Set<Integer> owners = vitals.stream()
                .filter(own -> own.facts().number(Fact.OWNS_ADDRESS, 0) == 1)
                .map(Vitals::node)
                .collect(Collectors.toSet());
        Set<String> machines = nodes.stream()
                .filter(node -> owners.contains(node.id()))
                .map(Aliases::hostOf)
                .filter(host -> !TRIAL_HOSTS.contains(host))
                .collect(Collectors.toSet());
        List<NodeInfo> hosted =
                nodes.stream().filter(node -> machines.contains(hostOf(node))).toList();
        return Stream.of(
                        sharing(Scope.Level.MACHINE, nodes, NodeInfo::machine),
                        sharing(Scope.Level.MACHINE, hosted, Aliases::hostOf),
                        sharing(Scope.Level.RACK, nodes, node -> node.site().fullName()),
                        sharing(Scope.Level.ZONE, nodes, node -> node.site().zone()))
                .flatMap(Function.identity())
                .filter(place -> place.names().size() > 1);
    }

    private static Stream<Place> sharing(Scope.Level level, List<NodeInfo> nodes, Function<NodeInfo, String> trait) {
        return nodes.stream()
                .collect(Collectors.groupingBy(
                        node -> trait.apply(node).toLowerCase(Locale.ROOT), TreeMap::new, Collectors.toList()))
                .values()
                .stream()
                .map(members -> new Place(level, members));
    }

    private static String hostOf(NodeInfo node) {
        return node.address()
                .substring(0, Math.max(0, node.address().lastIndexOf(':')))
                .toLowerCase(Locale.ROOT);
    }

    private record Place(Scope.Level level, List<NodeInfo> nodes) {
        boolean isNamedBy(Scope scope) {
            return scope.level() == level && nodes.stream().anyMatch(scope::covers);
        }

        List<Scope> names() {
            return nodes.stream()
                    .map(this::label)
                    .distinct()
                    .sorted()
                    .map(name -> new Scope(level, name))
                    .toList();
        }

        private String label(NodeInfo node) {
            return switch (level) {
                case MACHINE -> node.machine();
                case RACK -> node.site().fullName();
                case ZONE -> node.site().zone();
                case NODE, SERVER -> node.name();
            };
        }
    }
}

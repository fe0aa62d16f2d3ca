package dev.tidepool.cli.rollout;

import dev.tidepool.inspect.Scope;
import dev.tidepool.inspect.StatusReport.NodeStatus;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.topology.Site;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/** A node or a machine: what the operator's command is given the name of. */
public record Unit(Scope scope, List<NodeStatus> nodes) {
    /** What a unit is. */
    public enum Kind {
        NODE(Scope.Level.NODE, NodeStatus::node),
        MACHINE(Scope.Level.MACHINE, NodeStatus::machine);

        private final Scope.Level level;

        @SuppressWarnings("ImmutableEnumChecker")
        private final Function<NodeStatus, String> name;

        Kind(Scope.Level level, Function<NodeStatus, String> name) {
            this.level = level;
            this.name = name;
        }

        List<Unit> among(List<NodeStatus> nodes) {
            return nodes.stream()
                    .collect(Collectors.groupingBy(name, LinkedHashMap::new, Collectors.toList()))
                    .entrySet()
                    .stream()
                    .map(unit -> new Unit(new Scope(level, unit.getKey()), unit.getValue()))
                    .toList();
        }
    }

    String name() {
        return scope.name();
    }

    boolean hasAnyOf(List<Integer> ids) {
        return ids().stream().anyMatch(ids::contains);
    }

    List<Integer> ids() {
        return nodes.stream().map(node -> NodeInfo.idOf(node.node())).toList();
    }

    Site site() {
        return new Site(nodes.get(0).zone(), nodes.get(0).rack());
    }

    boolean isSilent() {
        return nodes.stream().noneMatch(NodeStatus::answers);
    }

    boolean hasQuarantine() {
        return nodes.stream().anyMatch(node -> node.quarantined() > 0);
    }

    /** Only its nodes that answer, or only those that do not. */
    Unit part(boolean answering) {
        return new Unit(
                scope,
                nodes.stream().filter(node -> node.answers() == answering).toList());
    }

    static Set<Integer> idsOf(List<Unit> units) {
        return units.stream().flatMap(unit -> unit.ids().stream()).collect(Collectors.toSet());
    }

    static Set<String> nodeNamesOf(List<Unit> units) {
        return units.stream()
                .flatMap(unit -> unit.nodes.stream())
                .map(NodeStatus::node)
                .collect(Collectors.toSet());
    }

    static List<Scope> scopes(List<Unit> units) {
        return units.stream().map(Unit::scope).toList();
    }

    static List<String> names(List<Unit> units) {
        return units.stream().map(Unit::name).toList();
    }
}

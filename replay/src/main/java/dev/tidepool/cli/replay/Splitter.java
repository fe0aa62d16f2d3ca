package dev.tidepool.cli.replay;

import dev.tidepool.cli.admin.Topology;
import dev.tidepool.csv.BadInputException;
import dev.tidepool.csv.Node;
import dev.tidepool.csv.Server;
import dev.tidepool.csv.Volumes;
import dev.tidepool.topology.Site;
import dev.tidepool.workload.format.Event;
import dev.tidepool.workload.format.Fault;
import dev.tidepool.workload.format.FaultAction;
import dev.tidepool.workload.format.Fleet;
import dev.tidepool.workload.format.Operation;
import dev.tidepool.workload.format.Selection;
import dev.tidepool.workload.format.Workload;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Divides a workload among its machines, so that a real cut separates a storage server from what it should. */
public final class Splitter {
    private Splitter() {}

    /**
     * A share for each machine, by its name: the operations of some servers of its rack, and only the servers and volumes
     * that those name. Of the faults it keeps {@code forget}, the only one that happens inside a server. Each share
     * ends with a {@code heal} at the time of the last event, so that even an idle one measures to the end.
     */
    public static Map<String, Workload> split(Workload whole) {
        Fleet fleet = whole.fleet();
        Map<String, String> machineOf = machinesOfServers(fleet);
        var nodes = fleet.nodes().stream()
                .collect(Collectors.groupingBy(Node::machine, LinkedHashMap::new, Collectors.toList()));
        var events = new HashMap<String, List<Event>>();
        nodes.keySet().forEach(machine -> events.put(machine, new ArrayList<>()));
        for (Event event : whole.events()) {
            if (event instanceof Operation operation) {
                Objects.requireNonNull(events.get(machineOf.get(operation.server())))
                        .add(event);
            } else if (((Fault) event).action() == FaultAction.FORGET) {
                events.values().forEach(list -> list.add(event));
            }
        }
        var shares = new LinkedHashMap<String, Workload>();
        nodes.forEach((machine, own) ->
                shares.put(machine, shareOf(whole, own, Objects.requireNonNull(events.get(machine)))));
        return shares;
    }

    /** A rack's machines take its servers in turn. */
    private static Map<String, String> machinesOfServers(Fleet fleet) {
        var byRack = new HashMap<Site, List<String>>();
        fleet.nodes().stream()
                .collect(Collectors.groupingBy(node -> Topology.infoOf(node).site()))
                .forEach((rack, nodes) -> byRack.put(
                        rack, nodes.stream().map(Node::machine).distinct().toList()));
        var turns = new HashMap<Site, Integer>();
        var machineOf = new HashMap<String, String>();
        for (Server server : fleet.servers()) {
            Site rack = Topology.siteOf(server);
            List<String> machines = byRack.get(rack);
            if (machines == null) {
                throw new BadInputException("rack '" + rack.fullName() + "' has storage servers, but no machine in "
                        + Workload.NODES_FILE + " to send their requests");
            }
            machineOf.put(server.name(), machines.get(turns.merge(rack, 1, Integer::sum) % machines.size()));
        }
        return machineOf;
    }

    private static Workload shareOf(Workload whole, List<Node> nodes, List<Event> events) {
        var senders = new BitSet();
        var named = new BitSet();
        var touched = new BitSet();
        for (Event event : events) {
            if (event instanceof Operation operation) {
                senders.set(whole.fleet().serverIndex(operation.server()));
                touched.set(whole.volumes().indexOf(operation.volume()));
                if (operation.namesSecondary()) {
                    named.set(whole.fleet().serverIndex(operation.value()));
                }
            }
        }
        Volumes all = whole.volumes();
        named.or(senders);
        touched.stream()
                .flatMap(volume -> IntStream.of(all.primaryIndex(volume), all.secondaryIndex(volume)))
                .filter(server -> server != Volumes.NONE)
                .forEach(named::set);
        var fleet = new Fleet(
                nodes, named.stream().mapToObj(whole.fleet().servers()::get).toList());
        var volumes = new Volumes(fleet.servers());
        touched.stream().forEach(volume -> volumes.add(all.name(volume), all.primary(volume), all.secondary(volume)));
        var kept = new ArrayList<Event>();
        for (Event event : events) {
            if (event instanceof Fault forget) {
                String selector = forget.target().servers().stream()
                        .filter(senders::get)
                        .mapToObj(server ->
                                "server:" + whole.fleet().servers().get(server).name())
                        .collect(Collectors.joining("|"));
                if (!selector.isEmpty()) {
                    kept.add(new Fault(forget.atMs(), forget.action(), fleet.select(selector), Selection.NOBODY, 0));
                }
            } else {
                kept.add(event);
            }
        }
        double endMs = whole.events().isEmpty()
                ? 0
                : whole.events().get(whole.events().size() - 1).atMs();
        kept.add(new Fault(endMs, FaultAction.HEAL, fleet.select("all"), Selection.NOBODY, 0));
        return new Workload(fleet, volumes, kept);
    }
}

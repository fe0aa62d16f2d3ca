package dev.tidepool.sim.fleet;

import dev.tidepool.catalog.Contacts;
import dev.tidepool.cell.CellState;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.env.Scheduler;
import dev.tidepool.faults.Freezer;
import dev.tidepool.health.HealthSettings;
import dev.tidepool.member.Replicas;
import dev.tidepool.node.Node;
import dev.tidepool.repair.RepairSettings;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.sim.world.Machine;
import dev.tidepool.sim.world.Violation;
import dev.tidepool.sim.world.Wires;
import dev.tidepool.sim.world.World;
import dev.tidepool.store.Store;
import dev.tidepool.store.Trust;
import dev.tidepool.testing.SimCore;
import dev.tidepool.testing.SimSigner;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.topology.Site;
import dev.tidepool.volumes.Volumes;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The nodes and storage servers of one run, and ways to reach them. */
public final class Cluster {
    private static final int SEEDS = 3;

    /** What a message takes on the fastest of the shared cores, and how many times as long on the slowest. */
    private static final long MESSAGE_NS = Scheduler.MS / 10;

    private static final int SLOWEST = 6;

    public final List<NodeInfo> infos = new ArrayList<>();
    final List<Machine> machines = new ArrayList<>();
    public final Map<String, Site> servers = new LinkedHashMap<>();
    final List<Integer> seeds;
    final List<Integer> clientIds = new ArrayList<>();
    boolean discoveryFrozen;

    /** Of all nodes' wall clocks, since a few wrong ones are outvoted. */
    public long clockErrorNs;

    private final World world;
    private final Map<Integer, Member> members = new LinkedHashMap<>();
    private final Consumer<Replicas> inspector;
    private final HealthSettings health;
    private final RepairSettings repair;

    private static final class Member {
        final NodeInfo info;
        Machine machine;
        Node node;

        @Nullable
        SimCore core;

        Member(NodeInfo info) {
            this.info = info;
        }
    }

    /** How large a run is. Nodes are dealt round the racks, and racks round the zones. */
    record Size(int nodes, int racks, int zones, int shards, int volumes, int nodesPerCore) {
        /** Work takes no time. */
        static final int NO_CPU_MODEL = 0;
    }

    /** The inspector is shown each process's replicas as it starts. */
    Cluster(World world, Size size, HealthSettings health, RepairSettings repair, Consumer<Replicas> inspector) {
        this.world = world;
        this.health = health;
        this.repair = repair;
        this.inspector = inspector;

        SimCore core = null;
        for (int i = 0; i < size.nodes; i++) {
            if (size.nodesPerCore != Size.NO_CPU_MODEL && i % size.nodesPerCore == 0) {
                core = new SimCore(world.clock, world.anyScale(MESSAGE_NS, SLOWEST * MESSAGE_NS));
            }
            int rack = i % size.racks;
            var site = new Site("z" + rack % size.zones, "r" + rack);
            var member = new Member(new NodeInfo("n" + i, site, "m" + i, "127.0.0.1:" + (7000 + i)));
            member.core = core;
            member.machine = new Machine(world, member.info.id(), (port, store) -> boot(member, port, store));
            members.put(member.info.id(), member);
            infos.add(member.info);
            machines.add(member.machine);
            servers.put("s" + i % (2 * size.racks), site);
        }
        seeds = infos.stream().limit(SEEDS).map(NodeInfo::id).toList();
        machines.forEach(Machine::start);
    }

    private Trust boot(Member member, Wires.Port port, Store store) {
        Scheduler scheduler = member.core == null ? port.loop : port.runOn(member.core);
        var config = new Node.Config(
                member.info, seeds, health, () -> (scheduler.nowNs() + clockErrorNs) / 1_000, repair, false);
        member.node = new Node(config, scheduler, port, store, world.random.split());
        member.node.indexNames();
        member.node.access().use(() -> scheduler.nowNs() / Scheduler.SECOND, new SimSigner());
        Freezer.attach(member.node.catalog(), member.node.replicas(), scheduler, () -> discoveryFrozen);
        var addressBook = new HashSet<>(seeds);
        member.node.roster().view().followNodes(node -> addressBook.add(node.id()));
        port.knowOnly(addressBook::contains);
        member.node.repair().onDivergence(alarm -> {
            throw new Violation(alarm);
        });
        member.node.refusal().tell(cause -> {
            throw new Violation("refused: " + cause);
        });
        member.node.diskCheck().onFinding(finding -> world.reach("disk: " + finding));
        inspector.accept(member.node.replicas());
        return member.node.replicas().trust();
    }

    Machine machine(int id) {
        return members.get(id).machine;
    }

    public boolean haveAllKeptTheirDisks() {
        return machines.stream().allMatch(Machine::hasKeptItsDisk);
    }

    boolean isNode(int id) {
        return members.containsKey(id);
    }

    public NodeInfo info(int id) {
        return members.get(id).info;
    }

    /** Null if it does not run. */
    public @Nullable Node node(int id) {
        return machine(id).isUp() ? members.get(id).node : null;
    }

    /** A new process that is no node. */
    public Wires.Port newClient() {
        clientIds.add(-1 - clientIds.size());
        return world.wires.start(-clientIds.size());
    }

    /** A storage server's client library, which knows no route yet. */
    Volumes newLibrary() {
        Site site = world.pick(infos).site();
        List<Integer> ids = List.copyOf(members.keySet());
        Contacts contacts = Contacts.among(() -> ids, this::info, site);
        Rpc rpc = newClient().newRpc();
        return new Volumes(rpc, contacts);
    }

    /** Runs a request in some node, as for a thin client. It is lost if that node is down. */
    void submitThroughNode(CellState volume, Request request, Consumer<Outcome> done) {
        Node node = node(world.pick(machines).id);
        if (node != null) {
            node.rpc().scheduler().after(0, () -> node.submit(volume.name(), request, done));
        }
    }
}

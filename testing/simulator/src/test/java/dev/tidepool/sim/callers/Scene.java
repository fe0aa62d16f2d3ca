package dev.tidepool.sim.callers;

import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;

import dev.tidepool.catalog.Contacts;
import dev.tidepool.inventory.DirectInventory;
import dev.tidepool.node.Node;
import dev.tidepool.retry.Gateway;
import dev.tidepool.retry.KeyedRequests;
import dev.tidepool.roster.RosterEditor;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.sim.check.BarJudge;
import dev.tidepool.sim.check.Chronicle;
import dev.tidepool.sim.check.CredentialJudge;
import dev.tidepool.sim.check.KeyJudge;
import dev.tidepool.sim.check.Tenures;
import dev.tidepool.sim.fleet.Cluster;
import dev.tidepool.sim.world.Wires;
import dev.tidepool.sim.world.World;
import dev.tidepool.topology.NodeInfo;
import java.util.List;
import java.util.function.Consumer;

/** What all callers of one run share: the fleet, the truth about it, and the judges. */
final class Scene {
    final World world;
    final Cluster cluster;
    final Chronicle chronicle;
    final Tenures tenures;
    final KeyJudge keys;
    final BarJudge bars;
    final CredentialJudge credentials;
    final List<Integer> nodes;
    final List<String> names;
    final List<String> servers = List.of("east", "west", "north", "south");

    Scene(World world, Cluster cluster, Chronicle chronicle) {
        this.world = world;
        this.cluster = cluster;
        this.chronicle = chronicle;
        tenures = new Tenures(world, chronicle);
        keys = new KeyJudge(world, chronicle, tenures);
        bars = new BarJudge(world, chronicle, tenures);
        credentials = new CredentialJudge(world, chronicle);
        nodes = cluster.infos.stream().map(NodeInfo::id).toList();
        names = List.of("red", "green", "blue").subList(0, 1 + world.random.nextInt(3));
    }

    Contacts newContacts() {
        return Contacts.among(
                () -> nodes, cluster::info, world.pick(cluster.infos).site());
    }

    RosterEditor newEditor(Rpc rpc) {
        return new RosterEditor(rpc, nodes, node -> {});
    }

    DirectInventory newInventory(Rpc rpc) {
        return new DirectInventory(rpc, newContacts(), () -> cluster.infos, nodes, node -> {});
    }

    /** Runs a task in some node, as for a caller over HTTP. It is lost if that node is down. */
    void atGateway(Consumer<KeyedRequests.Means> task) {
        Node node = cluster.node(world.pick(nodes));
        if (node != null) {
            node.rpc().scheduler().after(0, () -> task.accept(new Gateway(node)));
        }
    }

    /** Within this time the process loses some nodes, and then stands still. It goes on much later, where it was. */
    void stall(Wires.Port port, long withinNs) {
        List<Integer> lost = world.pick(world.random.nextInt(nodes.size()), nodes);
        world.clock.after(world.random.nextLong(withinNs), () -> {
            Runnable reconnect = world.wires.cut(from -> from == port.id, lost::contains);
            world.clock.after(world.random.nextLong(5 * MS), port.loop::pause);
            world.clock.after(world.anyScale(10 * MS, 5 * SECOND), () -> {
                reconnect.run();
                port.loop.resume();
            });
        });
    }
}

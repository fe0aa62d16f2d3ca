package dev.tidepool.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cell.Seat;
import dev.tidepool.cell.Transaction;
import dev.tidepool.env.Scheduler;
import dev.tidepool.roster.NodeDirectory;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.volumes.Volumes;
import java.util.HashMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A majority of a cell has new addresses, which only the other nodes can tell its client. */
class MovedNodesTest {
    @Test
    void aClientFindsThemAtItsFirstDoubt() {
        assertThat(LongStream.rangeClosed(1, 200)
                        .map(MovedNodesTest::waitMs)
                        .max()
                        .orElseThrow())
                .isLessThan(3_000);
    }

    /** In simulated time. */
    private static long waitMs(long seed) {
        World world = World.founded(seed, Seat.PER_CELL, 1);
        world.created("v");
        World.Client client = world.client();
        var addresses = new HashMap<Integer, String>();
        world.nodes.forEach(node -> addresses.put(node.id(), node.address()));
        client.host()
                .knowOnly(node ->
                        world.nodes.get(world.ids.indexOf(node)).address().equals(addresses.get(node)));
        var directory = new NodeDirectory(client.rpc(), world.ids, node -> addresses.put(node.id(), node.address()));
        directory.start(() -> {});
        var volumes = new Volumes(client.rpc(), Contacts.of(directory, null));
        world.clock.runFor(Scheduler.SECOND);
        world.answer(volumes, "v", Transaction.READ);

        for (int i = 0; i < Seat.MAJORITY; i++) {
            NodeInfo old = world.nodes.get(i);
            world.restartAs(i, new NodeInfo(old.name(), old.site(), old.machine(), "127.0.0.2:" + (7000 + i)));
        }
        world.clock.runFor(2 * Scheduler.SECOND);

        long startNs = world.clock.nowNs();
        world.run(volumes, "v", Transaction.READ);
        return (world.clock.nowNs() - startNs) / Scheduler.MS;
    }
}

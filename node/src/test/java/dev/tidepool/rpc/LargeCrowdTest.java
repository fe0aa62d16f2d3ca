package dev.tidepool.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.catalog.CatalogClient;
import dev.tidepool.catalog.Contacts;
import dev.tidepool.cell.Location;
import dev.tidepool.cell.Transaction;
import dev.tidepool.driver.Driver;
import dev.tidepool.driver.Request;
import dev.tidepool.driver.Route;
import dev.tidepool.env.Scheduler;
import dev.tidepool.roster.ServerSearch;
import dev.tidepool.testing.SimHost;
import dev.tidepool.testing.SimNetwork;
import dev.tidepool.testing.SimScheduler;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A client has heard of long queues at four nodes of many. It now asks others, whose replies are as slow to come. */
class LargeCrowdTest {
    private static final long QUEUE_NS = 2 * Scheduler.SECOND;
    private static final List<Integer> UNHEARD = IntStream.range(10, 17).boxed().toList();

    private final SimScheduler clock = new SimScheduler();
    private final SimNetwork network = new SimNetwork(clock, new SplittableRandom(1));
    private final SimHost client = network.start(100);
    private final Rpc rpc = new Rpc(client, client, new SplittableRandom(2));
    private int requests;

    LargeCrowdTest() {
        UNHEARD.forEach(node -> network.start(node).onRequest((caller, message) -> requests++));
        for (int node = 1; node <= 4; node++) {
            rpc.congestion().heard(node, Priority.CLIENT, QUEUE_NS);
        }
        rpc.congestion().heard(5, Priority.CLIENT, 0);
    }

    @Test
    void aReadAsksOnlyAQuorum() {
        var route = new Route("v", new Location(1, 0, UNHEARD), null);
        new Driver(rpc, (lost, priority) -> {}).submit(route, Request.of(Transaction.READ, QUEUE_NS), outcome -> {});
        clock.runFor(100 * Scheduler.MS);
        assertThat(requests).isEqualTo(4);
    }

    @Test
    void aLookUpIsNotMultiplied() {
        new CatalogClient(rpc, Contacts.among(() -> UNHEARD, node -> null, null))
                .relocate("v", false, Priority.CLIENT, QUEUE_NS, reply -> {});
        clock.runFor(QUEUE_NS);
        assertThat(requests).isEqualTo(4);
    }

    @Test
    void norIsTheSearchForAServer() {
        new ServerSearch(rpc, "s", () -> UNHEARD, List::of, node -> {}, finding -> {}).start(QUEUE_NS);
        clock.runFor(QUEUE_NS);
        assertThat(requests).isBetween(4, 6);
    }
}

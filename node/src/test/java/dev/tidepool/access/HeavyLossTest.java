package dev.tidepool.access;

import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.Transaction;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.driver.Route;
import dev.tidepool.repair.Pool;
import dev.tidepool.testing.Medium;
import dev.tidepool.volumes.Volumes;
import dev.tidepool.wire.Bytes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** A quarter of all messages are lost. A caller whose pauses count as its leaders' slowness soon pauses for many seconds. */
class HeavyLossTest {
    private static final Bytes KEY = Bytes.utf8("k");
    private static final int CALLS = 2_000;

    @Test
    @Medium
    void everyCallIsAnsweredWithinFifteenSeconds() {
        var pool = new Pool(2, 9, 3, 1, 90);
        var cluster = new Guarded(pool);
        var servers = new HashMap<String, Volumes>();
        for (Route route : pool.routes) {
            servers.computeIfAbsent(route.record().primary(), name -> cluster.server(name).volumes)
                    .hold(route);
        }
        pool.network.loss(0.25);

        var random = new SplittableRandom(1);
        var outcomes = new ArrayList<Outcome>();
        for (int i = 0; i < CALLS; i++) {
            Route route = pool.routes.get(random.nextInt(pool.routes.size()));
            String primary = route.record().primary();
            Action action = random.nextBoolean() ? Transaction.put(primary, 1, KEY, KEY) : Transaction.get(KEY);
            servers.get(primary).submit(route.name(), Request.of(action, 15 * SECOND), outcomes::add);
            pool.clock.runFor(2 * MS);
        }
        pool.clock.runFor(16 * SECOND);
        assertThat(outcomes).hasSize(CALLS).extracting(Outcome::reason).containsOnlyNulls();
    }
}

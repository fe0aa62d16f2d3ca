package dev.tidepool.volumes;

import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.catalog.Contacts;
import dev.tidepool.cell.Transaction;
import dev.tidepool.cell.Verdict;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.repair.Pool;
import dev.tidepool.wire.Bytes;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A client's heap must not grow with what its volumes hold. */
class KeptStatesTest {
    private static final int VOLUMES = 20;
    private static final int WRITES = 5;

    private final Pool pool = new Pool(1, 10, 4, 1, VOLUMES);
    private final Volumes client =
            new Volumes(pool.client, Contacts.among(() -> List.copyOf(pool.running.keySet()), node -> null, null));
    private final List<Outcome> outcomes = new ArrayList<>();

    @Test
    void routesKeepNoKeysAndNoReceipts() {
        pool.routes.forEach(client::hold);
        pool.routes.forEach(route -> write(route.name(), 0));
        pool.clock.runFor(10 * SECOND);

        assertThat(outcomes)
                .hasSize(VOLUMES * WRITES)
                .map(outcome -> ((Outcome.Answered) outcome).result().verdict())
                .containsOnly(Verdict.OK);
        assertThat(client.export())
                .hasSize(VOLUMES)
                .allMatch(route -> route.record() != null)
                .allMatch(route -> route.state() == null);
    }

    private void write(String name, int done) {
        var next = Transaction.cas(Bytes.utf8("k"), valueAfter(done), valueAfter(done + 1));
        client.submit(name, Request.of(next, 5 * SECOND), outcome -> {
            outcomes.add(outcome);
            if (done + 1 < WRITES) {
                write(name, done + 1);
            }
        });
    }

    private static Bytes valueAfter(int writes) {
        return writes == 0 ? Bytes.EMPTY : Bytes.utf8(String.valueOf(writes).repeat(3_000));
    }
}

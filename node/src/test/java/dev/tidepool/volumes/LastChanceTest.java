package dev.tidepool.volumes;

import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.catalog.Contacts;
import dev.tidepool.cell.Seat;
import dev.tidepool.cell.Transaction;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.repair.Pool;
import dev.tidepool.rpc.Rpc;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A call that has waited out one fault still has the rest of its time for the next. */
class LastChanceTest {
    private static final int CLIENT = -50;

    private final Pool pool = new Pool(1, 7, 7, 1, 1);
    private final int anchor = pool.members(0).get(Seat.PER_CELL - 1);
    private final Rpc rpc = pool.rpc(CLIENT);
    private final Volumes client = new Volumes(rpc, Contacts.among(this::otherMembers, node -> null, null));

    private List<Integer> otherMembers() {
        return pool.members(0).subList(0, Seat.PER_CELL - 1);
    }

    private Outcome read() {
        return pool.await(done -> client.submit("v0", Request.of(Transaction.READ, 10 * SECOND), done));
    }

    @Test
    void aCatalogThatWasSilentIsNotTakenForFarAway() {
        pool.kill(anchor);
        pool.network.isolate(party -> party == CLIENT);
        pool.clock.after(7 * SECOND, pool.network::heal);
        long startNs = pool.clock.nowNs();

        assertThat(read()).isInstanceOf(Outcome.Answered.class);

        assertThat(pool.clock.nowNs() - startNs).isLessThan(8 * SECOND);
    }

    @Test
    void noEstimateMakesACallerWaitOutItsTimeForADeadAnchor() {
        client.hold(pool.routes.get(0));
        pool.kill(anchor);
        rpc.firstReplyTook(7 * SECOND);

        assertThat(read()).isInstanceOf(Outcome.Answered.class);
    }

    @Test
    void aCutThatHealsJustInTimeIsNoticed() {
        client.hold(pool.routes.get(0));
        for (int call = 0; call < 10; call++) {
            pool.network.isolate(party -> party == CLIENT);
            pool.clock.after(9_600 * MS, pool.network::heal);

            assertThat(read()).isInstanceOf(Outcome.Answered.class);
        }
    }

    @Test
    void soIsACatalogThatReturnsJustInTime() {
        for (int call = 0; call < 10; call++) {
            client.forget();
            pool.network.isolate(party -> party == CLIENT);
            pool.clock.after(9_700 * MS, pool.network::heal);

            assertThat(read()).isInstanceOf(Outcome.Answered.class);
        }
    }
}

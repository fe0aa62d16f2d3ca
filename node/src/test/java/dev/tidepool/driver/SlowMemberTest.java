package dev.tidepool.driver;

import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.catalog.Contacts;
import dev.tidepool.cell.Action;
import dev.tidepool.cell.Transaction;
import dev.tidepool.repair.Pool;
import dev.tidepool.volumes.Volumes;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One of seven nodes stalls for seconds at a time, and reports that as its queue. */
class SlowMemberTest {
    private final Pool pool = new Pool(1, 7, 3, 1, 20);
    private final int slow = pool.id(6);
    private final List<Integer> nodes = List.copyOf(pool.running.keySet());
    private final Volumes volumes = new Volumes(pool.client, Contacts.among(() -> nodes, node -> null, null));

    @Test
    void aLostPromoteIsSoonSentAgainToTheOthers() {
        assertThat(afterABlipNs("v0", new Action.Promote("s1", 1))).isLessThan(2 * SECOND);
    }

    @Test
    void soIsARead() {
        assertThat(afterABlipNs("v0", Transaction.READ)).isLessThan(2 * SECOND);
    }

    @Test
    void andALookUp() {
        for (int volume = 1; volume < 10; volume++) {
            assertThat(afterABlipNs("v" + volume, Transaction.READ)).isLessThan(2 * SECOND);
        }
    }

    private long afterABlipNs(String volume, Action action) {
        answer("v0", Transaction.READ);
        for (int stall = 0; stall < 3; stall++) {
            pool.at(slow).host().pause();
            answer("v0", new Action.Promote("s1", 0));
            answer("v0", Transaction.READ);
            pool.clock.runFor(5 * SECOND);
            pool.at(slow).host().resume();
            pool.clock.runFor(MS);
            answer("v0", new Action.Promote("s1", 0));
            answer("v0", Transaction.READ);
            pool.clock.runFor(20 * MS);
        }
        pool.at(slow).host().pause();
        assertThat(pool.client.congestion().guessNs(slow)).as("its report").isGreaterThan(2 * SECOND);

        pool.network.isolate(party -> party == -1);
        pool.clock.after(200 * MS, pool.network::heal);
        long startNs = pool.clock.nowNs();
        answer(volume, action);
        return pool.clock.nowNs() - startNs;
    }

    private void answer(String volume, Action action) {
        assertThat(pool.<Outcome>await(done -> volumes.submit(volume, Request.of(action, 20 * SECOND), done)))
                .isInstanceOf(Outcome.Answered.class);
    }
}

package dev.tidepool.driver;

import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.catalog.Contacts;
import dev.tidepool.cell.Action;
import dev.tidepool.cell.Transaction;
import dev.tidepool.creation.Creation;
import dev.tidepool.creation.Creator;
import dev.tidepool.creation.NewVolume;
import dev.tidepool.lead.Lead;
import dev.tidepool.lead.Ping;
import dev.tidepool.repair.Pool;
import dev.tidepool.rpc.Priority;
import dev.tidepool.testing.Medium;
import dev.tidepool.volumes.Volumes;
import java.util.List;
import java.util.LongSummaryStatistics;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One node is very slow. If it stalls for seconds at a time, it reports that as its queue. */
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
    @Medium
    void andALookUp() {
        for (int volume = 1; volume < 10; volume++) {
            assertThat(afterABlipNs("v" + volume, Transaction.READ)).isLessThan(2 * SECOND);
        }
    }

    @Test
    @Medium
    void lookUpsThatMeetItDoNotHoldBackReads() {
        assertReadsAreQuickBeside(List.of(slow), () -> {});
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    @Medium
    void norDoThoseThatMeetAStallingMinority(int stalling) {
        Request promote = Request.of(new Action.Promote("s1", 0), 10 * SECOND);
        assertReadsAreQuickBeside(nodes.subList(0, stalling), () -> volumes.submit("v1", promote, outcome -> {}));
    }

    private void assertReadsAreQuickBeside(List<Integer> stalling, Runnable otherWork) {
        answer("v0", Transaction.READ);
        var readsNs = new LongSummaryStatistics();
        var lookUpsNs = new LongSummaryStatistics();
        for (int tick = 0; tick < 5_000; tick++) {
            if (tick % 1_000 == 0) {
                stalling.forEach(node -> pool.at(node).host().pause());
            } else if (tick % 1_000 == 980) {
                stalling.forEach(node -> pool.at(node).host().resume());
            }
            otherWork.run();
            timeRead("v0", readsNs);
            timeRead("missing" + tick, lookUpsNs);
            pool.clock.runFor(5 * MS);
        }
        pool.clock.runFor(20 * SECOND);
        assertThat(readsNs.getCount() + lookUpsNs.getCount()).isEqualTo(10_000);
        assertThat(readsNs.getMax()).isLessThan(100 * MS);
        assertThat(lookUpsNs.getMax()).isLessThan(SECOND);
    }

    private void timeRead(String volume, LongSummaryStatistics timesNs) {
        long startNs = pool.clock.nowNs();
        volumes.submit(
                volume,
                Request.of(Transaction.READ, 10 * SECOND),
                outcome -> timesNs.accept(pool.clock.nowNs() - startNs));
    }

    /** It grants a seat in time, but not the install that follows. */
    @ParameterizedTest
    @ValueSource(ints = {600, 700, 900, 1_100})
    @Medium
    void creationsGoOnBesideANodeWithSlowSyncs(int syncMs) {
        var ten = new Pool(1, 10, 4, 1, 1);
        int crawling = ten.members(0).get(0);
        ten.storage(crawling).disk().setSyncNs(() -> syncMs * MS);
        for (int i = 0; i < 20; i++) {
            var creator =
                    new Creator(ten.client, ten.at(ten.id(9)).node().roster().view());
            var volume = new NewVolume("new" + i, "s0", "s1");
            assertThat(ten.<Creation>await(done -> creator.create(volume, done)).status())
                    .isEqualTo(Creation.Status.CREATED);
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
            pool.client.ask(List.of(slow), Lead.PING, Priority.CLIENT, Ping.BARE, SECOND, pong -> {});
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

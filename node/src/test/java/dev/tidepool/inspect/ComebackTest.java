package dev.tidepool.inspect;

import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.repair.Pool;
import dev.tidepool.repair.batch.StepBatch;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.testing.Medium;
import java.util.ArrayList;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** When a node tells a tool that reinstalls or reboots machines to go on with the next. */
@Medium
class ComebackTest {
    private static final String READY = "ready";

    private Pool pool = new Pool(1, 12, 4, 1, 300);
    private final int node = pool.id(3);

    @Test
    void wipingEveryNodeOnceTheLastIsReadyLosesNoCell() {
        for (int index = 0; index < 12; index++) {
            pool.kill(pool.id(index));
            pool.startEmpty(pool.id(index));
            awaitReady(pool.id(index));
            assertThat(pool.whole()).as("after node %d", index).isTrue();
        }
    }

    @Test
    void anEmptyNodeIsNotReadyUntilItsSeatsAreReplacedHoweverOftenItRestarts() {
        pool.change(new RosterChange().stopRepair(true));
        pool.kill(node);
        pool.startEmpty(node);
        pool.clock.runFor(10 * SECOND);
        assertThat(probe(node)).contains("still lack the seats");

        pool.kill(node);
        pool.start(node);
        pool.clock.runFor(10 * SECOND);
        assertThat(probe(node)).contains("still lack the seats");

        pool.change(new RosterChange().stopRepair(false));
        awaitReady(node);
    }

    /** A stale swap could still end its fills. */
    @Test
    void aRefilledNodeIsNotReadyUntilItsSeatsAreSwapped() {
        pool = Pool.unanchored(1, 12, 4, 300);
        pool.network.cutMethod(StepBatch.METHOD.code());
        pool.startEmpty(node);
        pool.clock.runFor(10 * SECOND);
        assertThat(pool.census().cellsWith(7)).isEqualTo(pool.cells());
        assertThat(probe(node)).contains("still lack the seats");

        pool.network.heal();
        awaitReady(node);
    }

    @Test
    void inAnchoredCellsItIsReadyWithNoSwap() {
        pool.anchorAll();
        pool.network.cutMethod(StepBatch.METHOD.code());
        pool.startEmpty(node);

        awaitReady(node);
        assertThat(pool.whole()).isTrue();
    }

    @Test
    void silenceDoesNotMakeAnEmptyNodeReady() {
        pool.change(new RosterChange().stopRepair(true));
        pool.kill(node);
        pool.startEmpty(node);
        pool.clock.runFor(10 * SECOND);
        pool.network.isolate(party -> party == node);
        pool.clock.runFor(60 * SECOND);

        assertThat(probe(node)).contains("did not say");
    }

    @Test
    void aRebootedNodeIsReadyOnceItCountsInFullAndStaysSoInACut() {
        pool.kill(pool.id(0));
        pool.losePower(node);
        pool.start(node);
        assertThat(probe(node)).contains("do not count in full");

        awaitReady(node);
        pool.network.isolate(party -> party == node);
        pool.clock.runFor(60 * SECOND);
        assertThat(probe(node)).isEqualTo(READY);
    }

    @Test
    void probesOfAllNodesAtOnceTurnNoneAway() {
        var large = new Pool(1, 12, 4, 1, 600);
        large.network.delay(MS, MS);
        var missing = new ArrayList<@Nullable String>();
        large.running.values().forEach(each -> each.node().comeback().check(missing::add));
        large.clock.runFor(150 * MS);
        assertThat(missing).hasSize(12).containsOnlyNulls();
    }

    @Test
    void answersThatComeTooLateForOneProbeServeTheNext() {
        pool.network.cutMethod(FormerSeats.METHOD.code());
        assertThat(probe(node)).contains("did not say");
        pool.network.heal();
        pool.clock.runFor(SECOND);
        pool.network.cutMethod(FormerSeats.METHOD.code());
        assertThat(probe(node)).isEqualTo(READY);
    }

    private void awaitReady(int id) {
        long deadlineNs = pool.clock.nowNs() + 30 * SECOND;
        while (!probe(id).equals(READY) && pool.clock.nowNs() < deadlineNs) {
            pool.clock.runFor(50 * MS);
        }
        assertThat(probe(id)).isEqualTo(READY);
    }

    private String probe(int id) {
        return pool.await(done -> pool.at(id)
                .node()
                .comeback()
                .check(missing -> done.accept(Objects.requireNonNullElse(missing, READY))));
    }
}

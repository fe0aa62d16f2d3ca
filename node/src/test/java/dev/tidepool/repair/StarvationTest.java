package dev.tidepool.repair;

import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.testing.KnownBug;
import dev.tidepool.testing.SimCore;
import dev.tidepool.testing.SimHost;
import dev.tidepool.testing.Slow;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Repair on a node that gets a core only now and then. All times are simulated. */
@Slow
class StarvationTest {
    private Pool pool = Pool.unanchored(1, 7, 7, 2_000);
    private final int starved = pool.id(3);

    @Test
    void clientsDoNotWaitForAStarvedNodesRenewalWhichEndsOnceItHasACore() {
        var clients = new ClientLoad(pool, 200);
        pool.clock.runFor(5 * SECOND);
        ClientLoad.Waits calm = clients.take();
        pool.losePowerOutOfTouch(List.of(starved));
        pool.start(starved);
        starveFor(5 * SECOND);
        long before = pool.census().swapped();
        starveFor(20 * SECOND);
        ClientLoad.Waits busy = clients.take();
        assertThat(pool.census().swapped() - before).isGreaterThanOrEqualTo(10);
        assertThat(busy.unanswered()).isZero();
        assertThat(busy.longerNs()).as("less than one of its stalls").isLessThan(170 * MS);
        pool.becomesWholeWithin(15 * SECOND);
        expectTwiceTheCalmWait(calm, busy);
    }

    @Test
    void callersNeedNotEachWaitToLearnOfAStarvedNode() {
        var clients = new ClientLoad(pool, 200);
        pool.clock.runFor(5 * SECOND);
        ClientLoad.Waits calm = clients.take();
        starveFor(2 * SECOND);
        expectTwiceTheCalmWait(calm, clients.take());
    }

    private static void expectTwiceTheCalmWait(ClientLoad.Waits calm, ClientLoad.Waits busy) {
        KnownBug.expect(
                "each-caller-meets-a-starved-node",
                "twice the calm wait",
                () -> assertThat(busy.longerNs()).as("twice the calm wait").isLessThan(2 * calm.longerNs()));
    }

    @Test
    void repairLeavesAStarvedNodeToTheClientsThatNeedIt() {
        ClientLoad clients = rebootBesideANeededNodeThatTakes(MS);
        pool.within(10 * SECOND, () -> pool.census().cellsWith(5) == pool.cells());
        ClientLoad.Waits busy = clients.take();
        assertThat(busy.unanswered()).isZero();
        assertThat(busy.longerNs()).isLessThan(250 * MS);
    }

    @Test
    void aNeededNodeThatIsSwampedRecovers() {
        swampANeededNodeAndSeeItRecover();
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3, 4, 5, 6, 7, 8})
    void andOnOtherSeeds(int seed) {
        pool = Pool.unanchored(seed, 7, 7, 2_000);
        swampANeededNodeAndSeeItRecover();
    }

    /** Its clients alone keep the node half busy. They ask 1,200 times in a minute. */
    private void swampANeededNodeAndSeeItRecover() {
        ClientLoad clients = rebootBesideANeededNodeThatTakes(5 * MS);
        pool.clock.runFor(60 * SECOND);
        ClientLoad.Waits busy = clients.take();
        assertThat(pool.census().cellsWith(5)).isGreaterThan(1_000);
        assertThat(busy.unanswered()).isZero();

        // With the rejoined node, quorums could do without the slow one. Now they cannot, and renewal begins.
        pool.kill(pool.id(4));
        long before = pool.census().swapped();
        pool.clock.runFor(60 * SECOND);
        ClientLoad.Waits renewing = clients.take();
        assertThat(pool.census().swapped() - before).isGreaterThan(100);
        assertThat(renewing.unanswered()).as("the ceiling").isLessThan(180);
        KnownBug.expect("slow-node-stays-swamped", "while it re", () -> {
            assertThat(busy.longerNs()).as("the ceiling while it rejoins").isLessThan(3 * SECOND);
            assertThat(busy.longerNs()).as("the wait while it rejoins").isLessThan(SECOND);
            assertThat(pool.census().swapped() - before)
                    .as("swaps while it renews")
                    .isGreaterThan(1_000);
            assertThat(renewing.unanswered()).as("unanswered while it renews").isZero();
            assertThat(renewing.longerNs()).as("the wait while it renews").isLessThan(3 * SECOND);
        });
    }

    @Test
    void onePauseDoesNotSlowTheNextRepair() {
        pool.at(starved).host().pause();
        pool.clock.runFor(10 * SECOND);
        pool.at(starved).host().resume();
        pool.losePower(pool.id(0));
        pool.start(pool.id(0));
        pool.becomesWholeWithin(5 * SECOND);
    }

    /** Two nodes are dead and one has rebooted, so no client and no swap has a quorum without the starved one. */
    private ClientLoad rebootBesideANeededNodeThatTakes(long messageNs) {
        pool.kill(pool.id(0));
        pool.kill(pool.id(1));
        pool.losePower(pool.id(2));
        pool.at(starved).host().runOn(new SimCore(pool.clock, messageNs));
        var clients = new ClientLoad(pool, 20);
        pool.clock.runFor(30 * SECOND);
        clients.take();
        pool.start(pool.id(2));
        return clients;
    }

    private void starveFor(long durationNs) {
        SimHost host = pool.at(starved).host();
        for (long endNs = pool.clock.nowNs() + durationNs; pool.clock.nowNs() < endNs; ) {
            host.pause();
            pool.clock.runFor(170 * MS);
            host.resume();
        }
    }
}

package dev.tidepool.witness;

import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.repair.Pool;
import dev.tidepool.rpc.MethodCode;
import dev.tidepool.testing.Medium;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A wiped node reboots before it has refilled a seat. Its disk can have forgotten no vote. */
@Medium
class SeatlessRebootTest extends DiskStories {
    private int wiped;
    private List<Integer> home;

    @BeforeEach
    void takeAMemberOfTheSeedsZone() {
        pool = new Pool(1, 21, 21, 3, 3);
        home = zone("z0");
        wiped = home.get(1);
        assertThat(pool.members(0)).containsExactlyInAnyOrderElementsOf(home);
    }

    /** With a slow sync the roster comes first, and names nodes in the other zones that could speak for the disk. */
    @ParameterizedTest
    @ValueSource(ints = {1, 400})
    void itRefillsWhileTheOtherZonesAreDown(int syncMs) {
        killOtherZones();
        pool.network.isolate(node -> node == wiped);
        pool.startEmpty(wiped);
        pool.clock.runFor(SECOND);
        pool.losePower(wiped);
        pool.network.heal();
        pool.storage(wiped).disk().setSyncNs(() -> syncMs * MS);

        pool.start(wiped);

        pool.within(20 * SECOND, this::hasRefilled);
    }

    @Test
    void andWhileItsWitnessesMayYetReturn() {
        killOtherZones();
        pool.network.cutMethod(MethodCode.REFILL_SURVEY.code);
        pool.network.cutMethod(MethodCode.WITNESS_TICK.code);
        pool.startEmpty(wiped);
        pool.clock.runFor(3 * SECOND);
        pool.losePower(wiped);
        pool.network.heal();

        pool.start(wiped);

        pool.within(20 * SECOND, this::hasRefilled);
    }

    /** It may have been restored with them, so they still need a word from another zone. */
    @Test
    void itIsNoWitnessForAZoneThatWasRestoredWithIt() {
        stopRepair();
        pool.startEmpty(wiped);
        pool.clock.runFor(5 * SECOND);
        image(home);
        pool.clock.runFor(5 * SECOND);
        pool.network.cut(home::contains, node -> node > 0 && !home.contains(node));

        restore(home, false);

        pool.clock.runFor(20 * SECOND);
        assertThat(home).filteredOn(node -> node != wiped).allMatch(node -> finding(node) == DiskCheck.Finding.ASKING);
    }

    private void killOtherZones() {
        all().stream().filter(node -> !home.contains(node)).forEach(pool::kill);
        pool.clock.runFor(6 * SECOND);
    }

    private boolean hasRefilled() {
        return pool.at(wiped).node().replicas().state(pool.routes.get(0).cell()) != null
                && standingOfSeat(wiped).isProven();
    }
}

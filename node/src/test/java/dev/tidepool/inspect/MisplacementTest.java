package dev.tidepool.inspect;

import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.Transaction;
import dev.tidepool.placement.Flaws.Flaw;
import dev.tidepool.repair.Pool;
import dev.tidepool.roster.NodeRole;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.topology.Site;
import dev.tidepool.wire.Bytes;
import java.util.EnumMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Status and the metrics count the cells that are whole, but in the wrong place. */
class MisplacementTest {
    @Test
    void cellsOfServersThatChangedZoneAreCountedUntilTheyHaveFollowed() {
        var pool = new Pool(1, 18, 9, 3, 9);
        assertCounts(pool, Map.of());

        // The first volume is on s0 and s3. Two others have one copy there, and the other still in z0.
        pool.change(new RosterChange()
                .stopRepair(true)
                .addServer("s0", new Site("z1", "r1"))
                .addServer("s3", new Site("z1", "r4")));
        assertCounts(pool, Map.of(Flaw.FAR, 1L, Flaw.ZONE, 3L));

        pool.change(new RosterChange().stopRepair(false));
        pool.clock.runFor(40 * SECOND);
        assertCounts(pool, Map.of());
    }

    @Test
    void soAreThoseOfAVolumeThatHasFailedOver() {
        var pool = new Pool(1, 18, 9, 3, 1);
        pool.answer(0, new Action.Promote("s0", 1));
        pool.answer(0, Transaction.put("s0", 2, Bytes.utf8("k"), Bytes.utf8("v")));
        int rack = pool.members(0).stream().anyMatch(id -> zoneOf(pool, id).equals("z1")) ? 2 : 1;
        pool.change(new RosterChange().stopRepair(true).addServer("s0", new Site("z" + rack, "r" + rack)));
        assertCounts(pool, Map.of(Flaw.FAR, 1L, Flaw.ZONE, 1L));

        pool.change(new RosterChange().stopRepair(false));
        pool.clock.runFor(40 * SECOND);
        assertCounts(pool, Map.of());
        assertThat(pool.members(0)).containsAll(pool.idsIn(rack)).containsAll(pool.idsIn(rack + 3));
    }

    private static String zoneOf(Pool pool, int node) {
        return pool.at(node).node().roster().self().site().zone();
    }

    @Test
    void twoRacksLeaveEveryCellWithAMajorityInOne() {
        var pool = new Pool(2, 12, 3, 1, 30);
        var drain = new RosterChange();
        for (int node = 2; node < 12; node += 3) {
            drain.setRole("n" + node, NodeRole.DRAINING);
        }
        pool.change(drain);
        pool.clock.runFor(40 * SECOND);

        assertCounts(pool, Map.of(Flaw.RACK, (long) pool.cells()));
        assertThat(InspectTest.status(pool, pool.id(0)).advice())
                .extracting(Advice::title)
                .containsExactly("Cells that would stop with one rack: 34.");
    }

    @Test
    void soDoTwoMachinesAndADeadNodesCellsAreStillCounted() {
        var pool = Pool.sharingMachines(8, 4);
        assertCounts(pool, Map.of(Flaw.MACHINE, 4L, Flaw.RACK, 4L));

        pool.change(new RosterChange().stopRepair(true));
        pool.kill(pool.id(5));
        pool.kill(pool.id(2));
        pool.clock.runFor(10 * SECOND);
        assertCounts(pool, Map.of(Flaw.MACHINE, 4L, Flaw.RACK, 4L));
    }

    @Test
    void aMajorityOnOneMachineIsUnhealthyUntilRepairHasUsedAThird() {
        var pool = Pool.sharingMachines(8, 4);
        pool.change(new RosterChange().stopRepair(true));
        pool.clock.runFor(3 * SECOND);
        assertThat(InspectTest.status(pool, pool.id(0)).healthy()).isTrue();

        pool.addNode();
        pool.clock.runFor(30 * SECOND);
        assertThat(InspectTest.status(pool, pool.id(0)).healthy()).isFalse();

        pool.change(new RosterChange().stopRepair(false));
        pool.clock.runFor(120 * SECOND);
        assertThat(InspectTest.status(pool, pool.id(0)).healthy()).isTrue();
    }

    @Test
    void anAttachInAnotherZoneShowsBeforeAnySeatMoves() {
        var pool = new Pool(1, 18, 9, 3, 9);
        pool.change(new RosterChange().stopRepair(true));
        pool.answer(0, new Action.Promote("s0", 1));
        assertCounts(pool, Map.of());

        pool.answer(0, new Action.Attach("s0", 2, "s1"));
        assertCounts(pool, Map.of(Flaw.ZONE, 1L));
    }

    private static void assertCounts(Pool pool, Map<Flaw, Long> expected) {
        pool.clock.runFor(3 * SECOND);
        scrape(pool);
        pool.clock.runFor(3 * SECOND);
        assertThat(scrape(pool)).isEqualTo(expected);
        assertThat(InspectTest.status(pool, pool.id(0)).misplaced()).isEqualTo(expected);
    }

    private static Map<Flaw, Long> scrape(Pool pool) {
        var sum = new EnumMap<Flaw, Long>(Flaw.class);
        pool.running.values().forEach(each -> each.node().inspection().recentVitals(vitals -> {}));
        pool.running
                .values()
                .forEach(each -> each.node()
                        .inspection()
                        .flawedCells()
                        .forEach((flaw, cells) -> sum.merge(flaw, cells, Long::sum)));
        return sum;
    }
}

package dev.tidepool.repair;

import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cell.Action;
import dev.tidepool.driver.Request;
import dev.tidepool.driver.Submitter;
import dev.tidepool.roster.NodeRole;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.rpc.RpcTimes;
import dev.tidepool.testing.Callers;
import dev.tidepool.testing.Medium;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Drains and moves sit out waves of failovers, and mending only their crests. A node has 5,000 seats. */
@Medium
class WavesTest {
    private Pool pool = new Pool(1, 12, 12, 1, 8_600);
    private Submitter client = Callers.on(pool.client);

    @Test
    void aDrainSitsOutAStormAndItsLulls() {
        for (long atMs : List.of(300, 4_900, 6_000, 9_800)) {
            pool.clock.after(atMs * MS, () -> wave(volume -> true));
        }
        pool.clock.runFor(2 * SECOND);
        drain();
        pool.clock.runFor(8 * SECOND);
        assertThat(pool.census().swapped()).isZero();
        assertThat(pool.at(pool.id(0)).node().repair().pace().inStorm()).isTrue();
        pool.within(4 * SECOND, () -> noCellHas(pool.id(5)));
        pool.becomesWholeWithin(0);
    }

    @Test
    void aDeathIsRepairedInAStormWithLulls() {
        pool.kill(pool.id(5));
        for (long atMs : List.of(300, 4_900, 6_000, 9_800)) {
            pool.clock.after(atMs * MS, () -> wave(volume -> true));
        }
        pool.clock.runFor(10 * SECOND);
        assertThat(pool.at(pool.id(0)).node().repair().pace().inStorm()).isTrue();
        pool.becomesWholeWithin(4 * SECOND);
    }

    @Test
    void wavesThatGoOnStarveNeitherADeathsRepairNorASecondOnes() {
        keepWaving(volume -> true);
        pool.clock.runFor(3 * SECOND);
        pool.kill(pool.id(5));
        long diedNs = pool.clock.nowNs();
        pool.within(5 * SECOND, () -> pool.census().swapped() > 1_000);
        pool.kill(pool.id(6));
        long secondDiedNs = pool.clock.nowNs();
        pool.within(10 * SECOND - (secondDiedNs - diedNs), () -> noCellHas(pool.id(5)));
        pool.within(10 * SECOND - (pool.clock.nowNs() - secondDiedNs), pool::whole);
    }

    @Test
    void aCellWithFourMembersNeverWaits() {
        keepWaving(volume -> true);
        List<Integer> dead = List.of(pool.id(2), pool.id(5), pool.id(8));
        pool.change(new RosterChange().stopRepair(true));
        for (int node : dead) {
            pool.kill(node);
            pool.clock.runFor(node == dead.get(2) ? 0 : 3 * SECOND);
        }
        pool.clock.runFor(3 * SECOND);
        pool.change(new RosterChange().stopRepair(false));
        assertThat(volumes(volume -> pool.members(volume).containsAll(dead))).isNotEmpty();
        pool.within(
                SECOND,
                () -> volumes(volume -> pool.members(volume).containsAll(dead)).isEmpty());
        assertThat(noCellHas(dead.get(0))).as("cells with slack went first").isFalse();
    }

    @Test
    void noCellIsLeftWithFourMembersByThreeDeathsInARow() {
        keepWaving(volume -> true);
        List<Integer> dead = List.of(pool.id(2), pool.id(5), pool.id(8));
        pool.kill(dead.get(0));
        pool.clock.runFor(3 * SECOND);
        pool.kill(dead.get(1));
        List<Integer> atRisk = volumes(volume -> pool.members(volume).containsAll(dead));
        // The third comes 3 s later, or sooner if repair would by then have left it no cell to endanger.
        pool.clock.runUntil(() -> !pool.members(atRisk.get(0)).containsAll(dead), 3 * SECOND);
        pool.kill(dead.get(2));
        assertThat(volumes(volume -> pool.members(volume).containsAll(dead))).isNotEmpty();
        pool.within(
                3_500 * MS,
                () -> volumes(volume -> pool.members(volume).containsAll(dead)).isEmpty());
    }

    @Test
    void noCellIsLeftWithFourMembersByThreeDeathsAtOnce() {
        keepWaving(volume -> true);
        pool.clock.runFor(6 * SECOND);
        List<Integer> dead = List.of(pool.id(2), pool.id(5), pool.id(8));
        dead.forEach(pool::kill);
        assertThat(volumes(volume -> pool.members(volume).containsAll(dead))).isNotEmpty();
        pool.within(
                3_500 * MS,
                () -> volumes(volume -> pool.members(volume).containsAll(dead)).isEmpty());
    }

    @Test
    void aDriverThatMeetsNoWaveLearnsOfItFromTheNodesThatDo() {
        int aside = pool.id(0);
        keepWaving(volume -> !pool.routes.get(volume).location().nodes().contains(aside));
        pool.clock.runFor(2 * SECOND);
        drain();
        pool.clock.runFor(7 * SECOND);
        long swappedInStorm = pool.at(aside).node().repair().census().swapped();
        pool.within(6 * SECOND, () -> noCellHas(pool.id(5)));
        pool.becomesWholeWithin(0);
        assertThat(swappedInStorm)
                .isLessThan(pool.at(aside).node().repair().census().swapped() / 3);
    }

    @Test
    void aDeathIsRepairedThoughOneDriverMeetsNoWave() {
        int aside = pool.id(0);
        keepWaving(volume -> !pool.routes.get(volume).location().nodes().contains(aside));
        pool.kill(pool.id(5));
        pool.clock.runFor(9 * SECOND);
        pool.becomesWholeWithin(6 * SECOND);
    }

    @Test
    void aFewFailoversDelayNoRepair() {
        for (int volume = 0; volume < 300; volume++) {
            int promoted = volume;
            pool.clock.after(volume * 16L * MS, () -> promote(promoted));
        }
        pool.kill(pool.id(5));
        pool.becomesWholeWithin(5 * SECOND);
    }

    @Test
    void aMoveAfterAnAttachWaitsButNotForEver() {
        keepWaving(volume -> volume > 0);
        List<Integer> before = pool.members(0);
        String elsewhere = IntStream.range(0, 12)
                .filter(rack -> !before.contains(pool.id(rack)))
                .mapToObj(rack -> "s" + rack)
                .findFirst()
                .orElseThrow();
        pool.answer(0, new Action.Promote("s1", 1));
        pool.answer(0, new Action.Attach("s1", 2, elsewhere));
        pool.clock.runFor(30 * SECOND);
        assertThat(pool.members(0)).isEqualTo(before);
        pool.within(60 * SECOND, () -> !pool.members(0).equals(before));
    }

    @Test
    void noCellWithSlackIsSwappedAtACrest() {
        pool.kill(pool.id(5));
        pool.clock.runUntil(() -> pool.census().swapped() > 0, 3 * SECOND);
        for (long atMs = 0; atMs <= 500; atMs += 50) {
            pool.clock.after(atMs * MS, () -> wave(volume -> true));
        }
        pool.clock.runFor(100 * MS);
        long swapped = pool.census().swapped();

        pool.clock.runFor(400 * MS);

        assertThat(pool.census().swapped()).isEqualTo(swapped).isLessThan(2_500);
        pool.becomesWholeWithin(2 * SECOND);
    }

    @Test
    void swapsThatAreUnderWayStandStillAtACrest() {
        pool.kill(pool.id(5));
        // The wave comes as the first group begins. One that is in its last step has nothing left to hold.
        pool.clock.runUntil(() -> swapsUnderWay() > 0 && pool.census().cellsWith(6) > 0, 4 * SECOND);
        pool.running.values().forEach(each -> each.node().dispatcher().waves().heardOfStorm(RpcTimes.LULL_NS));

        pool.clock.runFor(90 * MS);

        assertThat(swapsUnderWay()).isPositive();
        pool.becomesWholeWithin(8 * SECOND);
    }

    private int swapsUnderWay() {
        return pool.running.values().stream()
                .mapToInt(each -> each.node().repair().pace().underWay())
                .sum();
    }

    @Test
    void cellsThatAreAtRiskOnlyByAHoldLetACrestPassToo() {
        pool = new Pool(1, 12, 4, 1, 8_600);
        client = Callers.on(pool.client);
        pool.idsIn(0).forEach(pool::kill);
        pool.clock.runFor(6 * SECOND);
        keepWaving(volume -> true);
        pool.kill(pool.id(5));
        pool.within(3 * SECOND, () -> pool.census().swapped() > 0);
        assertThat(pool.census().cellsWithAtMost(4)).isGreaterThan(500);
        for (long atMs = 0; atMs <= 500; atMs += 50) {
            pool.clock.after(atMs * MS, () -> wave(volume -> true));
        }
        pool.clock.runFor(100 * MS);
        long swapped = pool.census().swapped();

        pool.clock.runFor(400 * MS);

        assertThat(pool.census().swapped()).isEqualTo(swapped).isLessThan(1_000);
        pool.within(5 * SECOND, () -> noCellHas(pool.id(5)));
    }

    /** Each attach puts its cell in line again. */
    @Test
    void attachesDoNotLiftTheRationOfAStormOnBusyNodes() {
        keepLate();
        keepWaving(volume -> true);
        pool.kill(pool.id(5));
        // The ration is 1,111 swaps a second, so a look only four times a second would add up to 278.
        assertThat(pool.clock.runUntil(() -> pool.census().swapped() > 0, 3 * SECOND))
                .isTrue();

        for (int volume = 0; volume < 200; volume++) {
            var attach = new Action.Attach("s" + (volume + 1) % 12, 2, "s" + volume % 12);
            client.submit(pool.routes.get(volume), Request.of(attach, SECOND), outcome -> {});
            pool.clock.runFor(10 * MS);
        }

        assertThat(pool.census().swapped()).isBetween(1_000L, 2_500L);
        pool.within(5 * SECOND, pool::whole);
    }

    private void keepLate() {
        pool.running.values().forEach(each -> each.node().health().load().sample(2 * MS));
        pool.clock.after(5 * MS, this::keepLate);
    }

    private void drain() {
        pool.change(new RosterChange().setRole("n5", NodeRole.DRAINING));
    }

    private void keepWaving(IntPredicate which) {
        wave(which);
        pool.clock.after(SECOND, () -> keepWaving(which));
    }

    private void wave(IntPredicate which) {
        volumes(which).stream().limit(200).forEach(this::promote);
    }

    private void promote(int volume) {
        var promote = new Action.Promote("s" + (volume + 1) % 12, 1);
        client.submit(pool.routes.get(volume), Request.of(promote, SECOND), outcome -> {});
    }

    private boolean noCellHas(int node) {
        return volumes(volume -> pool.members(volume).contains(node)).isEmpty();
    }

    private List<Integer> volumes(IntPredicate which) {
        return IntStream.range(0, pool.routes.size()).filter(which).boxed().toList();
    }
}

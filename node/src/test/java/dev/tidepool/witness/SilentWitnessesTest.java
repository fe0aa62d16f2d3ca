package dev.tidepool.witness;

import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.consensus.Standing;
import dev.tidepool.repair.Pool;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.store.Trust;
import dev.tidepool.testing.KnownBug;
import dev.tidepool.testing.Medium;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A node reboots out of touch, and cannot reach three witnesses that might yet speak for it. */
@Medium
class SilentWitnessesTest extends DiskStories {
    private static final int VOLUMES = 60;

    private int suspect;
    private List<Integer> silent;

    @BeforeEach
    void chooseWitnesses() {
        pool = new Pool(3, 36, 12, 3, VOLUMES);
        suspect = pool.members(0).get(0);
        pool.clock.runFor(5 * SECOND);
        var trust = (DiskTrust) pool.at(suspect).node().replicas().trust();
        silent = List.copyOf(trust.lineage.witnesses).subList(6, 9);
    }

    @Test
    void itsSeatsAreRenewedWithoutThem() {
        stopRepair(); // Or its two seconds of silence could cost it those seats.
        pool.losePowerOutOfTouch(List.of(suspect));
        startSuspect();
        pool.change(new RosterChange().stopRepair(false));
        pool.within(150 * SECOND, () -> standingOfSeat(suspect).isProven());
    }

    @Test
    void orReplacedIfRepairRacesWithItsReturn() {
        pool.losePowerOutOfTouch(List.of(suspect));
        startSuspect();
        pool.within(
                150 * SECOND,
                () -> !pool.members(0).contains(suspect)
                        || standingOfSeat(suspect).isProven());
    }

    @Test
    void noGoodSeatMovesToItMeanwhile() {
        pool.losePowerOutOfTouch(List.of(suspect));
        pool.within(60 * SECOND, () -> seats() == 0);
        startSuspect();
        for (int second = 0; second < 55; second++) {
            pool.clock.runFor(SECOND);
            assertThat(seats()).isZero();
        }
        pool.within(120 * SECOND, () -> seats() > 0);
        assertThat(standingOfNewSeats().isProven()).isTrue();
    }

    @Test
    void thoseThatLostPowerTooCanSpeakForItAfterASecondReboot() {
        int before = pool.at(suspect).node().replicas().trust().incarnation();
        List<Integer> racks = loseItWithTheirRacks();
        pool.start(suspect);
        pool.clock.runFor(85 * SECOND);
        pool.losePower(suspect);
        racks.forEach(pool::start);
        pool.start(suspect);
        pool.clock.runFor(20 * SECOND);
        assertThat(pool.at(suspect).node().replicas().trust().standing(before)).isEqualTo(Standing.UNWITNESSED);
    }

    @Test
    void itAsksForRenewalWhileThoseAreOff() {
        loseItWithTheirRacks();
        pool.start(suspect);
        pool.clock.runFor(100 * SECOND);
        boolean renewed = standingOfNewSeats().isProven();
        assertThat(pool.clock.runUntil(() -> standingOfNewSeats().isProven(), 520 * SECOND))
                .isTrue();
        KnownBug.expect(
                "suspect-node-takes-seats-unrenewed",
                "renewed",
                () -> assertThat(renewed).as("renewed").isTrue());
    }

    /** Only the three have heard its last ticks. */
    private List<Integer> loseItWithTheirRacks() {
        List<Integer> racks = IntStream.range(0, 12)
                .mapToObj(pool::idsIn)
                .filter(rack -> rack.stream().anyMatch(silent::contains))
                .flatMap(List::stream)
                .filter(node -> node != suspect)
                .toList();
        pool.network.cut(node -> node == suspect, node -> !silent.contains(node));
        pool.clock.runFor(2 * SECOND);
        pool.losePower(suspect);
        pool.clock.runFor(SECOND);
        racks.forEach(pool::losePower);
        pool.network.heal();
        pool.clock.runFor(5 * SECOND);
        return racks;
    }

    private void startSuspect() {
        pool.network.cut(silent::contains, node -> node == suspect);
        pool.start(suspect);
        pool.clock.runFor(2 * SECOND);
        assertThat(standingOfNewSeats()).isEqualTo(Standing.SUSPECT);
    }

    private Standing standingOfNewSeats() {
        Trust trust = pool.at(suspect).node().replicas().trust();
        return trust.standing(trust.incarnation());
    }

    private long seats() {
        return IntStream.range(0, VOLUMES)
                .filter(volume -> pool.members(volume).contains(suspect))
                .count();
    }
}

package dev.tidepool.witness;

import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.antientropy.FillNews;
import dev.tidepool.antientropy.SyncRequest;
import dev.tidepool.cell.Action;
import dev.tidepool.cell.Membership;
import dev.tidepool.cell.Seat;
import dev.tidepool.consensus.Boot;
import dev.tidepool.consensus.Boots;
import dev.tidepool.consensus.Standing;
import dev.tidepool.repair.Pool;
import dev.tidepool.rpc.RequestCount;
import dev.tidepool.store.Table;
import dev.tidepool.store.Trust;
import dev.tidepool.testing.Medium;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When a rebooted seat comes to count in full, and what that costs. */
class RejoinTest extends RejoinStories {
    @Test
    void aClusterIsWholeAfterAPowerCutWithNoSwapAndOneRequestToEachPartner() {
        pool = new Pool(1, 12, 6, 1, 300);
        all().forEach(pool::losePower);
        all().forEach(pool::start);

        pool.becomesWholeWithin(2 * SECOND);
        pool.clock.runFor(20 * SECOND);

        assertThat(pool.census().swapped()).isZero();
        long requests = pool.running.values().stream()
                .flatMap(each -> each.node().requestCounts().stream())
                .filter(count -> count.method().equals(SyncRequest.METHOD.name()))
                .mapToLong(RequestCount::answered)
                .sum();
        assertThat(requests)
                .as("a partner that is asked before its own boot is asked again")
                .isLessThan(12 * 11 * 3 / 2);
    }

    /** On a busy machine its own loop makes them late. Each partner needs ten requests, which take 2.2 s. */
    @Test
    void lateAnswersAddNoPausesBetweenTheRequestsToOnePartner() {
        pool = new Pool(17, 7, 7, 1, 4_900);
        name();
        pool.losePower(node("A"));
        pool.network.distance(node("A"), 110 * MS);
        pool.start(node("A"));
        pool.within(5 * SECOND, () -> !replicas("A").trust().boot().isNone());
        pool.within(3 * SECOND, () -> replicas("A").trust().hasRejoined());
    }

    /** A link's queue makes answers late, and the requests of a whole zone would otherwise fill it for good. */
    @Test
    @Medium
    void manyPartnersWhoseAnswersAreLateAreAskedAFewAtATimeAndOnce() {
        pool = new Pool(19, 60, 12, 1, 600);
        int node = pool.id(0);
        pool.losePower(node);
        pool.network.distance(node, 75 * MS);
        long before = syncRequests();
        pool.start(node);

        Trust trust = pool.at(node).node().replicas().trust();
        assertThat(pool.clock.runUntil(() -> !trust.boot().isNone(), 5 * SECOND))
                .isTrue();
        pool.clock.runFor(140 * MS);
        assertThat(syncRequests() - before).isBetween(1L, 8L);

        pool.within(3 * SECOND, trust::hasRejoined);
        pool.clock.runFor(10 * SECOND);
        assertThat(syncRequests() - before).isBetween(30L, 59L);
    }

    private long syncRequests() {
        return pool.running.values().stream()
                .filter(each -> each.node().replicas().node() != pool.id(0))
                .flatMap(each -> each.node().requestCounts().stream())
                .filter(count -> count.method().equals(SyncRequest.METHOD.name()))
                .mapToLong(RequestCount::received)
                .sum();
    }

    @Test
    void nodesThatAreSlowToRejoinAreNotRenewedMeanwhile() {
        pool = new Pool(16, 9, 3, 1, 4_000);
        all().forEach(pool::losePower);
        all().forEach(node -> pool.storage(node).disk().setSyncNs(() -> 400 * MS));
        all().forEach(pool::start);

        pool.becomesWholeWithin(30 * SECOND);
        pool.clock.runFor(10 * SECOND);

        assertThat(pool.census().swapped()).isZero();
    }

    @Test
    void aNodeThatIsSlowToRejoinIsNotRenewedMeanwhile() {
        pool = new Pool(16, 7, 7, 1, 300);
        name();
        pool.network.cutMethod(SyncRequest.METHOD.code());
        reboot("A");
        pool.network.heal();

        pool.becomesWholeWithin(3 * SECOND);
        pool.clock.runFor(10 * SECOND);

        assertThat(pool.census().swapped()).isZero();
    }

    @Test
    void aSeatThatHasToAskTwiceDoesNotPutItsNodesOtherCellsInDoubt() {
        begin(17);
        reboot("A");
        pool.network.cutMethod(SyncRequest.METHOD.code());
        pool.clock.after(SECOND, pool.network::heal);

        pool.answer(
                0,
                new Action.Reseat(
                        new Membership(1, pool.newest(cell).membership().seats())));

        assertThat(pool.clock.runUntil(() -> !replicas("A").trust().hasRejoined(), 10 * SECOND))
                .isFalse();
        assertThat(standing("A")).isEqualTo(Standing.INTACT);
    }

    @Test
    void aNodeThatHasRejoinedDoesNotSayAfterwardsThatItsSeatsCountForLess() {
        pool = new Pool(18, 7, 7, 1, 5);
        pool.losePower(pool.id(0));
        pool.start(pool.id(0));
        var lines = new ArrayList<String>();
        pool.at(pool.id(0)).node().diskCheck().onStep((step, troubling) -> lines.add(step));

        pool.clock.runFor(10 * SECOND);

        assertThat(lines).last().asString().contains("has rejoined");
    }

    @Test
    void aNodeThatCannotRejoinIsRenewed() {
        pool = new Pool(18, 7, 7, 1, 5);
        name();
        pool.network.cutMethod(SyncRequest.METHOD.code());

        reboot("A");

        pool.becomesWholeWithin(10 * SECOND);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    @Medium
    void cellsWithFourMembersLeftCastNoDoubtOnTheirNodesOtherCells(boolean thirdIsWiped) {
        pool = new Pool(20, 12, 12, 1, 300);
        stopRepair();
        name();
        all().forEach(pool::losePower);
        all().stream().filter(node -> !nodes("EFG").contains(node)).forEach(pool::start);
        if (thirdIsWiped) {
            pool.startEmpty(node("G"));
        }
        var byLosses = new long[4];
        IntStream.range(0, 300)
                .forEach(volume -> byLosses[
                        (int) pool.members(volume).stream()
                                .filter(nodes("EFG")::contains)
                                .count()]++);
        assertThat(byLosses).doesNotContain(0);

        for (long waitNs : List.of(15 * SECOND, 70 * SECOND)) {
            pool.clock.runFor(waitNs);
            for (int lost = 0; lost < 3; lost++) {
                assertThat(pool.census().cellsWith(Seat.PER_CELL - lost)).isGreaterThanOrEqualTo(byLosses[lost]);
            }
            assertThat(pool.census().cellsWithAtMost(3)).isGreaterThanOrEqualTo(byLosses[3]);
            assertThat(commits(0)).isFalse();
        }

        start("E");
        assertThat(commits(0)).isTrue();
        pool.within(5 * SECOND, () -> replicas("A").trust().hasRejoined());
    }

    @Test
    void fourRejoinedMembersCommitEvenAfterARestartWithTheirMarks() {
        begin(2);
        write(0);
        reboot("ABCDEFG");
        kill("ABCDEFG");
        start("ABCD");

        assertWritten(0);
        assertThat(promote("s1")).isEqualTo("s1");
    }

    @Test
    void theNextRebootEndsEveryProof() {
        begin(3);
        reboot("A");
        kill("EFG");
        reboot("A");

        assertThat(standing("A")).isEqualTo(Standing.UNWITNESSED);
        assertThat(commits(0)).isFalse();
    }

    @Test
    void threePartnersAreTooFewAndTheFourthIsAskedWhenItReturns() {
        begin(4);
        kill("EFG");
        reboot("A");
        pool.clock.runFor(20 * SECOND);
        assertThat(standing("A")).isEqualTo(Standing.UNWITNESSED);
        assertThat(replicas("A").trust().hasRejoined()).isFalse();

        start("E");

        assertThat(standing("A")).isEqualTo(Standing.INTACT);
        assertThat(replicas("A").trust().hasRejoined()).isTrue();
    }

    @Test
    void aSuspectNeedsOneMorePartnerBesideARebootedOne() {
        begin(5);
        pool.losePowerOutOfTouch(nodes("A"));
        kill("FG");
        pool.losePower(node("B"));
        start("AB");
        pool.clock.runFor(70 * SECOND);
        assertThat(standing("A")).isEqualTo(Standing.SUSPECT);

        start("F");
        pool.clock.runFor(2 * SECOND);

        assertThat(standing("A")).isEqualTo(Standing.INTACT);
    }

    /** Its later votes need witnesses like any others. */
    @Test
    void aSuspectThatHasRejoinedIsFoundOldWhenItsDiskIsRestored() {
        begin(6);
        pool.losePowerOutOfTouch(nodes("A"));
        start("A");
        assertThat(standing("A")).isEqualTo(Standing.INTACT);
        image(nodes("A"));
        pool.clock.runFor(2 * SECOND);

        restore(nodes("A"), false);
        pool.clock.runFor(SECOND);

        assertThat(finding(node("A"))).isEqualTo(DiskCheck.Finding.OLD);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPartnerThatCannotShowItsSeatDoesNotCount(boolean wiped) {
        begin(7);
        kill("FG");
        if (wiped) {
            replicas("E").drop(cell);
        } else {
            quarantineAt("E");
        }

        reboot("A");

        assertThat(standing("A")).isEqualTo(Standing.UNWITNESSED);
    }

    @Test
    void partnersKeepTheBootThoughTheyLosePowerAsTheSeatRejoins() {
        begin(8);
        kill("FG");
        pool.losePower(node("A"));
        pool.start(node("A"));
        assertThat(pool.clock.runUntil(() -> standing("A").isProven(), 5 * SECOND))
                .isTrue();

        nodes("BCDE").forEach(pool::losePower);
        nodes("BCDE").forEach(pool::start);

        for (String partner : List.of("B", "C", "D", "E")) {
            assertThat(replicas(partner).boots().of(seat("A")))
                    .isEqualTo(replicas("A").trust().boot());
        }
    }

    @Test
    void aNewGenerationEndsTheProofAndTheSeatAsksAgain() {
        beginUnanchored(9);
        reboot("A");
        pool.network.cutMethod(SyncRequest.METHOD.code());

        pool.answer(
                0,
                new Action.Reseat(
                        new Membership(1, pool.newest(cell).membership().seats())));
        pool.clock.runFor(5 * SECOND);
        assertThat(standing("A")).isEqualTo(Standing.UNWITNESSED);
        assertThat(replicas("A").trust().hasRejoined()).isFalse();

        pool.network.heal();
        pool.within(3 * SECOND, () -> standing("A") == Standing.INTACT);
    }

    /** A copy ran for a moment, too short for its witnesses to hear of. Every tally would now drop the real node. */
    @Test
    void aNodeThatIsOutbidLosesItsProofsAndRejoinsAsASuspect() {
        begin(10);
        reboot("A");
        Boot ofCopy = replicas("A").trust().boot().next(new SplittableRandom(1));
        claim("B", List.of(new Boots.Claim(node("A"), seat("A").incarnation(), ofCopy)));
        kill("AEFG");

        start("A");
        pool.within(80 * SECOND, () -> replicas("A").trust().boot().isAfter(ofCopy));
        assertThat(standing("A")).isEqualTo(Standing.SUSPECT);

        start("E");
        kill("D");
        assertThat(promote("s1")).isEqualTo("s1");
    }

    @Test
    void aTwinThatIsRefusedClaimsNothing() {
        begin(11);
        pool.network.cutMethod(WitnessService.TICK.code());
        pool.clock.runFor(10 * MS);

        Pool.Running twin = pool.startTwin(
                all().indexOf(node("A")), pool.storage(node("A")).disk().snapshot());
        pool.clock.runFor(5 * SECOND);

        assertThat(twin.node().diskCheck().finding()).isEqualTo(DiskCheck.Finding.SUSPECT);
        assertThat(replicas("B").boots().of(seat("A"))).isEqualTo(Boot.NONE);
    }

    @Test
    void renewalFollowsUnhurriedAndEndsTheNamingOfBoots() {
        pool = Pool.unanchored(12, 7, 7, 5);
        name();
        reboot("ABCDEFG");
        pool.clock.runFor(60 * SECOND);
        assertThat(read("B").boots().claims()).hasSize(Seat.PER_CELL);

        pool.clock.runFor(90 * SECOND);

        assertThat(standing("A")).isEqualTo(Standing.CURRENT);
        assertThat(read("B").boots().isEmpty()).isTrue();
        assertThat(pool.census().swapped()).isEqualTo(pool.cells());
    }

    @Test
    void aRowThatTheDiskLacksIsReplacedByThatRenewal() {
        pool = new Pool(13, 7, 7, 1, 5);
        name();
        replicas("A").drop(cell);
        pool.clock.runFor(SECOND);

        reboot("A");

        pool.becomesWholeWithin(150 * SECOND);
    }

    @Test
    void bootsThatNoRowNamesAreForgotten() {
        begin(14);
        reboot("A");
        Boot boot = replicas("A").trust().boot();

        claimUnusedBootsAt("B", boot);

        assertThat(pool.at(node("B")).store().size(Table.BOOTS)).isEqualTo(1);
        assertThat(replicas("B").boots().of(seat("A"))).isEqualTo(boot);
    }

    @Test
    void noBootIsForgottenWhileARowCannotBeRead() {
        begin(15);
        reboot("A");
        Boot boot = replicas("A").trust().boot();
        pool.faults = (consequence, fault) -> {};
        var store = pool.at(node("B")).store();
        var cells = new ArrayList<Long>();
        store.scan(Table.REPLICAS, 0, Integer.MAX_VALUE, (each, row) -> cells.add(each));
        cells.forEach(each -> store.put(Table.REPLICAS, each, new byte[] {1}));

        claimUnusedBootsAt("B", boot);

        assertThat(replicas("B").boots().of(seat("A"))).isEqualTo(boot);
    }

    private void quarantineAt(String name) {
        pool.faults = (consequence, fault) -> {};
        replicas(name).quarantine().run(cell, () -> {
            throw new IllegalStateException("a planted fault");
        });
    }

    private void claimUnusedBootsAt(String partner, Boot boot) {
        claim(
                partner,
                IntStream.rangeClosed(1, 5_000)
                        .mapToObj(each -> new Boots.Claim(node("C"), each, boot))
                        .toList());
        pool.clock.runFor(SECOND);
    }

    private void claim(String partner, List<Boots.Claim> claims) {
        pool.ask(
                node(partner),
                SyncRequest.METHOD,
                new SyncRequest(List.of(), new Boots(claims), FillNews.NONE, List.of()));
    }
}

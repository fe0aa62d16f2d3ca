package dev.tidepool.caller;

import static dev.tidepool.anchor.AnchoredCells.ANCHOR;
import static dev.tidepool.anchor.AnchoredCells.CELL;
import static dev.tidepool.anchor.AnchoredCells.EAST_PROMOTES;
import static dev.tidepool.anchor.AnchoredCells.NODES;
import static dev.tidepool.anchor.AnchoredCells.WEST_PROMOTES;
import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.anchor.AnchoredCells;
import dev.tidepool.cell.Action;
import dev.tidepool.cell.Location;
import dev.tidepool.cell.Transaction;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.driver.Route;
import dev.tidepool.lead.Lead;
import dev.tidepool.lead.Ping;
import dev.tidepool.rpc.Dispatcher;
import dev.tidepool.testing.SimHost;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Whom a caller asks. All times are simulated. */
class HedgeTest {
    private final AnchoredCells cells = new AnchoredCells(2, 3, true);
    private final TappedCaller server = new TappedCaller(cells);

    private void answered(long cell, Action action) {
        assertThat(server.run(cell, Request.of(action, 10 * SECOND))).isInstanceOf(Outcome.Answered.class);
    }

    /** A hint can be what is left of an old queue, or a disk's backlog in whole milliseconds. */
    @Test
    void aRequestThatEndsAsOverloadedIsNeverToldToRetryAtOnce() {
        server.run(Transaction.READ);
        cells.kill(1, 2, 3, 4, 5, 6, 7);
        SimHost host = cells.network.start(ANCHOR);
        new Dispatcher(host, host, cells.random.split()).serveQuestions(Lead.QUESTION, (ask, caller) -> caller.busy(0));

        var ended = (Outcome.NotApplied) server.run(Transaction.READ);

        assertThat(ended.reason()).isEqualTo(Outcome.Reason.OVERLOADED);
        assertThat(ended.retryAfterNs()).isGreaterThanOrEqualTo(MS);
    }

    /** A node whose lane has been held for seconds refuses so. */
    @Test
    void aRequestThatWasRefusedWithTheLongestHintIsSentAgainInTime() {
        cells.kill(1, 2, 3, 4, 5, 6, 7);
        SimHost host = cells.network.start(ANCHOR);
        var dispatcher = new Dispatcher(host, host, cells.random.split());
        dispatcher.serveQuestions(Lead.QUESTION, (ask, caller) -> caller.busy(5_000));
        dispatcher.reportWaitInSocket(() -> 5 * SECOND);

        server.submit(CELL, Request.of(Transaction.READ, 10 * SECOND), outcome -> {});
        cells.clock.runFor(5_100 * MS);

        assertThat(server.asked(Lead.QUESTION)).hasSizeGreaterThan(1);
    }

    private void waveFor(int lengthMs) {
        for (int ms = 0; ms < lengthMs; ms++) {
            cells.clock.after(
                    ms * MS,
                    () -> NODES.forEach(
                            node -> cells.member(node).dispatcher.waves().heardFailover()));
        }
    }

    private void waveOnFullCoresFor(int lengthMs) {
        waveFor(lengthMs);
        NODES.forEach(node -> cells.member(node).dispatcher.reportWaitInSocket(() -> MS));
    }

    private void holdAnchorsSocketFor(int lengthMs) {
        cells.network.cut(from -> true, to -> to == ANCHOR);
        for (int ms = 0; ms < lengthMs; ms += 10) {
            cells.clock.after(ms * MS, cells.member(ANCHOR)::sendBundles);
        }
        cells.clock.after(lengthMs * MS, cells.network::heal);
    }

    private void stallAnchorFor(long ns) {
        cells.member(ANCHOR).host.pause();
        cells.clock.after(ns, cells.member(ANCHOR).host::resume);
    }

    @Test
    void aPausedAnchorIsSoonLeftInAWave() {
        waveFor(600);
        stallAnchorFor(5 * SECOND);

        answered(CELL, WEST_PROMOTES);

        assertThat(server.lastWaitNs).isLessThan(130 * MS);
    }

    @Test
    void oneMembersVerdictServesTheNextCaller() {
        waveFor(600);
        stallAnchorFor(5 * SECOND);
        answered(CELL, WEST_PROMOTES);
        var next = new TappedCaller(cells, TappedCaller.ID - 1);

        next.run(CELL + 1, Request.of(WEST_PROMOTES, 10 * SECOND));

        assertThat(next.lastWaitNs).isLessThan(60 * MS);
    }

    @Test
    void whereAnchorsStallAndReturnTheirCallersLearnToStay() {
        waveOnFullCoresFor(700);
        stallAnchorFor(190 * MS);
        answered(CELL, WEST_PROMOTES);
        cells.clock.runFor(150 * MS);
        server.sent.clear();
        stallAnchorFor(300 * MS);

        answered(CELL + 1, WEST_PROMOTES);

        assertThat(server.asked(Lead.TRY)).containsOnly(ANCHOR);
    }

    @Test
    void anAnchorThatIsBehindInItsSocketKeepsItsCallersWhileTheCoresAreFull() {
        waveOnFullCoresFor(700);
        holdAnchorsSocketFor(500);

        answered(CELL, WEST_PROMOTES);

        assertThat(server.asked(Lead.TRY)).containsOnly(ANCHOR);
    }

    @Test
    void butNotWhileOthersHaveTimeToSpare() {
        waveFor(700);
        holdAnchorsSocketFor(500);

        answered(CELL, WEST_PROMOTES);

        assertThat(server.lastWaitNs).isLessThan(250 * MS);
    }

    @Test
    void aCallerThatCannotReachTheAnchorLeavesItInAWaveToo() {
        waveFor(700);
        cells.network.cut(from -> from == TappedCaller.ID, to -> to == ANCHOR);

        answered(CELL, WEST_PROMOTES);

        assertThat(server.lastWaitNs).isLessThan(500 * MS);
    }

    @Test
    void membersThatHaveDeclinedAreAskedAgainWhileTheOthersAreSilent() {
        cells.kill(7, 4, 3);
        long startedNs = cells.clock.nowNs() + 300 * MS;
        List.of(1, 2, 5, 6)
                .forEach(node -> cells.member(node).replicas.abstainWhile(() -> cells.clock.nowNs() < startedNs));

        answered(CELL, WEST_PROMOTES);

        assertThat(server.lastWaitNs).isLessThan(2 * SECOND);
    }

    @ParameterizedTest
    @CsvSource({"0.05, 200", "0.2, 1200"})
    void lostMessagesCostLittle(double loss, int p99Ms) {
        var many = new AnchoredCells(2, 500, true);
        var lossy = new TappedCaller(many);
        many.network.loss(loss);

        long[] waitsNs = LongStream.range(CELL, CELL + 500)
                .map(cell -> {
                    many.clock.runFor(300 * MS);
                    lossy.run(cell, Request.of(cell % 2 == 0 ? WEST_PROMOTES : EAST_PROMOTES, 10 * SECOND));
                    return lossy.lastWaitNs;
                })
                .sorted()
                .toArray();

        assertThat(waitsNs[495]).isLessThan(p99Ms * MS);
    }

    @Test
    void aDeadAnchorCostsACallerOneWaitUntilItIsHeardAgain() {
        cells.kill(ANCHOR);
        answered(CELL, WEST_PROMOTES);
        assertThat(server.lastWaitNs).isLessThan(80 * MS);
        server.sent.clear();
        answered(CELL + 1, WEST_PROMOTES);
        assertThat(server.asked(Lead.TRY)).containsExactly(6);

        cells.start(ANCHOR);
        cells.clock.runFor(CallerTimes.SHUN_NS + SECOND);
        answered(CELL, Transaction.READ);
        server.sent.clear();
        answered(CELL + 2, WEST_PROMOTES);
        assertThat(server.asked(Lead.TRY)).containsExactly(ANCHOR);
    }

    /** As behind a path that drops large datagrams. */
    @ParameterizedTest
    @CsvSource({"1, 900", "2, 1800"})
    void membersThatAnswerOnlyPingsAreSoonLeftAndThenPassedOver(int members, int mostMs) {
        for (int node = ANCHOR; node > ANCHOR - members; node--) {
            cells.kill(node);
            SimHost host = cells.network.start(node);
            var dispatcher = new Dispatcher(host, host, cells.random.split());
            dispatcher.serveQuestions(Lead.QUESTION, (ask, caller) -> {});
            dispatcher.serveAtOnce(
                    Lead.PING, (ping, caller) -> caller.answer(new Ping.Pong(true, false, false, List.of())));
        }

        answered(CELL, Transaction.READ);
        assertThat(server.lastWaitNs).isLessThan(mostMs * MS);

        server.sent.clear();
        answered(CELL + 1, Transaction.READ);
        assertThat(server.asked(Lead.QUESTION)).containsExactly(ANCHOR - members);
    }

    @Test
    void aDeadAnchorThatHasLostItsSeatIsLeftOnFullCoresToo() {
        waveOnFullCoresFor(700);
        var stale = new Route("v", new Location(CELL, 0, List.of(1, 2, 3, 4, 5, 6, 99)), null);
        long startNs = cells.clock.nowNs();

        Outcome read =
                cells.await(done -> server.caller.submit(stale, Request.of(Transaction.READ, 10 * SECOND), done));

        assertThat(read).isInstanceOf(Outcome.Answered.class);
        assertThat(cells.clock.nowNs() - startNs).isLessThan(200 * MS);
    }

    @Test
    void aPrimarysQuestionAndTryShareThatWait() {
        cells.kill(ANCHOR);
        answered(CELL, EAST_PROMOTES);
        assertThat(server.lastWaitNs).isLessThan(80 * MS);
    }

    @Test
    void threeDeadMembersCostOneMoreLook() {
        cells.kill(7, 6, 5);
        answered(CELL, WEST_PROMOTES);
        assertThat(server.lastWaitNs).isLessThan(200 * MS);
    }

    @Test
    void aReadThatHasHeardOfQueuesGetsPastThemToo() {
        NODES.forEach(node -> cells.member(node).dispatcher.reportWaitInSocket(() -> 30 * MS));
        answered(CELL, Transaction.READ);
        cells.kill(7, 6, 5);
        answered(CELL, Transaction.READ);
        assertThat(server.lastWaitNs).isLessThan(3 * SECOND);
    }

    @Test
    void aFarCallerStaysWithTheAnchorAndLearnsToWait() {
        cells.network.distance(TappedCaller.ID, 150 * MS);
        answered(CELL, WEST_PROMOTES);
        assertThat(server.asked(Lead.TRY)).containsOnly(ANCHOR);
        for (int i = 0; i < 3; i++) {
            answered(CELL, Transaction.READ);
        }
        server.sent.clear();
        answered(CELL + 1, WEST_PROMOTES);
        assertThat(server.sent).hasSize(1);
    }

    @Test
    void slowDisksMoveNoCaller() {
        NODES.forEach(node -> cells.disk(node).disk().setSyncNs(() -> 100 * MS));
        answered(CELL, WEST_PROMOTES);
        assertThat(server.asked(Lead.TRY)).containsOnly(ANCHOR);
    }

    @Test
    void aCallerThatCannotHearTheAnchorGetsItsGrantFromAnotherMember() {
        cells.network.cut(from -> from == ANCHOR, to -> to == TappedCaller.ID);
        answered(CELL, WEST_PROMOTES);
        assertThat(server.lastWaitNs).isLessThan(CallerTimes.PATIENCE_NS + 50 * MS);
    }

    @Test
    void aCallerCommitsThroughABareMajorityThatIsCutApart() {
        NODES.forEach(node -> cells.network.cut(from -> from == node, to -> to != node && NODES.contains(to)));
        cells.network.cut(from -> from == TappedCaller.ID, to -> to > 4);
        answered(CELL, EAST_PROMOTES);
        assertThat(server.lastWaitNs).isLessThan(SECOND);
    }

    @Test
    void aCellThatIsSilentIsLookedUp() {
        cells.kill(1, 2, 3, 4, 5, 6, 7);
        server.run(CELL, Request.of(Transaction.READ, 3 * SECOND));
        assertThat(server.lookUps).isBetween(2, 7);
    }

    @Test
    void aCellWithNoQuorumIsAskedLessAndLess() {
        cells.kill(1, 2, 3, 4);
        server.submit(CELL, Request.of(Transaction.READ, 20 * SECOND), outcome -> {});
        cells.clock.runFor(10 * SECOND);
        server.sent.clear();
        cells.clock.runFor(10 * SECOND);
        assertThat(server.asked(Lead.QUESTION)).hasSizeBetween(1, 15);
    }
}

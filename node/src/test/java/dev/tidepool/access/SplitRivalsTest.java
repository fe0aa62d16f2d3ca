package dev.tidepool.access;

import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.Transaction;
import dev.tidepool.cell.Verdict;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.testing.KnownBug;
import dev.tidepool.testing.Medium;
import dev.tidepool.wire.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A primary that never rests and its far secondary have credentials, and their quorums share one member. The nodes cannot
 * reach each other, so the secondary must bring its other three up to date. All times are simulated.
 */
class SplitRivalsTest {
    private static final Bytes KEY = Bytes.utf8("k");
    private static final Action PROMOTE = new Action.Promote("s1", 1);
    private static final Action WRITE = new Transaction(List.of(), List.of(), List.of(new Transaction.Write(KEY, KEY)));
    private static final long TIMEOUT_NS = 10 * SECOND;
    private static final int SEEDS = 6;
    private static final String FERRY = "ferry-doubles-round-trips";

    @ParameterizedTest
    @ValueSource(ints = {400, 800, 1_000})
    @Medium
    void aPromoteIsGrantedInSevenRoundTrips(int roundTripMs) {
        for (int seed = 1; seed <= SEEDS && roundTripMs < 1_000; seed++) {
            new Split(seed, roundTripMs).assertGrantedWithin(TIMEOUT_NS, PROMOTE);
        }
        KnownBug.expect(FERRY, "Expecting", () -> {
            for (int seed = 1; seed <= SEEDS; seed++) {
                new Split(seed, roundTripMs).assertGrantedWithin(7L * roundTripMs * MS, PROMOTE);
            }
        });
    }

    /** It needs more than the 5 s for which writers give way. */
    @Test
    @Medium
    void alsoFromOverASecondAway() {
        var split = new Split(1, 1_200);
        Outcome busy = split.run(PROMOTE);
        split.resting = true;
        Outcome calm = split.run(PROMOTE);
        KnownBug.expect(FERRY, "NO_MAJORITY", () -> assertThat(calm).isInstanceOf(Outcome.Answered.class));
        KnownBug.expect(
                "split-starves-far-promote",
                "NO_MAJORITY",
                () -> assertThat(busy).isInstanceOf(Outcome.Answered.class));
    }

    @ParameterizedTest
    @CsvSource({"10, 500", "200, 8000"})
    @Medium
    void anyOtherWriteIsGranted(int roundTripMs, int limitMs) {
        long longestNs = LongStream.rangeClosed(1, SEEDS)
                .map(seed -> new Split(seed, roundTripMs).assertGrantedWithin(TIMEOUT_NS, WRITE))
                .max()
                .orElseThrow();
        KnownBug.expect(
                FERRY, "the wait", () -> assertThat(longestNs).as("the wait").isLessThanOrEqualTo(limitMs * MS));
    }

    /** A value that the primary passes may end as forgotten, so none is proposed on a ballot that has run out. */
    @Test
    @Medium
    void noneOfManyWritesEndsInDoubt() {
        var split = new Split(5, 200);
        split.cluster.pool.network.delay(MS / 50, MS / 10);
        for (int i = 0; i < 100; i++) {
            split.cluster.pool.clock.runFor(100 * MS);
            split.assertGrantedWithin(TIMEOUT_NS, WRITE);
        }
    }

    /** Each write needs all four of the members that its caller reaches. */
    @Test
    @Medium
    void writersThatTakeTurnsBearTheLossOfOneMessageInTwenty() {
        var waitsNs = new ArrayList<Long>();
        for (int seed = 1; seed <= SEEDS; seed++) {
            var split = new Split(seed, 1);
            split.resting = true;
            split.cluster.pool.network.loss(0.05);
            for (int i = 0; i < 20; i++) {
                split.cluster.pool.clock.runFor(300 * MS);
                split.primary.run("v0", Request.of(WRITE, TIMEOUT_NS));
                waitsNs.add(split.assertGrantedWithin(TIMEOUT_NS, WRITE));
            }
        }
        waitsNs.sort(null);
        assertThat(waitsNs.get(waitsNs.size() / 2)).isLessThan(450 * MS);
    }

    /** Writers would not wait for its two round trips anyway, so another ballot only gives them time to pass it. */
    @Test
    void aFarWriteKeepsItsPromises() {
        var split = new Split(1, 900);
        split.resting = true;
        split.cluster.pool.clock.runFor(SECOND);
        long waitNs = split.assertGrantedWithin(TIMEOUT_NS, WRITE);
        KnownBug.expect(
                FERRY, "the wait", () -> assertThat(waitNs).as("the wait").isLessThanOrEqualTo(5 * 900 * MS));
    }

    @Test
    void nearMembersThatStayBehindDoNotKeepAWriteDrawingNewBallots() {
        var cluster = new Guarded(1);
        List<Integer> far = cluster.members.subList(0, 4);
        cluster.cutNodesFromEachOther();
        Guarded.Party primary = cluster.server("s0");
        primary.reachOnly(far);
        primary.answer(WRITE);
        cluster.pool.clock.runFor(100 * MS);
        far.forEach(node -> cluster.pool.network.distance(node, 10 * MS));
        assertThat(cluster.server("s1").answer(WRITE).verdict()).isEqualTo(Verdict.OK);
    }

    /** It dies after its first ballot, or after the one that asks for more time. */
    @ParameterizedTest
    @CsvSource({"400, 300, 1400", "400, 700, 2700", "1000, 1700, 5200"})
    void aPromoteThatDiesHoldsThePrimaryUpOnlyForTheTimeThatItAskedFor(int roundTripMs, int lifeMs, int limitMs) {
        var split = new Split(1, roundTripMs);
        split.secondary.volumes.submit("v0", Request.of(PROMOTE, TIMEOUT_NS), outcome -> {});
        split.cluster.pool.clock.runFor((2 * lifeMs + roundTripMs) * MS);
        split.secondary.host.kill();
        split.cluster.pool.clock.runFor(limitMs * MS);
        split.resting = true;
        split.cluster.pool.clock.runFor(TIMEOUT_NS); // A put that is still held up must count too.
        KnownBug.expect(
                FERRY,
                "the longest put",
                () -> assertThat(split.longestPutNs).as("the longest put").isBetween(roundTripMs * MS, limitMs * MS));
    }

    private static final class Split {
        final Guarded cluster;
        final Guarded.Party primary;
        final Guarded.Party secondary;
        boolean resting;
        long longestPutNs;

        Split(long seed, int roundTripMs) {
            cluster = new Guarded(seed);
            primary = cluster.server("s0");
            secondary = cluster.server("s1");
            cluster.pool.network.distance(secondary.id, roundTripMs * MS / 2);
            run(Transaction.READ); // In place of the look-up, which tells a caller how far off it is.
            cluster.cutNodesFromEachOther();
            primary.reachOnly(cluster.members.subList(0, 4));
            secondary.reachOnly(cluster.members.subList(3, 7));
            keepWriting();
            cluster.pool.clock.runFor(300 * MS);
        }

        private void keepWriting() {
            long startNs = cluster.pool.clock.nowNs();
            primary.volumes.submit("v0", Request.of(Transaction.put("s0", 1, KEY, KEY), TIMEOUT_NS), outcome -> {
                longestPutNs = Math.max(longestPutNs, cluster.pool.clock.nowNs() - startNs);
                if (!resting) {
                    keepWriting();
                }
            });
        }

        Outcome run(Action action) {
            return secondary.run("v0", Request.of(action, TIMEOUT_NS));
        }

        /** Returns the wait. */
        long assertGrantedWithin(long limitNs, Action action) {
            long startNs = cluster.pool.clock.nowNs();
            assertThat(run(action))
                    .isInstanceOfSatisfying(
                            Outcome.Answered.class,
                            answered -> assertThat(answered.result().verdict()).isEqualTo(Verdict.OK));
            assertThat(cluster.pool.clock.nowNs() - startNs).isLessThanOrEqualTo(limitNs);
            return cluster.pool.clock.nowNs() - startNs;
        }
    }
}

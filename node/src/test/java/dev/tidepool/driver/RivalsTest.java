package dev.tidepool.driver;

import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.Transaction;
import dev.tidepool.cell.Verdict;
import dev.tidepool.consensus.Ballot;
import dev.tidepool.consensus.Consensus;
import dev.tidepool.consensus.Prepare;
import dev.tidepool.rpc.Priority;
import dev.tidepool.testing.Medium;
import dev.tidepool.wire.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Far callers beside near writers that never rest. All times are simulated. */
@ParameterizedClass
@EnumSource(names = {"PROPOSER", "ANCHOR"})
class RivalsTest {
    private static final Bytes KEY = Bytes.utf8("k");
    private static final Action PUT = Transaction.put("east", 1, KEY, KEY);
    private static final Action WRITE = new Transaction(List.of(), List.of(), List.of(new Transaction.Write(KEY, KEY)));
    private static final int MOST_ROUND_TRIPS = 10;

    private final OneCell.Path path;
    private OneCell cell;
    private long lastKey;

    RivalsTest(OneCell.Path path) {
        this.path = path;
        cell = new OneCell(1, path);
    }

    static Stream<Arguments> callers() {
        var all = new ArrayList<Arguments>();
        for (Action action : List.of(
                new Action.Promote("west", 1), new Action.Promote("east", 1), new Action.Attach("east", 1, "north"))) {
            for (int roundTripMs : new int[] {30, 100, 400}) {
                all.add(Arguments.of(action, false, roundTripMs));
                if (action instanceof Action.Attach) {
                    all.add(Arguments.of(action, true, roundTripMs));
                }
            }
        }
        return all.stream();
    }

    @ParameterizedTest
    @MethodSource("callers")
    @Medium
    void aFarCallerIsGrantedInAFewRoundTripsBesideStandingWriters(Action action, boolean keyed, int roundTripMs) {
        for (int seed = 0; seed < 6; seed++) {
            cell = new OneCell(seed, path);
            keepWriting(cell.client(), seed % 2 == 0 ? 1 : 64, PUT);
            if (seed >= 4) {
                keepWriting(cell.client(), 1, PUT);
            }
            cell.clock.runFor(50 * MS);
            OneCell.Client far = farClient(roundTripMs);
            Request request = Request.of(action, OneCell.TIMEOUT_NS);
            assertGrantedWithin(
                    roundTripMs * MS * MOST_ROUND_TRIPS,
                    far,
                    keyed
                            ? done -> KeyedCell.submit(far, request, new Request.Key(7, 1L << 40), done)
                            : done -> far.submit(action, done));
        }
    }

    static Stream<Arguments> otherWrites() {
        return Stream.of(WRITE, new Action.Switchover("east", 1), new Action.Delete())
                .flatMap(action -> Stream.of(30, 200, 400).map(roundTripMs -> Arguments.of(action, roundTripMs)));
    }

    @ParameterizedTest
    @MethodSource("otherWrites")
    @Medium
    void soIsAnyOtherWrite(Action action, int roundTripMs) {
        for (int seed = 0; seed < 6; seed++) {
            cell = new OneCell(seed, path);
            keepWriting(cell.client(), seed % 2 == 0 ? 1 : 64, PUT);
            if (seed >= 4) {
                keepWriting(cell.client(), 1, PUT);
            }
            cell.clock.runFor(50 * MS);
            OneCell.Client far = farClient(roundTripMs);
            far.run(Transaction.READ); // In place of the look-up, which tells a caller how far off it is.
            assertGrantedWithin(roundTripMs * MS * MOST_ROUND_TRIPS, far, done -> far.submit(action, done));
        }
    }

    @Test
    @Medium
    void alsoFromOverASecondAway() {
        keepWriting(cell.client(), 1, PUT);
        cell.clock.runFor(50 * MS);
        OneCell.Client far = farClient(1_500);
        far.run(Transaction.READ);
        Outcome cas = far.run(Transaction.cas(Bytes.utf8("far"), Bytes.EMPTY, KEY));
        assertThat(far.run(new Action.Promote("west", 1))).isInstanceOf(Outcome.Answered.class);
        assumeTrue(path == OneCell.Path.ANCHOR, "no storage server proposes");
        assertThat(cas).isInstanceOf(Outcome.Answered.class);
    }

    /** The refused write waited for its ballot, so the promise that it leaves looks like that of a senior rival. */
    @Test
    void aWriterDoesNotWaitBehindThePromiseOfItsOwnRefusedWrite() {
        OneCell.Client writer = cell.client();
        writer.reachOnly();
        writer.submit(Transaction.READ, outcome -> {});
        cell.clock.runFor(MS);
        cell.network.heal();
        writer.run(Transaction.cas(KEY, Bytes.utf8("other"), KEY));
        assertThat(writer.run(PUT).effort().attempts()).isOne();
    }

    /** Each refusal leaves a promise and no slot, and the poller's next ballot is above it. */
    @ParameterizedTest
    @CsvSource({"0, 0, 50", "0, 100, 50", "9000, 0, 1500", "9000, 100, 1500"})
    @Medium
    void aWriterGetsPastOneThatIsRefusedAgainAndAgain(int firstWaitMs, int pauseMs, int limitMs) {
        Action take = Transaction.cas(KEY, Bytes.EMPTY, KEY);
        OneCell.Client owner = cell.client();
        owner.run(take);
        OneCell.Client poller = cell.client();
        if (firstWaitMs > 0) {
            poller.reachOnly();
            poller.submit(Transaction.READ, outcome -> {});
            cell.clock.after(firstWaitMs * MS, cell.network::heal);
        }
        for (int i = 0; i < 20_000; i++) {
            assertThat(((Outcome.Answered) poller.run(take)).result().verdict()).isEqualTo(Verdict.REFUSED);
        }
        repeat(done -> cell.clock.after(pauseMs * MS, () -> poller.submit(take, done)));
        assertGrantedWithin(limitMs * MS, owner, done -> owner.submit(PUT, done));
    }

    @Test
    @Medium
    void anAttachFromOverTwoSecondsAwayIsGrantedInTime() {
        assumeTrue(path == OneCell.Path.ANCHOR, "no storage server proposes");
        for (int seed = 1; seed <= 12; seed++) {
            cell = new OneCell(seed, path);
            keepWriting(cell.client(), 1, PUT);
            cell.clock.runFor(50 * MS);
            OneCell.Client far = farClient(2_200);
            assertGrantedWithin(
                    OneCell.TIMEOUT_NS, far, done -> far.submit(new Action.Attach("east", 1, "north"), done));
        }
    }

    @Test
    void aDroppedServerThatKeepsPromotingDoesNotHoldOffAFailover() {
        OneCell.Client dropped = cell.client();
        repeat(done -> dropped.submit(
                new Request(
                        new Action.Promote("north", 1), Priority.FAILOVER, SECOND, new Request.Key(++lastKey, lastKey)),
                done));
        cell.clock.runFor(50 * MS);
        OneCell.Client far = farClient(100);
        assertGrantedWithin(SECOND, far, done -> far.submit(new Action.Promote("east", 1), done));
    }

    @Test
    void writersWithShortTimeoutsGetPastThePromiseOfAPromoteThatDied() {
        OneCell.Client writer = cell.client();
        writer.run(PUT);
        OneCell.Client far = farClient(400);
        far.run(Transaction.READ);
        far.submit(new Action.Promote("east", 1), outcome -> {});
        cell.clock.runFor(300 * MS);
        far.host.kill();

        var outcomes = new ArrayList<Outcome>();
        for (int i = 0; i < 25; i++) {
            outcomes.add(writer.run(Request.of(PUT, 100 * MS)));
        }
        assertThat(outcomes).last().isInstanceOf(Outcome.Answered.class);
    }

    @Test
    void soDoesAFarOneWhoseTimeoutIsUnderFourRoundTrips() {
        assertThat(writesAfterADeadPromote(600)).last().isInstanceOf(Outcome.Answered.class);
    }

    @Test
    void oneWhoseTimeoutIsJustUnderThreeIsAnsweredAtLeastOnce() {
        assertThat(writesAfterADeadPromote(750)).anyMatch(Outcome.Answered.class::isInstance);
    }

    @ParameterizedTest
    @ValueSource(ints = {750, 900})
    void andOneWhoseTimeoutIsUnderThree(int roundTripMs) {
        List<Outcome> outcomes = writesAfterADeadPromote(roundTripMs);
        assertThat(farClient(roundTripMs).run(PUT)).isInstanceOf(Outcome.Answered.class);
        assumeTrue(path == OneCell.Path.ANCHOR, "no storage server proposes");
        assertThat(outcomes).last().isInstanceOf(Outcome.Answered.class);
    }

    private List<Outcome> writesAfterADeadPromote(int roundTripMs) {
        OneCell.Client writer = farClient(roundTripMs);
        writer.run(Transaction.READ);
        OneCell.Client dead = farClient(400);
        dead.submit(new Action.Promote("east", 1), outcome -> {});
        cell.clock.runFor(300 * MS);
        dead.host.kill();

        var outcomes = new ArrayList<Outcome>();
        for (int i = 0; i < 5; i++) {
            outcomes.add(writer.run(Request.of(PUT, 2 * SECOND)));
        }
        return outcomes;
    }

    @Test
    void soDoesOneThatStartsAfreshInEachTryAsRepairDoes() {
        OneCell.Client far = farClient(900);
        far.run(Transaction.READ);
        far.submit(new Action.Promote("east", 1), outcome -> {});
        cell.clock.runFor(600 * MS);
        far.host.kill();

        assertThat(cell.client().run(Request.of(PUT, SECOND))).isInstanceOf(Outcome.Answered.class);
    }

    @Test
    void soDoesOneThatWroteLongBeforeAtItsFirstTry() {
        OneCell.Client writer = cell.client();
        writer.run(PUT);
        OneCell.Client far = farClient(900);
        far.run(Transaction.READ);
        far.submit(new Action.Promote("east", 1), outcome -> {});
        cell.clock.runFor(600 * MS);
        far.host.kill();
        cell.clock.runFor(10 * SECOND);

        assertThat(writer.run(Request.of(PUT, SECOND))).isInstanceOf(Outcome.Answered.class);
    }

    @ParameterizedTest
    @ValueSource(ints = {500, 1_000, 2_000})
    void aShortTimeoutGetsPastAHighPromiseThatIsNotUrgent(int timeoutMs) {
        OneCell.Client writer = farClient(20);
        writer.run(PUT);
        cell.clock.runFor(SECOND);
        var prepare = new Prepare(OneCell.CELL, 1, new Ballot(100_000, 2), 1, null, null);
        OneCell.Client dead = cell.client();
        IntStream.rangeClosed(1, 7).forEach(node -> dead.ask(node, Consensus.PREPARE, prepare));

        assertThat(writer.run(Request.of(PUT, timeoutMs * MS))).isInstanceOf(Outcome.Answered.class);
    }

    @ParameterizedTest
    @CsvSource({"1, 500", "900, 5500"})
    void theRepeatsOfACutOffPromoteDoNotAddUp(int roundTripMs, int limitMs) {
        cell.kill(7);
        OneCell.Client cutOff = farClient(roundTripMs);
        // A leader among these three is cut off with it.
        cell.network.cut(from -> from == cutOff.id || from <= 3, to -> to > 3 && to <= 7);
        repeat(done -> cutOff.submit(Request.of(new Action.Promote("east", 1), 2 * SECOND), done));
        cell.clock.runFor(5 * SECOND);

        OneCell.Client writer = cell.client();
        assertGrantedWithin(limitMs * MS, writer, done -> writer.submit(Request.of(PUT, 20 * SECOND), done));
    }

    @Test
    void aBusyClientThatOnceAttachedLetsOtherWritersHaveTheirTurn() {
        OneCell.Client busy = cell.client();
        keepWriting(busy, 64, WRITE);
        busy.run(new Action.Attach("east", 1, "north"));
        OneCell.Client other = cell.client();
        for (int i = 0; i < 5; i++) {
            assertGrantedWithin(SECOND, other, done -> other.submit(WRITE, done));
        }
    }

    private OneCell.Client farClient(int roundTripMs) {
        OneCell.Client far = cell.client();
        cell.network.distance(far.id, roundTripMs * MS / 2);
        return far;
    }

    private void keepWriting(OneCell.Client writer, int underWay, Action write) {
        for (int i = 0; i < underWay; i++) {
            repeat(done -> writer.submit(write, done));
        }
    }

    private static void repeat(Consumer<Consumer<Outcome>> call) {
        call.accept(outcome -> repeat(call));
    }

    private void assertGrantedWithin(long limitNs, OneCell.Client by, Consumer<Consumer<Outcome>> call) {
        long startNs = cell.clock.nowNs();
        assertThat(by.await(call))
                .isInstanceOfSatisfying(
                        Outcome.Answered.class,
                        answered -> assertThat(answered.result().verdict()).isEqualTo(Verdict.OK));
        assertThat(cell.clock.nowNs() - startNs).isLessThanOrEqualTo(limitNs);
    }
}

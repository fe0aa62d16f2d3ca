package dev.tidepool.leader;

import static dev.tidepool.anchor.AnchoredCells.ANCHOR;
import static dev.tidepool.anchor.AnchoredCells.EAST_PROMOTES;
import static dev.tidepool.anchor.AnchoredCells.NODES;
import static dev.tidepool.anchor.AnchoredCells.WEST_PROMOTES;
import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;
import static dev.tidepool.leader.Hand.cas;
import static dev.tidepool.leader.Hand.question;
import static dev.tidepool.leader.Hand.set;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.anchor.AnchoredCells;
import dev.tidepool.cell.Action;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Condition;
import dev.tidepool.cell.Membership;
import dev.tidepool.cell.Result;
import dev.tidepool.cell.Transaction;
import dev.tidepool.cell.Verdict;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.consensus.Ballot;
import dev.tidepool.consensus.Consensus;
import dev.tidepool.consensus.Prepare;
import dev.tidepool.driver.Driver;
import dev.tidepool.driver.Outcome;
import dev.tidepool.lead.Ask;
import dev.tidepool.lead.Item;
import dev.tidepool.lead.Lead;
import dev.tidepool.lead.Reply;
import dev.tidepool.lead.Report;
import dev.tidepool.rpc.Priority;
import dev.tidepool.wire.Bytes;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A request that has left its caller can reach any member, at any time and more than once. */
class TriesTest {
    private AnchoredCells cells;
    private Hand hand;

    private void begin(long seed, boolean anchored) {
        cells = new AnchoredCells(seed, 1, anchored);
        hand = new Hand(cells, -1, null);
    }

    /** A member that has fallen behind would still have them in its state, so each first catches up by leading. */
    private void forgetDroppedReceipts() {
        NODES.forEach(hand::read);
        cells.clock.runFor(SECOND);
        NODES.forEach(cells::start);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void everyOperationOfAVolumeGoesThroughAnyMember(boolean anchored) {
        for (int leader : NODES) {
            begin(leader, anchored);
            hand.write(leader, set("a"));
            hand.write(leader, new Action.Switchover("east", 1));
            hand.write(leader, new Action.Promote("east", 3));
            hand.write(leader, new Action.Attach("east", 4, "north"));
            assertThat(hand.read(1))
                    .isEqualTo(new Result(Verdict.OK, new VolumeRecord(5, "east", "north"), List.of(Bytes.utf8("a"))));

            hand.write(leader, new Action.Delete());
            Hand.Sent late = hand.send(2, hand.attempt(set("b")));
            assertThat(late.verdict()).isEqualTo(Verdict.DELETED);
            assertThat(late.await().state().deleted()).isTrue();
        }
    }

    @ParameterizedTest
    @CsvSource({"7, 2", "1, 3"})
    void aPromoteTakesTheCallersRoundTripAndOneForEachPhase(int leader, int roundTrips) {
        begin(1, true);
        cells.network.delay(20 * MS, 20 * MS);
        long startNs = cells.clock.nowNs();
        hand.write(leader, WEST_PROMOTES);
        assertThat((cells.clock.nowNs() - startNs) / (40 * MS)).isEqualTo(roundTrips);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oneTryThatIsSentToTwoMembersTakesEffectOnce(boolean anchored) {
        for (int seed = 0; seed < 60; seed++) {
            begin(seed, anchored);
            cells.network.duplication(0.2).loss(0.05);
            Item once = hand.attempt(cas("", "once"));
            Hand.Sent one = hand.send(ANCHOR, once);
            Hand.Sent other = hand.send(1 + seed % 6, once);
            assertThat(List.of(one.verdict(), other.verdict())).containsOnly(Verdict.OK);
            assertThat(hand.newest().receipts().count()).isOne();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void ofTwoPromotesThroughTwoLeadersOneIsGranted(boolean anchored) {
        for (int seed = 0; seed < 60; seed++) {
            begin(seed, anchored);
            Hand.Sent west = hand.send(ANCHOR, hand.attempt(WEST_PROMOTES));
            Hand.Sent east = new Hand(cells, -2, null).send(1 + seed % 6, hand.attempt(EAST_PROMOTES));
            assertThat(List.of(west.verdict(), east.verdict())).containsExactlyInAnyOrder(Verdict.OK, Verdict.REFUSED);
            assertThat(west.reply().result().record())
                    .isEqualTo(east.reply().result().record());
        }
    }

    /** After 70 writes the state has dropped the try's receipt, and after a restart the members have too. */
    @ParameterizedTest
    @CsvSource({"0, false", "70, false", "70, true"})
    void aLateCopyOfATryChangesNothing(int writesBetween, boolean restart) {
        begin(1, true);
        Item old = hand.attempt(set("old"));
        assertThat(hand.send(ANCHOR, old).verdict()).isEqualTo(Verdict.OK);
        for (int i = 0; i <= writesBetween; i++) {
            hand.write(ANCHOR, set("new"));
        }
        cells.clock.runFor(SECOND);
        if (restart) {
            forgetDroppedReceipts();
        }
        for (int leader : NODES) {
            Reply reply = hand.send(leader, old).reply();
            assertThat(reply.reason()).isEqualTo(restart ? Outcome.Reason.FORGOTTEN : null);
            assertThat(hand.value(leader)).isEqualTo("new");
        }
    }

    @Test
    void aTryThatManyHaveOvertakenIsStillAppliedThoughItsLeaderForgotThem() {
        begin(1, true);
        Item slow = hand.attempt(set("slow"));
        for (int i = 0; i < 200; i++) {
            hand.write(ANCHOR, set("other"));
        }
        cells.clock.runFor(SECOND);
        cells.start(1);
        assertThat(hand.send(1, slow).verdict()).isEqualTo(Verdict.OK);
        assertThat(hand.value(2)).isEqualTo("slow");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPausedLeaderDoesNotApplyATryThatAnotherHasRefused(boolean anchored) {
        begin(1, anchored);
        Item swap = hand.attempt(new Transaction(
                List.of(new Condition.Holds(Hand.KEY, Bytes.utf8("a"))),
                List.of(Hand.KEY),
                List.of(new Transaction.Write(Hand.KEY, Bytes.utf8("b")))));
        cells.member(ANCHOR).host.pause();
        Hand.Sent stuck = hand.send(ANCHOR, swap);
        Result refusal = hand.send(1, swap).reply().result();
        assertThat(refusal.verdict()).isEqualTo(Verdict.REFUSED);

        hand.write(1, set("a"));
        cells.member(ANCHOR).host.resume();
        assertThat(stuck.reply().result()).as("with the values of then").isEqualTo(refusal);
        assertThat(hand.value(ANCHOR)).isEqualTo("a");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 70})
    void aTryThatWasGivenUpNeverOverwritesItsCallersNextWrite(int writesBetween) {
        begin(1, true);
        Item lost = hand.attempt(set("lost"));
        cells.member(ANCHOR).host.pause();
        Hand.Sent stuck = hand.send(ANCHOR, lost);
        Item cancel = Item.cancel(lost.request().key().id(), Priority.CLIENT, SECOND);
        hand.send(1, cancel, hand.attempt(set("next"))).await();
        for (int i = 0; i < writesBetween; i++) {
            hand.write(1, cas("next", "next"));
        }
        cells.member(ANCHOR).host.resume();
        assertThat(stuck.verdict()).isEqualTo(Verdict.REFUSED);
        assertThat(hand.value(ANCHOR)).isEqualTo("next");
    }

    @Test
    void notEvenWhenTheCancellationsOwnReceiptHasJustBeenForgotten() {
        begin(1, true);
        IntStream.range(0, 4).forEach(i -> hand.write(ANCHOR, set("early")));
        Item lost = hand.attempt(set("lost"));
        long id = lost.request().key().id();
        hand.send(ANCHOR, Item.cancel(id, Priority.CLIENT, SECOND)).await();
        while (hand.newest().receipts().find(id) != null) {
            hand.write(ANCHOR, set("next"));
        }
        forgetDroppedReceipts();
        assertThat(hand.send(1, lost).reply().reason()).isEqualTo(Outcome.Reason.FORGOTTEN);
        assertThat(hand.value(1)).isEqualTo("next");
    }

    @Test
    void aTryWhoseEpochIsOverIsRefusedWithoutASlot() {
        begin(1, true);
        hand.write(ANCHOR, WEST_PROMOTES);
        assertThat(hand.send(ANCHOR, hand.attempt(EAST_PROMOTES)).verdict()).isEqualTo(Verdict.REFUSED);
        assertThat(hand.newest().slot()).isOne();
    }

    @Test
    void noWritePassesAnEarlierOneThatWasLeftWithoutAnAnswerButAPromoteDoes() {
        begin(1, true);
        Item forgotten = hand.attempt(set("first"));
        for (int i = 0; i < 70; i++) {
            hand.write(ANCHOR, set("other"));
        }
        forgetDroppedReceipts();

        Report report = hand.send(1, forgotten, hand.attempt(set("second")), hand.attempt(WEST_PROMOTES))
                .await();
        assertThat(report.replies())
                .extracting(Reply::kind)
                .containsExactly(Reply.Kind.UNSETTLED, Reply.Kind.AGAIN, Reply.Kind.ANSWERED);
        assertThat(hand.value(1)).isEqualTo("other");
    }

    /** The leader loses its power at each point of the write in turn. */
    @ParameterizedTest
    @ValueSource(ints = {1, ANCHOR})
    void aLeaderThatDiesBeforeItsSyncLosesNothingThatWasAnswered(int leader) {
        int answered = 0;
        for (int step = 0; step < 80; step++) {
            begin(step, true);
            cells.disk(leader).disk().setSyncNs(() -> 20 * MS);
            Item west = hand.attempt(WEST_PROMOTES);
            Hand.Sent first = hand.send(leader, west);
            cells.clock.runFor((long) step * step * MS / 100);
            cells.reboot(leader);
            boolean wasAnswered = first.last() != null;
            answered += wasAnswered ? 1 : 0;

            Verdict east = new Hand(cells, -2, null)
                    .send(leader, hand.attempt(EAST_PROMOTES))
                    .verdict();
            assertThat(List.of(east, hand.send(2, west).verdict()))
                    .containsExactlyInAnyOrder(Verdict.OK, Verdict.REFUSED);
            assertThat(wasAnswered && east == Verdict.OK).isFalse();
            assertThat(cells.alarms).isEmpty();
        }
        assertThat(answered).isBetween(1, 79);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDeafPrimarysQuestionsTakeNothingFromItsSecondary(boolean anchored) {
        begin(1, anchored);
        var deaf = new Hand(cells, -2, Hand.server("east"));
        cells.network.cut(from -> true, to -> to == deaf.id);
        NODES.forEach(leader -> deaf.send(leader, question(EAST_PROMOTES)));
        cells.clock.runFor(SECOND);
        assertThat(NODES).allMatch(node -> cells.member(node).pledge().isBlank());
        hand.write(ANCHOR, WEST_PROMOTES);
    }

    @Test
    void aPromotesQuestionStartsNoRoundUnlessItWouldBeRefused() {
        begin(1, true);
        long sent = cells.member(ANCHOR).host.messagesSent();
        assertThat(hand.send(ANCHOR, question(WEST_PROMOTES)).reply()).isEqualTo(Reply.GO_AHEAD);
        assertThat(cells.member(ANCHOR).host.messagesSent()).isEqualTo(sent + 1);
        assertThat(hand.send(ANCHOR, question(new Action.Promote("west", 2))).verdict())
                .isEqualTo(Verdict.REFUSED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLeaderThatMissedAWriteNeitherReadsNorRefusesByItsOwnState(boolean anchored) {
        for (int behind : List.of(1, ANCHOR)) {
            begin(behind, anchored);
            cells.network.isolate(party -> party == behind);
            hand.write(2, set("new"));
            cells.clock.runFor(SECOND);
            cells.network.heal();
            assertThat(cells.member(behind).state().slot()).isZero();

            Hand.Sent asked = hand.send(behind, question(cas("new", "next")), question(Transaction.get(Hand.KEY)));
            assertThat(asked.reply()).isEqualTo(Reply.GO_AHEAD);
            assertThat(asked.await().replies().get(1).result().values()).containsExactly(Bytes.utf8("new"));
        }
    }

    @Test
    void anAnchorThatWasBehindCatchesUpAsItLeads() {
        begin(1, true);
        cells.network.isolate(party -> party == ANCHOR);
        hand.write(2, set("a"));
        hand.write(2, set("b"));
        cells.clock.runFor(SECOND);
        cells.network.heal();
        hand.write(ANCHOR, set("c"));
        cells.clock.runFor(SECOND);
        assertThat(cells.member(ANCHOR).state().slot()).isEqualTo(3);
    }

    @Test
    void soDoesAnyLeaderThatAQuorumCouldDoWithout() {
        begin(1, false);
        cells.network.isolate(party -> party == 1);
        hand.write(2, set("a"));
        cells.clock.runFor(SECOND);
        cells.network.heal();
        hand.read(1);
        cells.clock.runFor(10 * MS);
        assertThat(cells.member(1).state().slot()).isOne();
    }

    @Test
    void aCallerThatMissedAMoveIsAnsweredInOnePhaseOnceFourMembersHaveTheState() {
        begin(1, true);
        CellState first = hand.newest();
        cells.network.isolate(party -> party == 1 || party == 2 || party == 3);
        cells.drive(new Action.Reseat(new Membership(1, first.membership().seats())));
        cells.clock.runFor(SECOND);
        cells.network.heal();
        cells.kill(4, 5, 6);
        cells.network.cutMethod(Consensus.PREPARE.code());

        assertThat(hand.send(ANCHOR, question(Transaction.READ)).await().state().generation())
                .isOne();
        assertThat(List.of(1, 2, 3)).allMatch(node -> cells.member(node).state().generation() == 1);
    }

    @Test
    void aReadWaitsForARoundThatBeganAfterIt() {
        begin(1, true);
        cells.network.distance(1, 20 * MS);
        hand.send(1, question(Transaction.READ));
        cells.clock.runFor(45 * MS);
        hand.write(ANCHOR, set("new"));
        cells.network.distance(1, 0);
        assertThat(hand.value(1)).isEqualTo("new");
    }

    @Test
    void hundredsOfWritersShareFullSlotsAndTakeTurns() {
        begin(1, true);
        var done = new int[400];
        class Writer {
            final int number;
            final Hand own;

            Writer(int number) {
                this.number = number;
                own = new Hand(cells, -2 - number, null);
            }

            void write() {
                own.send(ANCHOR, own.attempt(set("" + number))).onReport = report -> {
                    assertThat(report.replies().get(0).result().verdict()).isEqualTo(Verdict.OK);
                    done[number]++;
                    write();
                };
            }
        }
        IntStream.range(0, done.length).forEach(number -> new Writer(number).write());
        cells.clock.runUntil(() -> done[0] == 5, 10 * SECOND);
        assertThat(IntStream.of(done)).allMatch(count -> count >= 4 && count <= 6);
        assertThat(hand.newest().slot()).isLessThan(5L * done.length / 30);
    }

    @Test
    void anOutbidLeaderDrawsOneBallotAndMoreOnlyWhenItsCallerRepeats() {
        begin(1, true);
        cells.network.delay(MS, MS);
        var ballots = new HashSet<Ballot>();
        var rival = new Hand(cells, -2, null);
        for (int step = 1; step < 4_000; step++) {
            var bid =
                    new Prepare(AnchoredCells.CELL, 0, new Ballot(step * 10_000_000L, 1), Action.ANY_EPOCH, null, null);
            cells.clock.after(
                    step * MS / 2,
                    () -> rival.rpc.tell(List.of(2, 3, 4, 5), Consensus.PREPARE, Priority.FAILOVER, bid));
        }
        Runnable watch = () -> cells.clock.runUntil(
                () -> {
                    ballots.add(cells.member(6).pledge().promised());
                    return false;
                },
                900 * MS);
        cells.clock.runFor(10 * MS);
        Hand.Sent promote = hand.send(1, hand.attempt(WEST_PROMOTES));
        watch.run();
        ballots.remove(Ballot.NONE);
        assertThat(ballots).hasSize(2);

        promote.repeat();
        watch.run();
        assertThat(ballots).hasSize(3);
        assertThat(promote.verdict()).isEqualTo(Verdict.OK);
    }

    @ParameterizedTest
    @CsvSource({"0, false", "5000, true"})
    void aWriteGivesWayToADeadPromoteOnlyOnceHoweverManyLeadersItTries(int waitedMs, boolean passes) {
        begin(1, true);
        var dead = new Prepare(AnchoredCells.CELL, 0, new Ballot(65_536 + 10_000, 1), 1, null, null);
        hand.rpc.tell(NODES, Consensus.PREPARE, Priority.FAILOVER, dead);
        cells.clock.runFor(100 * MS);

        Hand.Sent write = hand.sendAfter(waitedMs, 1, hand.attempt(set("a")));
        cells.clock.runFor(SECOND);
        assertThat(write.last() != null).isEqualTo(passes);
        assertThat(write.verdict()).isEqualTo(Verdict.OK);
    }

    @Test
    void aPromotePassesTheWritesOfOtherRequests() {
        begin(1, true);
        List<Hand.Sent> writes = IntStream.range(0, 500)
                .mapToObj(i -> hand.send(ANCHOR, hand.attempt(set("v" + i))))
                .toList();
        cells.clock.runFor(MS);

        Hand.Sent promote = new Hand(cells, -2, null).send(ANCHOR, hand.attempt(new Action.Promote("west", 1)));

        assertThat(promote.verdict()).isEqualTo(Verdict.OK);
        assertThat(promote.await().state().slot()).isLessThanOrEqualTo(4);
        assertThat(writes).allMatch(write -> write.await().replies().get(0).result() != null);
    }

    @Test
    void requestsThatTheirCallerHasReplacedMakeRoomForItsLatest() {
        begin(1, true);
        cells.network.cut(from -> from == ANCHOR, to -> to > 0 && to != ANCHOR);
        hand.onParcel = parcel -> {};
        for (int i = 0; i < 2 * Driver.MAX_QUEUED; i++) {
            hand.send(ANCHOR, hand.attempt(set("replaced")));
            cells.clock.runFor(MS / 2);
        }
        hand.onParcel = hand::deliver;
        hand.write(ANCHOR, set("last"));
    }

    @Test
    void aCallerBeyondItsShareIsRefusedAtOnceButNeitherItsPromoteNorAnotherCaller() {
        begin(1, true);
        cells.network.cut(from -> from == ANCHOR, to -> to > 0 && to != ANCHOR);
        hand.onParcel = parcel -> {};
        var sent = new ArrayList<Hand.Sent>();
        for (int i = 0; i < 100; i++) {
            sent.add(hand.send(ANCHOR, hand.attempt(set("x".repeat(100_000)))));
            cells.clock.runFor(MS);
        }
        cells.clock.runFor(10 * MS);
        assertThat(sent.subList(0, 40)).allMatch(each -> each.hintNs == 0);
        assertThat(sent.subList(45, 100)).allMatch(each -> each.hintNs > 0);

        hand.onParcel = hand::deliver;
        Hand.Sent promote = hand.send(ANCHOR, hand.attempt(WEST_PROMOTES));
        Hand.Sent read = new Hand(cells, -2, null).send(ANCHOR, question(Transaction.READ));
        assertThat(List.of(promote.verdict(), read.verdict())).containsOnly(Verdict.OK);
        assertThat(promote.hintNs + read.hintNs).isZero();
    }

    @Test
    void aNodeWithNoStateDeclines() {
        begin(1, true);
        var ask = new Ask(99, 0, 1, false, List.of(question(Transaction.READ)));
        assertThat(cells.<Report>await(
                        done -> hand.rpc.ask(List.of(1), Lead.QUESTION, Priority.CLIENT, ask, SECOND, done)))
                .isEqualTo(Report.DECLINED);
    }
}

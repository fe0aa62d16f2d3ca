package dev.tidepool.driver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.Batch;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Command;
import dev.tidepool.cell.Condition;
import dev.tidepool.cell.Result;
import dev.tidepool.cell.Transaction;
import dev.tidepool.cell.Verdict;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.consensus.Accept;
import dev.tidepool.consensus.Ballot;
import dev.tidepool.consensus.Consensus;
import dev.tidepool.consensus.Install;
import dev.tidepool.consensus.Offer;
import dev.tidepool.consensus.Standing;
import dev.tidepool.consensus.Vote;
import dev.tidepool.env.Scheduler;
import dev.tidepool.member.Replicas;
import dev.tidepool.rpc.Priority;
import dev.tidepool.testing.MemoryStore;
import dev.tidepool.wire.Bytes;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** One story for each rule that safety or progress rests on. */
@ParameterizedClass
@EnumSource(OneCell.Path.class)
class CellStoriesTest {
    private static final Bytes KEY = Bytes.utf8("key");
    private static final Bytes ONE = Bytes.utf8("one");
    private static final Bytes TWO = Bytes.utf8("two");
    private static final Action WEST_PROMOTES = new Action.Promote("west", 1);
    private static final Action EAST_PROMOTES = new Action.Promote("east", 1);

    private final OneCell.Path path;
    private final OneCell cell;

    CellStoriesTest(OneCell.Path path) {
        this.path = path;
        this.cell = new OneCell(1, path);
    }

    private static Result result(Outcome outcome) {
        assertThat(outcome).isInstanceOf(Outcome.Answered.class);
        return ((Outcome.Answered) outcome).result();
    }

    private static Result sole(Verdict verdict, long epoch, String primary) {
        return new Result(verdict, new VolumeRecord(epoch, primary, null), List.of());
    }

    private Bytes value() {
        return result(cell.client().run(Transaction.get(KEY))).values().get(0);
    }

    private long epochKnownTo(int node) {
        return new Replicas(node, cell.disks.get(node))
                .state(OneCell.CELL)
                .record()
                .epoch();
    }

    @Test
    void rivalFoundersGetTheSameSeatAcrossAReboot() {
        var offer = new Offer(List.of(7L), List.of());
        Offer.Granted first = cell.client().ask(8, Consensus.OFFER, offer);
        cell.reboot(Standing.SUSPECT, 8);
        assertThat(cell.client().ask(8, Consensus.OFFER, offer)).isEqualTo(first);
    }

    @Test
    void voidSeatDoesNotCountAsSeated() {
        var read = (Outcome.Answered) cell.proposer().run(Transaction.READ);
        cell.reboot(Standing.VOID, 1);
        assertThat(cell.client()
                        .ask(1, Consensus.INSTALL, new Install(List.of(read.state())))
                        .holdings())
                .containsExactly(Install.Holding.UNSEATED);
    }

    @Test
    void keyedWriteThatOverloadTurnsAwayGetsAHint() {
        cell.kill(1, 2, 3, 4);
        OneCell.Client client = cell.client();
        for (int i = 0; i < Driver.MAX_QUEUED; i++) {
            client.submit(Transaction.READ, outcome -> {});
        }
        var keyed =
                new Request(Transaction.cas(KEY, ONE, TWO), Priority.CLIENT, Scheduler.SECOND, new Request.Key(1, 1));
        assertThat(client.run(keyed))
                .isInstanceOfSatisfying(
                        Outcome.Unknown.class,
                        unknown -> assertThat(unknown.retryAfterNs()).isPositive());
    }

    @Test
    void secondaryIsGrantedWithThreeMembersDeadAndThePrimaryIsThenRefused() {
        cell.kill(1, 2, 3);
        Outcome granted = cell.client().run(WEST_PROMOTES);
        assertThat(result(granted)).isEqualTo(sole(Verdict.OK, 2, "west"));
        assertThat(granted.effort()).isEqualTo(new Effort(1, 0, 0));
        assertThat(result(cell.client().run(WEST_PROMOTES))).isEqualTo(sole(Verdict.OK, 2, "west"));
        assertThat(result(cell.client().run(EAST_PROMOTES))).isEqualTo(sole(Verdict.REFUSED, 2, "west"));
    }

    @Test
    void deposedPrimaryThatReadsAPromoteInTheVotesTellsTheMembersOnlyLater() {
        OneCell.Client west = cell.proposer();
        west.run(WEST_PROMOTES);
        west.host.kill();
        assertThat(result(cell.proposer().run(Transaction.check("east", 1))))
                .isEqualTo(sole(Verdict.REFUSED, 2, "west"));

        cell.clock.runFor(10 * Scheduler.SECOND);
        assertThat(epochKnownTo(1)).isEqualTo(1);
        cell.clock.runFor(15 * Scheduler.SECOND);
        assertThat(epochKnownTo(1)).isEqualTo(2);
    }

    @Test
    void droppedCopyIsRefusedEvenWithTheCurrentEpoch() {
        cell.client().run(EAST_PROMOTES);
        assertThat(result(cell.client().run(new Action.Promote("west", 2))))
                .isEqualTo(sole(Verdict.REFUSED, 2, "east"));
        assertThat(result(cell.client().run(WEST_PROMOTES))).isEqualTo(sole(Verdict.REFUSED, 2, "east"));
    }

    @Test
    void racingCopiesYieldOneWinner() {
        for (int seed = 0; seed < 300; seed++) {
            var raced = new OneCell(seed, path);
            raced.kill(1, 2, 3);
            var outcomes = new ArrayList<Outcome>();
            raced.client().submit(EAST_PROMOTES, outcomes::add);
            raced.client().submit(WEST_PROMOTES, outcomes::add);
            raced.clock.runFor(200 * Scheduler.MS);
            assertThat(outcomes.stream().map(outcome -> result(outcome).verdict()))
                    .containsExactlyInAnyOrder(Verdict.OK, Verdict.REFUSED);
        }
    }

    @Test
    void busyPrimaryNextToItsCellCannotStarveAPromote() {
        OneCell.Client primary = cell.client();
        keepPutting(primary);
        cell.clock.runFor(20 * Scheduler.MS);
        long startNs = cell.clock.nowNs();
        assertThat(result(cell.client().run(WEST_PROMOTES))).isEqualTo(sole(Verdict.OK, 2, "west"));
        assertThat(cell.clock.nowNs() - startNs).isLessThan(30 * Scheduler.MS);
    }

    private void keepPutting(OneCell.Client primary) {
        primary.submit(Transaction.put("east", 1, KEY, ONE), outcome -> keepPutting(primary));
    }

    @Test
    void driverCarriesStateToMembersThatMissedIt() {
        OneCell.Client writer = cell.client();
        writer.reachOnly(1, 2, 3, 4);
        writer.run(Transaction.put("east", 1, KEY, ONE));
        writer.run(Transaction.put("east", 1, KEY, TWO));
        cell.kill(1, 2, 3);
        assertThat(result(cell.client().run(WEST_PROMOTES)).verdict()).isEqualTo(Verdict.OK);
        assertThat(value()).isEqualTo(TWO);
    }

    @Test
    void readFinishesAnOpenSlotSoThatNoLaterReadGoesBack() {
        var half = new Vote(
                new Ballot(5, 0), new Batch(List.of(new Command(7, 1, Transaction.cas(KEY, Bytes.EMPTY, ONE)))));
        cell.client().ask(1, Consensus.ACCEPT, new Accept(OneCell.CELL, 1, half, null));
        OneCell.Client reader = cell.client();
        reader.reachOnly(1, 2, 3, 4);
        assertThat(result(reader.run(Transaction.get(KEY))).values()).containsExactly(ONE);
        cell.kill(1, 2, 3);
        assertThat(value()).isEqualTo(ONE);
    }

    @Test
    void staleClientFollowsTheCellThroughFormerMembers() {
        cell.moveTo(5, 6, 7, 8, 9, 10, 11);
        cell.moveTo(8, 9, 10, 11, 12, 13, 14);
        cell.client().run(EAST_PROMOTES);
        cell.kill(2, 3, 4, 5, 6, 7);
        Outcome outcome = cell.client().run(WEST_PROMOTES);
        assertThat(result(outcome)).isEqualTo(sole(Verdict.REFUSED, 2, "east"));
        assertThat(outcome.effort().redirects()).isPositive();
    }

    @Test
    void wipedMembersAreNotEmptyVotes() {
        OneCell.Client writer = cell.client();
        writer.reachOnly(1, 2, 3, 4);
        writer.run(EAST_PROMOTES);
        cell.start(4, new MemoryStore(99));
        cell.kill(1, 2, 3);
        assertThat(cell.client().run(Transaction.READ)).isInstanceOf(Outcome.NotApplied.class);
    }

    @Test
    void restoredDiskDoesNotMakeAQuorumUntilAllSevenAnswer() {
        MemoryStore old = cell.snapshot(4, Standing.SUSPECT);
        OneCell.Client writer = cell.client();
        writer.reachOnly(1, 2, 3, 4);
        writer.run(EAST_PROMOTES);
        cell.start(4, old);
        OneCell.Client rival = cell.client();
        rival.reachOnly(4, 5, 6, 7);
        assertThat(rival.run(WEST_PROMOTES)).isNotInstanceOf(Outcome.Answered.class);
        cell.reboot(Standing.SUSPECT, 1, 2, 3, 5, 6, 7);
        assertThat(result(cell.client().run(WEST_PROMOTES))).isEqualTo(sole(Verdict.REFUSED, 2, "east"));
        assertThat(result(cell.client().run(Transaction.put("east", 2, KEY, ONE)))
                        .verdict())
                .isEqualTo(Verdict.OK);
    }

    @Test
    void seatFromBeforeARebootVotesInNoLightBallot() {
        assumeTrue(path != OneCell.Path.ANCHOR, "an anchored cell syncs every promise");
        cell.reboot(Standing.INTACT, 1);
        var light = new Vote(new Ballot(5, 0), Batch.EMPTY);
        assertThat(cell.client()
                        .ask(1, Consensus.ACCEPT, new Accept(OneCell.CELL, 1, light, null))
                        .vote())
                .isNull();
        cell.kill(5, 6, 7);
        assertThat(result(cell.client().run(WEST_PROMOTES))).isEqualTo(sole(Verdict.OK, 2, "west"));
    }

    @Test
    void retryElsewhereAndAfterAMoveGetsTheFirstResultOrUnknown() {
        var once = new Request(
                Transaction.cas(KEY, Bytes.EMPTY, ONE), Priority.CLIENT, OneCell.TIMEOUT_NS, new Request.Key(9, 1_000));
        assertThat(result(cell.client().run(once)).verdict()).isEqualTo(Verdict.OK);
        OneCell.Client other = cell.client();
        other.run(Transaction.cas(KEY, ONE, Bytes.EMPTY));
        cell.moveTo(8, 9, 10, 11, 12, 13, 14);
        assertThat(result(cell.client().run(once)).verdict()).isEqualTo(Verdict.OK);
        for (int i = 0; i < 70; i++) {
            other.run(Transaction.put("east", 1, TWO, TWO));
        }
        if (path == OneCell.Path.PROPOSER) {
            assertThat(other.run(once)).isInstanceOf(Outcome.Unknown.class);
        } else {
            // A leader remembers more than the state does.
            assertThat(result(other.run(once)).verdict()).isEqualTo(Verdict.OK);
        }
        assertThat(value()).isEqualTo(Bytes.EMPTY);
    }

    @Test
    void writeThatNeverGotAMajorityOfPromisesIsCertainlyNotApplied() {
        OneCell.Client writer = cell.client();
        writer.reachOnly(1, 2, 3);
        assertThat(writer.run(Transaction.put("east", 1, KEY, ONE))).isInstanceOf(Outcome.NotApplied.class);
        assertThat(value()).isEqualTo(Bytes.EMPTY);
    }

    @Test
    void promoteWhoseReplyWasLostIsNotRefusedAfterTheEpochMovedOn() {
        OneCell.Client deaf = cell.client();
        var outcomes = new ArrayList<Outcome>();
        cell.network.cut(from -> true, to -> to == deaf.id);
        deaf.submit(WEST_PROMOTES, outcomes::add);
        cell.clock.runFor(20 * Scheduler.MS);
        Verdict attach =
                result(cell.client().run(new Action.Attach("west", 2, "north"))).verdict();
        cell.network.heal();
        cell.clock.runFor(Scheduler.SECOND);
        assertThat(attach).isEqualTo(path == OneCell.Path.PROPOSER ? Verdict.REFUSED : Verdict.OK);
        assertThat(result(outcomes.get(0))).isEqualTo(sole(Verdict.OK, 2, "west"));
    }

    @Test
    void transactionIsAllOrNothing() {
        OneCell.Client client = cell.client();
        var writes = List.of(new Transaction.Write(KEY, ONE), new Transaction.Write(TWO, TWO));
        var wrong = List.<Condition>of(new Condition.EpochIs(1), new Condition.Holds(KEY, TWO));
        assertThat(result(client.run(new Transaction(wrong, List.of(), writes))).verdict())
                .isEqualTo(Verdict.REFUSED);
        var huge = List.of(
                writes.get(0), new Transaction.Write(TWO, Bytes.wrap(new byte[CellState.MAX_VOLUME_KEY_BYTES])));
        assertThat(result(client.run(new Transaction(List.of(), List.of(), huge)))
                        .verdict())
                .isEqualTo(Verdict.TOO_LARGE);
        assertThat(result(client.run(new Transaction(List.of(), List.of(KEY), writes)))
                        .values())
                .containsExactly(Bytes.EMPTY);
        assertThat(result(client.run(new Transaction(List.of(), List.of(TWO, KEY), List.of())))
                        .values())
                .containsExactly(TWO, ONE);
    }
}

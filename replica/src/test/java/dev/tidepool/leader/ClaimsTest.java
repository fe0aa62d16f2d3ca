package dev.tidepool.leader;

import static dev.tidepool.anchor.AnchoredCells.ANCHOR;
import static dev.tidepool.anchor.AnchoredCells.EAST_PROMOTES;
import static dev.tidepool.anchor.AnchoredCells.NODES;
import static dev.tidepool.anchor.AnchoredCells.WEST_PROMOTES;
import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;
import static dev.tidepool.leader.Hand.question;
import static dev.tidepool.leader.Hand.set;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.anchor.AnchoredCells;
import dev.tidepool.cell.Action;
import dev.tidepool.cell.Transaction;
import dev.tidepool.cell.Verdict;
import dev.tidepool.consensus.Asker;
import dev.tidepool.consensus.ServerLimits;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.env.Claims;
import dev.tidepool.lead.Item;
import dev.tidepool.lead.Reply;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a credential gets from a leader, when its bearer breaks the rules or the leader lacks news. */
class ClaimsTest {
    private final AnchoredCells cells = new AnchoredCells(1, 1, true);
    private final Hand east = new Hand(cells, -1, Hand.server("east"));
    private final Hand west = new Hand(cells, -2, Hand.server("west"));
    private final Hand operator = new Hand(cells, -3, null);

    static Stream<Action> notForTheSecondary() {
        return Stream.of(
                EAST_PROMOTES,
                new Action.Attach("east", 1, "north"),
                new Action.Switchover("east", 1),
                Transaction.put("east", 1, Hand.KEY, Hand.KEY),
                new Action.Delete(),
                set("x".repeat(ServerLimits.MAX_ACTION_BYTES)));
    }

    @ParameterizedTest
    @MethodSource("notForTheSecondary")
    void aServerCannotActInItsPeersNameOrBeyondItsLimits(Action action) {
        assertThat(west.send(ANCHOR, question(action)).reply().reason()).isEqualTo(Outcome.Reason.FORBIDDEN);
        assertThat(west.send(ANCHOR, west.attempt(action)).reply().reason()).isEqualTo(Outcome.Reason.FORBIDDEN);
        assertNothingWasDecided();
    }

    @Test
    void norRaiseTheHorizonOutOfReach() {
        Item item = Item.attempt(Request.of(set("x"), SECOND), 1, Long.MAX_VALUE);
        assertThat(west.send(ANCHOR, item).reply().reason()).isEqualTo(Outcome.Reason.FORBIDDEN);
        assertNothingWasDecided();
    }

    @Test
    void aServerWithNoCopyTakesNoSlot() {
        var north = new Hand(cells, -4, Hand.server("north"));
        assertThat(north.send(ANCHOR, question(set("x"))).reply().reason()).isEqualTo(Outcome.Reason.FORBIDDEN);
        assertThat(north.send(ANCHOR, north.attempt(set("x"))).reply().reason()).isEqualTo(Outcome.Reason.FORBIDDEN);
        assertThat(north.send(1, north.attempt(new Action.Promote("north", 1))).verdict())
                .isEqualTo(Verdict.REFUSED);
        assertNothingWasDecided();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, ANCHOR})
    void aServerThatAnEarlierCommandOfTheSlotDropsWritesNothing(int leader) {
        cells.network.delay(MS, MS);
        operator.send(leader, operator.attempt(set("first")));
        cells.clock.runFor(5 * MS / 2);
        east.send(leader, east.attempt(new Action.Attach("east", 1, "north")));
        cells.clock.runFor(MS / 10);
        assertThat(west.send(leader, west.attempt(set("dropped"))).reply().reason())
                .isEqualTo(Outcome.Reason.FORBIDDEN);
        assertThat(operator.value(2)).isEqualTo("first");
    }

    @Test
    void aServerThatWasAttachedBehindItsLeadersBackIsServed() {
        cells.network.isolate(party -> party == 1);
        east.write(ANCHOR, new Action.Attach("east", 1, "north"));
        cells.clock.runFor(SECOND);
        cells.network.heal();
        new Hand(cells, -4, Hand.server("north")).write(1, new Action.Promote("north", 2));
    }

    /** The leader and two more members have missed the revocation, and know that they may have. */
    @ParameterizedTest
    @ValueSource(ints = {5, ANCHOR})
    void aRevokedCredentialGetsNothingFromALeaderThatMissedIt(int leader) {
        revokeAtFourMembers(Hand.server("west"));
        assertThat(west.send(leader, west.attempt(WEST_PROMOTES)).reply().reason())
                .isEqualTo(Outcome.Reason.CREDENTIAL_REVOKED);
        assertThat(west.send(leader, question(Transaction.READ)).reply().reason())
                .isEqualTo(Outcome.Reason.CREDENTIAL_REVOKED);
        assertThat(cells.voters())
                .as("votes that the next leader would complete")
                .isEmpty();
        east.write(leader, EAST_PROMOTES);
    }

    @Test
    void membersThatHaveHeardOfItSinceTheirPromisesCastNoVote() {
        cells.network.delay(5 * MS, 5 * MS);
        Hand.Sent promote = west.send(5, west.attempt(WEST_PROMOTES));
        cells.clock.runFor(12 * MS);
        revokeAtFourMembers(Hand.server("west"));
        assertThat(promote.reply().reason()).isEqualTo(Outcome.Reason.CREDENTIAL_REVOKED);
        assertThat(cells.voters()).containsExactly(5, 6, 7);
    }

    @Test
    void aRevokedReaderIsNotServedBehindMoreReadersThanARoundNames() {
        cells.network.delay(MS, MS);
        revokeAtFourMembers(Hand.reader());
        var sound = new ArrayList<Hand.Sent>();
        for (int i = 0; i < Asker.MAX_NAMED + 5; i++) {
            sound.add(new Hand(cells, -10 - i, Hand.server("s" + i)).send(5, question(Transaction.READ)));
        }
        Hand.Sent revoked = new Hand(cells, -4, Hand.reader()).send(5, question(Transaction.READ));
        assertThat(revoked.reply().result()).isNull();
        assertThat(sound).allMatch(read -> read.verdict() == Verdict.OK);
    }

    /** Its write comes at each point of the other's round in turn. */
    @Test
    void norDoesItsWriteJoinTheRoundOfAnother() {
        cells.network.delay(MS, MS);
        revokeAtFourMembers(Hand.server("west"));
        for (int step = 0; step < 20; step++) {
            Hand.Sent sound = east.send(5, east.attempt(set("sound")));
            cells.clock.runFor(step * MS / 4);
            Hand.Sent revoked = west.send(5, west.attempt(set("revoked")));
            assertThat(sound.verdict()).isEqualTo(Verdict.OK);
            assertThat(revoked.reply().result()).isNull();
            assertThat(revoked.reply().proposed()).isFalse();
            assertThat(operator.value(1)).isEqualTo("sound");
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {5, ANCHOR})
    void threeMembersThatRefuseACredentialDoNotStopIt(int leader) {
        List.of(1, 2, 3).forEach(node -> cells.member(node).revoked.add(Hand.server("west")));
        west.write(leader, WEST_PROMOTES);
    }

    @Test
    void aCallerThatOneNeededMemberRefusesMakesWayForTheOthers() {
        cells.kill(1, 2, 3);
        cells.member(4).revoked.add(Hand.reader());
        Hand.Sent refused = new Hand(cells, -4, Hand.reader()).send(ANCHOR, question(Transaction.READ));
        cells.clock.runFor(MS);
        west.write(ANCHOR, WEST_PROMOTES);
        assertThat(refused.reply()).isEqualTo(Reply.AGAIN);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, ANCHOR})
    void aBarredPromoteIsRefusedOnlyAsAQuestionSinceALateTryCouldBeGranted(int leader) {
        NODES.forEach(node -> cells.member(node).replicas.bars().follow("west"::equals));
        assertThat(west.send(leader, question(WEST_PROMOTES)).verdict()).isEqualTo(Verdict.BARRED);
        assertThat(west.send(leader, west.attempt(WEST_PROMOTES)).reply().reason())
                .isEqualTo(Outcome.Reason.BARRED);
        assertThat(east.send(leader, east.attempt(new Action.Attach("east", 1, "west")))
                        .verdict())
                .isEqualTo(Verdict.BARRED);
        east.write(leader, EAST_PROMOTES);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, ANCHOR})
    void everyVoterNotesWhoAskedForEachChange(int leader) {
        west.write(leader, WEST_PROMOTES);
        var votes = new ArrayList<Asker>();
        NODES.forEach(node ->
                cells.member(node).replicas.changes().visit(0, (note, asker) -> note.decided() || votes.add(asker)));
        assertThat(votes).hasSizeGreaterThanOrEqualTo(4).containsOnly(new Asker(Hand.server("west"), "127.0.1.2"));
    }

    private void revokeAtFourMembers(Claims claims) {
        List.of(1, 2, 3, 4).forEach(node -> cells.member(node).revoked.add(claims));
        List.of(5, 6, 7).forEach(node -> cells.member(node).replicas.bars().deferUntil(() -> false));
    }

    private void assertNothingWasDecided() {
        cells.clock.runFor(SECOND);
        assertThat(operator.newest().slot()).isZero();
        assertThat(cells.voters()).isEmpty();
    }
}

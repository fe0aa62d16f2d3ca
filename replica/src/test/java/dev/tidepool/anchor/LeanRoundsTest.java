package dev.tidepool.anchor;

import static dev.tidepool.anchor.AnchoredCells.ANCHOR;
import static dev.tidepool.anchor.AnchoredCells.CELL;
import static dev.tidepool.anchor.AnchoredCells.EAST_PROMOTES;
import static dev.tidepool.anchor.AnchoredCells.NODES;
import static dev.tidepool.anchor.AnchoredCells.WEST_PROMOTES;
import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.anchor.AnchoredCells.Ending;
import dev.tidepool.cell.Action;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Membership;
import dev.tidepool.cell.Seat;
import dev.tidepool.cell.Transaction;
import dev.tidepool.cell.Verdict;
import dev.tidepool.consensus.Asker;
import dev.tidepool.consensus.Ballot;
import dev.tidepool.consensus.Boot;
import dev.tidepool.consensus.Boots;
import dev.tidepool.consensus.Prepare;
import dev.tidepool.driver.Outcome;
import dev.tidepool.env.Claims;
import dev.tidepool.env.Role;
import dev.tidepool.member.Replica;
import dev.tidepool.rpc.RpcTimes;
import dev.tidepool.wire.Bytes;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Writes in the anchor's ballot, and lean reads. */
class LeanRoundsTest {
    private static final Claims WEST = Claims.of(Role.SERVER, "west", 0, 3_600);
    private static final Action PUT = Transaction.put("east", 1, Bytes.utf8("key"), Bytes.utf8("value"));

    private AnchoredCells world = new AnchoredCells(1);

    @AfterEach
    void nothingWentWrong() {
        assertThat(world.alarms).isEmpty();
    }

    @Test
    void promoteAsksThreeMembersOutsideTheLostRackAndAllLearnLater() {
        long sent = messagesSent();

        Ending promote = world.finish(world.propose(WEST_PROMOTES));

        assertThat(promote.decided.record().primary()).isEqualTo("west");
        assertThat(world.member(ANCHOR).state()).isEqualTo(promote.decided);
        assertThat(world.voters()).hasSize(3).doesNotContain(1, 2);
        assertThat(messagesSent() - sent).isEqualTo(6);
        world.clock.runFor(SECOND);
        assertThat(NODES).allMatch(node -> world.member(node).state().equals(promote.decided));
    }

    @Test
    void roundsOfManyCellsShareMessages() {
        world = new AnchoredCells(1, 100, true);
        long sent = messagesSent();

        List<Ending> promotes = LongStream.range(CELL, CELL + 100)
                .mapToObj(cell -> world.propose(ANCHOR, cell, WEST_PROMOTES, Asker.NODE))
                .toList();

        assertThat(promotes).allMatch(promote -> world.finish(promote).decided != null);
        assertThat(messagesSent() - sent).isLessThan(60);
    }

    @Test
    void decisionRidesWithTheCellsNextRound() {
        world.finish(world.propose(PUT));
        long sent = world.member(5).host.messagesSent();

        Ending second = world.finish(world.propose(PUT));

        assertThat(second.decided.slot()).isEqualTo(2);
        assertThat(world.member(5).host.messagesSent() - sent).isEqualTo(1);
    }

    @Test
    void stormHoldsBackAPromoteAndItsAttachUntilItHasPassed() {
        IntStream.range(0, 100)
                .forEach(promote -> world.member(ANCHOR).dispatcher.waves().heardFailover());
        CellState promoted = world.finish(world.propose(WEST_PROMOTES)).decided;
        world.clock.runFor(2 * SECOND);
        assertThat(NODES).allMatch(node -> world.member(node).state().slot() == 0);

        world.member(ANCHOR).anchor.learnOwn(CELL);
        assertThat(world.member(ANCHOR).state()).isEqualTo(promoted);
        CellState attached = world.finish(world.propose(new Action.Attach("west", 2, "north"))).decided;
        world.clock.runFor(SECOND);
        assertThat(world.member(1).state().slot()).isZero();

        world.clock.runFor(3 * SECOND);
        assertThat(NODES).allMatch(node -> world.member(node).state().equals(attached));
    }

    @Test
    void membersThatMissedDecisionsAreGivenTheState() {
        world.network.isolate(node -> node <= 3);
        world.finish(world.propose(PUT));
        world.clock.runFor(SECOND);
        world.network.heal();
        world.kill(4, 5, 6);

        assertThat(world.finish(world.propose(PUT)).decided.slot()).isEqualTo(2);
    }

    @Test
    void onlyTheLastSeatProposes() {
        assertThat(world.propose(6, CELL, WEST_PROMOTES, Asker.NODE).began).isFalse();
        assertThat(world.voters()).isEmpty();
    }

    @Test
    void swapTakesTwoPhases() {
        List<Seat> seats = world.member(ANCHOR).state().membership().seats();

        assertThat(world.propose(new Action.Reseat(new Membership(1, seats))).began)
                .isFalse();
    }

    @Test
    void anchorThatLostItsVoteInACrashGivesItsBallotNoSecondValue() {
        world.disk(ANCHOR).disk().setSyncNs(() -> SECOND);
        var disk = world.disk(ANCHOR).disk().snapshot();
        world.propose(WEST_PROMOTES);
        world.clock.runFor(5 * MS);
        world.kill(ANCHOR);
        world.disk(ANCHOR).disk().restore(disk);
        world.start(ANCHOR);
        assertThat(world.voters()).hasSize(3).doesNotContain(ANCHOR);

        assertThat(world.propose(EAST_PROMOTES).began).isFalse();
    }

    @Test
    void anchorThatGaveUpGivesItsBallotNoSecondValue() {
        world.network.cut(from -> from != ANCHOR, to -> to == ANCHOR);
        assertThat(world.finish(world.propose(WEST_PROMOTES)).twoPhases).isTrue();
        world.network.heal();
        world.finish(world.read(1));

        assertThat(world.propose(EAST_PROMOTES).began).isFalse();
        assertThat(world.drive(EAST_PROMOTES).result().verdict()).isEqualTo(Verdict.REFUSED);
    }

    @Test
    void anchorsOwnVoteCountsOnlyOnceItIsSynced() {
        world.kill(1, 2, 3);
        world.disk(ANCHOR).disk().setSyncNs(() -> 200 * MS);

        Ending promote = world.propose(WEST_PROMOTES);
        world.clock.runFor(190 * MS);

        assertThat(world.voters()).contains(4, 5, 6);
        assertThat(promote.isOver()).isFalse();
        assertThat(world.finish(promote).decided).isNotNull();
    }

    @Test
    void followersVoteIsShownOnlyOnceItIsSynced() {
        world.kill(1, 2, 3);
        world.disk(5).disk().setSyncNs(() -> 200 * MS);

        Ending promote = world.propose(WEST_PROMOTES);
        world.clock.runFor(190 * MS);

        assertThat(promote.isOver()).isFalse();
        assertThat(world.finish(promote).decided).isNotNull();
    }

    @Test
    void slowDisksAreNotTakenForACut() {
        NODES.forEach(node -> world.disk(node).disk().setSyncNs(() -> 400 * MS));

        assertThat(world.finish(world.propose(PUT)).decided).isNotNull();
    }

    @Test
    void fourFollowersDecideWhileTheAnchorsDiskCrawls() {
        world.disk(ANCHOR).disk().setSyncNs(() -> 5 * SECOND);

        Ending promote = world.propose(WEST_PROMOTES);
        world.clock.runFor(100 * MS);

        assertThat(promote.decided).isNotNull();
    }

    @Test
    void seatInDoubtMakesTheQuorumFive() {
        world.reboot(5);
        world.kill(1, 2, 3);

        assertThat(world.finish(world.propose(WEST_PROMOTES)).twoPhases).isTrue();
        assertThat(world.voters()).containsExactly(4, 5, 6, ANCHOR);
    }

    @Test
    void voteOfASeatWhoseLaterBootIsKnownDoesNotCount() {
        world.kill(1, 2, 3);
        int incarnation = world.member(5).state().membership().seatOf(5).incarnation();
        var clone = new Boots.Claim(5, incarnation, new Boot(1L << 32, false));
        world.member(6).replicas.boots().learn(new Boots(List.of(clone)));

        assertThat(world.finish(world.propose(WEST_PROMOTES)).twoPhases).isTrue();
    }

    @Test
    void answersThatWaitedOutAPauseDoNotCount() {
        Ending promote = world.propose(WEST_PROMOTES);
        world.clock.runFor(1);
        world.member(ANCHOR).host.pause();
        world.clock.runFor(2 * SECOND);
        world.member(ANCHOR).host.resume();

        assertThat(world.finish(promote).twoPhases).isTrue();
    }

    @Test
    void rivalsPromiseEndsTheRound() {
        for (int node = 1; node <= 4; node++) {
            world.member(node).acceptor.prepare(new Prepare(CELL, 0, new Ballot(5, 8), 1, null, null), true);
        }

        assertThat(world.finish(world.propose(WEST_PROMOTES)).twoPhases).isTrue();
    }

    @Test
    void deadMemberCostsOneRoundItsPatienceAndLaterOnesNothing() {
        world.kill(6);
        world.finish(world.propose(PUT));
        long startNs = world.clock.nowNs();

        assertThat(world.finish(world.propose(PUT)).decided).isNotNull();

        assertThat(world.clock.nowNs() - startNs).isLessThan(10 * MS);
        assertThat(world.member(ANCHOR).anchor.counts().sparesAsked()).isEqualTo(1);
    }

    @Test
    void sparesAreLeftAloneWhereEveryVoteIsSlow() {
        NODES.forEach(node -> world.disk(node).disk().setSyncNs(() -> 40 * MS));
        RoundCounts counts = world.member(ANCHOR).anchor.counts();
        for (int write = 0; write < 30; write++) {
            world.finish(world.propose(PUT));
        }
        long whileLearning = counts.sparesAsked();

        for (int write = 0; write < 30; write++) {
            assertThat(world.finish(world.propose(PUT)).decided).isNotNull();
        }

        assertThat(counts.sparesAsked()).isEqualTo(whileLearning);
    }

    @Test
    void theFirstSlowVoteOfAWaveAsksNoSpare() {
        NODES.forEach(node -> world.disk(node).disk().setSyncNs(() -> 30 * MS));
        world.member(ANCHOR).dispatcher.waves().heardOfStorm(RpcTimes.LULL_NS);

        assertThat(world.finish(world.propose(PUT)).decided).isNotNull();

        assertThat(world.member(ANCHOR).anchor.counts().sparesAsked()).isZero();
    }

    @Test
    void anchorThatIsCutOffDeclinesAtOnceUntilTheCutEnds() {
        world.network.isolate(node -> node == ANCHOR);
        assertThat(world.finish(world.read(ANCHOR)).twoPhases).isTrue();
        world.clock.runFor(SECOND);
        assertThat(world.propose(WEST_PROMOTES).began).isFalse();

        world.network.heal();
        world.clock.runFor(SECOND);
        world.read(ANCHOR);
        world.clock.runFor(10 * MS);

        assertThat(world.finish(world.propose(WEST_PROMOTES)).decided).isNotNull();
    }

    @Test
    void followersRefuseACredentialWhoseRevocationTheAnchorMissed() {
        NODES.subList(0, 4).forEach(node -> world.member(node).revoked.add(WEST));

        Ending promote = world.finish(world.propose(ANCHOR, CELL, WEST_PROMOTES, new Asker(WEST, null)));

        assertThat(promote.twoPhases).isTrue();
        assertThat(world.voters()).containsExactly(5, 6, ANCHOR);
    }

    @Test
    void anchorThatMayLackNewsCastsNoLoneVoteForACredential() {
        world.member(ANCHOR).replicas.bars().deferUntil(() -> false);

        assertThat(world.propose(ANCHOR, CELL, WEST_PROMOTES, new Asker(WEST, null)).began)
                .isFalse();
        assertThat(world.voters()).isEmpty();
    }

    @Test
    void anchorThatVetoesItsOwnVoteSendsNothing() {
        world.member(ANCHOR).replicas.bars().follow("west"::equals);

        assertThat(world.propose(WEST_PROMOTES).began).isFalse();
        world.clock.runFor(SECOND);
        assertThat(world.voters()).isEmpty();
    }

    @Test
    void anyMemberConfirmsAStateThatIsTheNewest() {
        assertThat(NODES).allMatch(node -> world.finish(world.read(node)).decided != null);
    }

    @Test
    void memberThatHasNotHeardOfAGrantConfirmsNothing() {
        world.finish(world.propose(WEST_PROMOTES));
        world.kill(ANCHOR);
        assertThat(world.finish(world.read(1)).twoPhases).isTrue();

        world.network.isolate(node -> node == 1);
        world.drive(new Action.Attach("west", 2, "north"));
        world.clock.runFor(SECOND);
        world.network.heal();

        assertThat(world.finish(world.read(1)).twoPhases).isTrue();
    }

    @Test
    void lateAnswersToAnEarlierReadConfirmNoLaterOne() {
        world.network.delay(5 * MS, 5 * MS);
        world.network.distance(2, 300 * MS);
        world.network.distance(3, 300 * MS);
        world.network.distance(4, 300 * MS);
        world.network.isolate(node -> node >= 5);
        assertThat(world.finish(world.read(1)).twoPhases).isTrue();
        world.start(1);
        world.clock.runFor(250 * MS);
        world.network.cut(from -> from == 1, to -> true);

        assertThat(world.finish(world.read(1)).decided).isNull();
    }

    static LongStream seeds() {
        return LongStream.rangeClosed(1, 20);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void anchorAndRivalsUnderLossGiveEachSlotOneState(long seed) {
        world = new AnchoredCells(seed);
        world.network.loss(0.1).duplication(0.1).delay(MS / 10, 8 * MS);
        Map<Long, CellState> bySlot = new HashMap<>();
        for (int node : NODES) {
            world.member(node).replicas.listen((Replica before, Replica after) -> agree(bySlot, after.state()));
        }
        for (int step = 0; step < 200; step++) {
            if (step % 10 == 9) {
                world.submit(world.rpc(1_000 + step), PUT, outcome -> {
                    if (outcome instanceof Outcome.Answered answered) {
                        agree(bySlot, answered.state());
                        world.member(ANCHOR).replicas.catchUp(CELL, answered.state());
                    }
                });
            }
            world.propose(PUT);
            world.clock.runFor(world.random.nextLong(40 * MS));
        }

        RoundCounts counts = world.member(ANCHOR).anchor.counts();
        assertThat(counts.writes()).isPositive().isLessThan(bySlot.size());
    }

    private static void agree(Map<Long, CellState> bySlot, CellState state) {
        assertThat(bySlot.computeIfAbsent(state.slot(), slot -> state)).isEqualTo(state);
    }

    private long messagesSent() {
        return NODES.stream()
                .mapToLong(node -> world.member(node).host.messagesSent())
                .sum();
    }
}

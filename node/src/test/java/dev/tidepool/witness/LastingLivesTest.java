package dev.tidepool.witness;

import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.antientropy.SyncRequest;
import dev.tidepool.cell.Action;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Membership;
import dev.tidepool.consensus.AcceptorState;
import dev.tidepool.consensus.Ballot;
import dev.tidepool.consensus.Consensus;
import dev.tidepool.consensus.Install;
import dev.tidepool.consensus.Life;
import dev.tidepool.consensus.Standing;
import dev.tidepool.consensus.Vote;
import dev.tidepool.driver.Tally;
import dev.tidepool.repair.Pool;
import dev.tidepool.rpc.MethodCode;
import java.util.HashMap;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Proofs and fills outlive the swaps of an anchored cell. */
class LastingLivesTest extends AnchoredStories {
    @Test
    void aRejoinedSeatCountsInFullThroughTwoSwaps() {
        beginAnchored(1);
        reboot("A");
        askNoPartnerAgain();

        swapTo(withNewcomersFor("BCD"));
        swapTo(withNewcomersFor("EFG"));

        assertThat(standing("A")).isEqualTo(Standing.INTACT);
        assertThat(read("G").boots().of(seat("A"))).isEqualTo(read("A").boots().of(seat("A")));
        assertThat(read("G").boots().hasChangedHands(seat("A"))).isTrue();
    }

    @Test
    void soDoRefilledOnesAndTheyCarryTheCell() {
        beginAnchored(2);
        write(0);
        wipe("ABCD");
        askNoPartnerAgain();

        swapTo(withNewcomersFor("EF"));
        swapTo(withNewcomersFor("G"));
        pool.routes.get(0).moveTo(pool.newest(cell).location());
        kill("EFG");

        assertWritten(0);
    }

    @Test
    void theAnchorNeedsNoNewProofAfterASwap() {
        beginAnchored(3);
        restart("G");
        askNoPartnerAgain();

        swapTo(withNewcomersFor("ABC"));

        assertThat(anchorsLife()).isEqualTo(new Life(0, 0, 0, 1));
    }

    /** B to E knew of the clone. F and G never heard of it, and three newcomers know only what their state names. */
    @Test
    void anOriginalMakesNoQuorumWithNewcomers() {
        beginAnchored(4);
        Membership next = withNewcomersFor("BCD");
        kill("FG");
        Runnable wakeOriginal = pool.pauseBehindAClone(node("A"));
        pool.clock.runFor(3 * SECOND);
        askNoPartnerAgain();
        swapTo(next);
        CellState swapped = pool.newest(cell);
        wakeOriginal.run();
        AcceptorState ofOriginal = read("A");

        var replies = new HashMap<Integer, AcceptorState>();
        List.of("B", "C", "D").forEach(name -> replies.put(node(name), read(name)));
        replies.put(node("A"), ofOriginal);

        assertThat(ofOriginal.suspect()).isFalse();
        assertThat(new Tally(swapped, replies::get).answered()).isFalse();
    }

    @Test
    void aMemberRefusesASwapThatOmitsALife() {
        beginAnchored(5);
        Vote stale = voteFor(withNewcomersFor("B"));
        reboot("A");

        assertThat(askToVote("C", stale).vote()).isNull();
        assertThat(askToVote("A", stale).vote()).isNull();
    }

    /** In a cell that is not anchored, this swap would end all four fills. */
    @Test
    void aStaleSwapEndsNoFill() {
        beginAnchored(6);
        write(0);
        pool.clock.runFor(SECOND);
        Membership next = new Membership(1, pool.newest(cell).membership().seats());
        assertThat(askToVote("G", voteFor(next)).vote()).isNotNull();
        kill("G");
        wipe("ABCD");
        askNoPartnerAgain();
        kill("EF");
        start("G");
        kill("D");

        pool.answer(0, new Action.Promote("s0", 1));

        assertThat(pool.newest(cell).membership()).isEqualTo(next);
        assertWritten(0);
    }

    @Test
    void aStaleSwapWhoseNewcomersAreLostIsGoneRound() {
        beginAnchored(11);
        Membership next = withNewcomersFor("ABC");
        askToVote("G", voteFor(next));
        kill("G");
        wipe("A");
        next.nodes().subList(0, 3).forEach(pool::startEmpty);
        kill("D");
        pool.network.cutMethod(Consensus.PREPARE.code());
        start("G");
        pool.clock.runFor(30 * SECOND);
        pool.network.heal();
        holdSwapsUp();
        pool.network.cut(from -> from < 0, nodes("BC")::contains);
        pool.clock.after(200 * MS, () -> {
            pool.network.heal();
            holdSwapsUp();
        });

        pool.drive(pool.newest(cell), new Action.Promote("s0", 1));

        assertThat(pool.newest(cell).membership()).isNotEqualTo(next);
    }

    /** That vote may be one of four, and the other three cannot know of the boot. */
    @Test
    void aProofThatMetAVoteForASwapEndsWithItsGeneration() {
        beginAnchored(7);
        Membership next = withNewcomersFor("B");
        CellState before = pool.newest(cell);
        Vote stale = voteFor(next);
        List.of("B", "C", "D", "E").forEach(name -> askToVote(name, stale));
        pool.network.cutMethod(Consensus.PREPARE.code());
        reboot("A");
        assertThat(standing("A")).isEqualTo(Standing.INTACT);
        askNoPartnerAgain();

        pool.ask(node("A"), Consensus.INSTALL, new Install(List.of(stale.value().applyTo(before))));

        assertThat(standing("A")).isEqualTo(Standing.UNWITNESSED);
    }

    @Test
    void aSeatThatChangedHandsHidesItsVoteForASwapThatOmitsALaterLife() {
        beginAnchored(8);
        Vote stale = voteFor(new Membership(1, pool.newest(cell).membership().seats()));
        pool.network.cutMethod(Consensus.PREPARE.code());
        askToVote("A", stale);
        askToVote("B", stale);
        reboot("A");

        assertThat(askToVote("A", stale).vote()).isNull();
        assertThat(askToVote("B", stale).vote()).isNotNull();
    }

    @Test
    void twoFormsOfOneSwapAreNoDivergence() {
        beginAnchored(9);
        Membership next = new Membership(1, pool.newest(cell).membership().seats());
        CellState plain = valueOf(new Action.Reseat(next)).applyTo(pool.newest(cell));
        reboot("A");
        swapTo(next);

        assertThat(pool.newest(cell)).isNotEqualTo(plain);
        assertThat(pool.ask(node("B"), Consensus.INSTALL, new Install(List.of(plain)))
                        .holdings())
                .containsExactly(Install.Holding.SEATED);
    }

    @Test
    void aSwapOfACellThatIsNotAnchoredStillEndsFills() {
        pool = Pool.unanchored(10, 7, 7, 1);
        name();
        holdSwapsUp();
        wipe("A");
        askNoPartnerAgain();

        swapTo(withNewcomersFor("B"));

        assertThat(pool.newest(cell).lives().isEmpty()).isTrue();
        assertThat(standing("A")).isEqualTo(Standing.VOID);
    }

    /** The power goes before the sync, and the disk keeps any part of what was written. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
    void aPowerCutInTheMiddleOfASwapLosesNoFill(int seed) {
        beginAnchored(seed);
        wipe("A");
        askNoPartnerAgain();
        Membership next = withNewcomersFor("B");
        kill("C");
        swapTo(next);
        start("C");
        pool.network.isolate(nodes("C")::contains);
        replicas("C").catchUp(cell, pool.newest(cell));
        pool.clock.runFor(seed * MS / 8);

        reboot("C");

        assertThat(replicas("C")
                        .fills()
                        .in(replicas("C").row(cell))
                        .of(node("A"))
                        .count())
                .isEqualTo(1);
    }

    private void askNoPartnerAgain() {
        pool.network.cutMethod(SyncRequest.METHOD.code());
        pool.network.cutMethod(MethodCode.REFILL_CLAIM.code);
    }

    private static Vote voteFor(Membership next) {
        return new Vote(Ballot.draw(1, false, new SplittableRandom(1)), valueOf(new Action.Reseat(next)));
    }
}

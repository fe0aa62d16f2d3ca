package dev.tidepool.witness;

import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.antientropy.SyncRequest;
import dev.tidepool.cell.Action;
import dev.tidepool.consensus.Ballot;
import dev.tidepool.consensus.Consensus;
import dev.tidepool.consensus.Life;
import dev.tidepool.consensus.Standing;
import dev.tidepool.consensus.Vote;
import dev.tidepool.repair.Pool;
import dev.tidepool.store.Table;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** How a node that has started again comes to skip the first phase. */
class ReanchoringTest extends AnchoredStories {
    private static final Vote OF_THE_FIRST_LIFE =
            new Vote(Ballot.ofAnchor(Life.FIRST), valueOf(new Action.Promote("s0", 1)));

    @Test
    void eachStartRaisesOnePartOfTheLife() {
        beginAnchored(1);
        assertThat(anchorsLife()).isEqualTo(Life.FIRST);

        restart("G");
        assertThat(anchorsLife()).isEqualTo(new Life(0, 0, 0, 1));
        restart("G");
        assertThat(anchorsLife()).isEqualTo(new Life(0, 0, 0, 2));

        reboot("G");
        Life rebooted = Objects.requireNonNull(anchorsLife());
        assertThat(rebooted.boot()).isPositive();
        assertThat(rebooted.run()).isZero();
        restart("G");
        assertThat(anchorsLife()).isEqualTo(new Life(0, 0, rebooted.boot(), 3));

        wipe("G");
        Life refilled = Objects.requireNonNull(anchorsLife());
        assertThat(refilled).isEqualTo(new Life(1, replicas("G").trust().incarnation(), 0, 0));
        restart("G");
        assertThat(anchorsLife()).isEqualTo(new Life(1, refilled.holder(), 0, 1));
        assertThat(pool.newest(cell).generation()).isZero();
    }

    @Test
    void aVouchIsNoProofButNeedsOnlyARun() {
        beginAnchored(2);
        setStandingVouch(true);
        pool.network.cutMethod(SyncRequest.METHOD.code());
        reboot("G");
        assertThat(standing("G").isProven()).isTrue();
        assertThat(anchorsLife()).isNull();

        pool.network.heal();
        pool.within(20 * SECOND, () -> anchorsLife() != null);
        assertThat(anchorsLife()).isEqualTo(new Life(0, 0, 0, 1));
    }

    @Test
    void aRunNeedsThreePartnersAndAsksAgainWhenOneReturns() {
        beginAnchored(3);
        kill("ABCD");
        restart("G");
        assertThat(anchorsLife()).isNull();

        start("A");
        pool.within(10 * SECOND, () -> anchorsLife() != null);
    }

    @Test
    void allSevenRestartTogether() {
        beginAnchored(4);
        restart("ABCDEFG");

        assertThat(anchorsLife()).isEqualTo(new Life(0, 0, 0, 1));
    }

    @Test
    void allSevenLosePowerTogether() {
        beginAnchored(5);
        reboot("ABCDEFG");

        assertThat(anchorsLife()).isNotNull().isNotEqualTo(Life.FIRST);
    }

    @Test
    void aProposalOfTheEarlierRunThatArrivesLateIsRefused() {
        beginAnchored(6);
        restart("G");
        reboot("A");

        assertThat(askToVote("A", OF_THE_FIRST_LIFE).vote()).isNull();
        assertThat(askToVote("B", OF_THE_FIRST_LIFE).vote()).isNull();
    }

    @Test
    void oneThatArrivedInTimeIsFetched() {
        beginAnchored(7);
        kill("DEFG");
        assertThat(askToVote("A", OF_THE_FIRST_LIFE).vote()).isNotNull();
        pool.network.cutMethod(Consensus.PREPARE.code()); // Or G would finish the slot.
        start("G");

        assertThat(anchorsLife()).isNotNull();
        assertThat(replicas("G").pledge(pool.newest(cell)).hearsay()).isEqualTo(OF_THE_FIRST_LIFE);
    }

    @Test
    void aWipedPartnerLearnsTheRunAgain() {
        beginAnchored(8);
        restart("G");
        kill("G");
        pool.network.cutMethod(SyncRequest.METHOD.code()); // It would learn the run that way too, but only later.
        wipe("A");

        assertThat(standing("A")).isEqualTo(Standing.INTACT);
        assertThat(askToVote("A", OF_THE_FIRST_LIFE).vote()).isNull();
    }

    @Test
    void soDoesOneOnAnOldDisk() {
        beginAnchored(9);
        pool.network.cutMethod(WitnessService.TICK.code());
        pool.clock.runFor(10 * MS);
        image(nodes("A"));
        restart("G");
        kill("G");
        restore(nodes("A"), false);
        pool.clock.runFor(3 * SECOND);

        assertThat(standing("A")).isEqualTo(Standing.INTACT);
        assertThat(askToVote("A", OF_THE_FIRST_LIFE).vote()).isNull();
    }

    @Test
    void anOriginalThatRestartsDoesNotOutrankItsClone() {
        beginAnchored(10);
        Runnable restartOriginal = pool.replaceWithClone(node("G"));
        pool.clock.runFor(3 * SECOND);
        Life ofClone = Objects.requireNonNull(anchorsLife());

        restartOriginal.run();
        for (int step = 0; step < 500; step++) {
            pool.clock.runFor(10 * MS);
            Life life = anchorsLife();
            assertThat(life == null || life.isAfter(ofClone)).isTrue();
        }
        assertThat(anchorsLife()).isNotNull();
    }

    @Test
    void aCellThatIsNotAnchoredStoresNoRunUntilItIs() {
        pool = Pool.unanchored(11, 7, 7, 1);
        name();
        restart("G");
        assertThat(pool.running.values()).allMatch(each -> each.store().size(Table.RUNS) == 0);

        pool.drive(pool.newest(cell), new Action.Anchor());
        pool.clock.runFor(SECOND);
        assertThat(anchorsLife()).isEqualTo(new Life(0, 0, 0, 1));
    }
}

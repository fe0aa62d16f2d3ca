package dev.tidepool.witness;

import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.catalog.ShardMap;
import dev.tidepool.cell.Action;
import dev.tidepool.cell.Batch;
import dev.tidepool.cell.Command;
import dev.tidepool.cell.Transaction;
import dev.tidepool.consensus.Accept;
import dev.tidepool.consensus.Ballot;
import dev.tidepool.consensus.Consensus;
import dev.tidepool.consensus.Vote;
import dev.tidepool.inspect.Impact;
import dev.tidepool.inspect.Inspector;
import dev.tidepool.inspect.Scope;
import dev.tidepool.inspect.Sighting;
import dev.tidepool.inventory.DirectInventory;
import dev.tidepool.inventory.ServerChange;
import dev.tidepool.inventory.VolumePage;
import dev.tidepool.inventory.VolumeQuery;
import dev.tidepool.recovery.Erasure;
import dev.tidepool.recovery.RollCall;
import dev.tidepool.roster.RosterView;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The counterexample of REJOINED_HAS_NO_VOTE in testing/model/bar.pml. Only A has voted to attach s3, and its old disk lacks that. */
class BarAfterRejoinTest extends RejoinStories {
    private static final Batch ATTACH = new Batch(List.of(new Command(1, 1, new Action.Attach("s0", 1, "s3"))));

    @Test
    void anOriginalThatWakesWithTheVoteGivesTheServerNoCopy() {
        voteAtAAfterItsImage();
        Runnable wakeOriginal = pool.replaceWithClone(node("A"));
        rejoinOnTheImageAndBar();

        wakeOriginal.run();
        pool.clock.runFor(10 * SECOND);
        kill("EFG");

        assertThat(secondary()).isEqualTo("s1");
    }

    @Test
    void norDoesAProposerThatSawTheVoteAndWasPaused() {
        voteAtAAfterItsImage();
        rejoinOnTheImageAndBar();

        vote("BCDE", 1, ATTACH.overridingVeto());

        assertThat(secondary()).isEqualTo("s1");
    }

    @Test
    void aListFindsAGrantThatRejoinedSeatsKnowOnlyByHearsay() {
        grantAndLeaveOnlyHearsay();

        VolumePage page = pool.await(done -> inventory().list(VolumeQuery.ALL.onServer("s3"), 10 * SECOND, done));

        assertThat(page.volumes()).hasSize(1);
    }

    @Test
    void soDoesTheForecastOfAStop() {
        grantAndLeaveOnlyHearsay();
        Inspector inspector = pool.at(node("E")).node().inspection().inspector();
        List<Scope> copies = List.of(Scope.parse("server:s0"), Scope.parse("server:s3"));

        Sighting seen = pool.await(done -> inspector.survey(copies, done));

        assertThat(seen.impact().get(Impact.Count.LOSE_ALL_COPIES)).isOne();
    }

    @Test
    void soDoesAForcedDeletionWhoseLastEpochTheNextVolumeMustPass() {
        grantAndLeaveOnlyHearsay();
        pool.network.cutMethod(Consensus.PREPARE.code());
        var erasure = new Erasure(
                new RollCall(pool.client, pool.at(node("E")).node().roster().view()), cell);

        pool.<Boolean>await(done -> erasure.look(() -> done.accept(true)));

        assertThat(erasure.lastEpoch()).isEqualTo(2);
    }

    private void grantAndLeaveOnlyHearsay() {
        begin(1);
        pool.network.cutMethod(WitnessService.TICK.code());
        pool.clock.runFor(5 * SECOND);
        image(nodes("AB"));
        vote("ABCD", 0, ATTACH);
        pool.network.cutMethod(Consensus.PREPARE.code()); // So that no member finishes the slot.
        for (String name : List.of("A", "B")) {
            restore(nodes(name), false);
            pool.clock.runFor(10 * SECOND);
            assertThat(replicas(name).trust().hasRejoined()).isTrue();
        }
        kill("CD");
        pool.network.heal();
    }

    private void voteAtAAfterItsImage() {
        begin(1);
        pool.network.cutMethod(WitnessService.TICK.code());
        pool.clock.runFor(5 * SECOND);
        image(nodes("A"));
        vote("A", 0, ATTACH);
        assertThat(read("A").vote()).isNotNull();
    }

    private void rejoinOnTheImageAndBar() {
        restore(nodes("A"), false);
        pool.clock.runFor(10 * SECOND);
        assertThat(replicas("A").trust().hasRejoined()).isTrue();
        assertThat(pool.<ServerChange>await(done -> inventory().bar("s3", done)).status())
                .isEqualTo(ServerChange.Status.OK);
    }

    private DirectInventory inventory() {
        RosterView roster = pool.at(node("B")).node().roster().view();
        return new DirectInventory(
                pool.client, new ShardMap(roster, null), roster::nodes, roster.nodeIds(), node -> {});
    }

    private void vote(String names, long round, Batch value) {
        var vote = new Vote(new Ballot(Ballot.FIRST_DURABLE_ROUND + round, 2), value);
        nodes(names).forEach(node -> pool.ask(node, Consensus.ACCEPT, new Accept(cell, 1, vote, null)));
    }

    private String secondary() {
        return pool.answer(0, Transaction.READ).result().record().secondary();
    }
}

package dev.tidepool.access;

import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Transaction;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.consensus.Consensus;
import dev.tidepool.consensus.Install;
import dev.tidepool.driver.Request;
import dev.tidepool.lead.Ask;
import dev.tidepool.lead.Item;
import dev.tidepool.lead.Lead;
import dev.tidepool.repair.HalfMove;
import dev.tidepool.repair.Pool;
import java.util.List;
import org.junit.jupiter.api.Test;

class CarriedMoveTest {
    @Test
    void aLeaderTellsOfAMoveOnlyOnceFourNewSeatsHaveIt() {
        var cluster = new Guarded(1);
        CellState moved = cluster.voteForAMove(cluster.members.subList(3, 7));
        int leader = cluster.members.get(6);
        cluster.plant(List.of(leader), Consensus.INSTALL, new Install(List.of(moved)));

        var read = new Ask(cluster.cell, 0, 1, false, List.of(Item.question(Request.of(Transaction.READ, SECOND))));
        assertThat(cluster.pool.ask(leader, Lead.QUESTION, read).state().generation())
                .isOne();
        assertThat(moved.membership().nodes())
                .filteredOn(node -> cluster.pool.at(node).node().replicas().generation(cluster.cell) == 1)
                .hasSizeGreaterThanOrEqualTo(4);
    }

    @Test
    void aServerFailsOverThoughTheFormerMembersCannotReachTheNewOnes() {
        var guarded = new Guarded(new Pool(1, 24, 6, 1, 1));
        new HalfMove(guarded.pool, guarded.first);

        assertThat(guarded.server("s1").answer(new Action.Promote("s1", 1)).record())
                .isEqualTo(new VolumeRecord(2, "s1", null));
    }

    @Test
    void aServerFailsOverThoughNoNodeKnowsThatTheMoveIsDecidedAndItsOwnWordOfThatIsLost() {
        Guarded guarded = withAMoveThatOnlyTheVotesShow();
        guarded.pool.network.cutMethod(Consensus.DECIDE.code());

        assertThat(guarded.server("s1").answer(new Action.Promote("s1", 1)).record())
                .isEqualTo(new VolumeRecord(2, "s1", null));
    }

    @Test
    void aReaderIsAnsweredToo() {
        Guarded guarded = withAMoveThatOnlyTheVotesShow();

        assertThat(guarded.reader().answer(Transaction.READ).record()).isEqualTo(guarded.first.record());
    }

    private static Guarded withAMoveThatOnlyTheVotesShow() {
        var guarded = new Guarded(new Pool(1, 24, 6, 1, 1));
        guarded.cutNodesFromEachOther();
        guarded.pool.network.cutMethod(Consensus.DECIDE.code());
        new HalfMove(guarded.pool, guarded.first);
        assertThat(guarded.pool.newest(guarded.cell)).isEqualTo(guarded.first);
        guarded.pool.network.heal();
        guarded.cutNodesFromEachOther();
        return guarded;
    }
}

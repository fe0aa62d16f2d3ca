package dev.tidepool.access;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.Transaction;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.consensus.Consensus;
import dev.tidepool.repair.HalfMove;
import dev.tidepool.repair.Pool;
import org.junit.jupiter.api.Test;

class CarriedMoveTest {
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

package dev.tidepool.sim.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cell.Seat;
import dev.tidepool.consensus.Boot;
import dev.tidepool.consensus.Boots;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Node 1 has an original and a clone. */
class PollTest {
    private static final Boots CLONED = new Boots(List.of(new Boots.Claim(1, 1, new Boot(5, false))));

    private final Poll poll = new Poll();

    @Test
    void anOriginalCountsForNothingBesideAVoterThatKnowsItsClone() {
        assertThat(votes(Boots.NONE, 1, 2, 3)).isFalse();
        assertThat(votes(CLONED, 4)).isFalse();
        assertThat(votes(CLONED, 5)).isTrue();
    }

    @Test
    void itCountsAmongThoseThatDoNotThoughAnotherVoterDoes() {
        assertThat(votes(CLONED, 4)).isFalse();
        assertThat(votes(Boots.NONE, 1, 2, 3)).isFalse();
        assertThat(votes(Boots.NONE, 4)).isTrue();
    }

    @Test
    void theCloneCountsBesideAnyoneButNotBesideItsOriginal() {
        assertThat(votes(Boots.NONE, 1, 2, 3)).isFalse();
        assertThat(votes(CLONED, 1)).isFalse();
        assertThat(votes(CLONED, 4)).isTrue();
    }

    @Test
    void aVoteWhoseLivesWereNotSeenCountsBesideAny() {
        assertThat(votes(CLONED, 2, 3, 4)).isFalse();
        assertThat(poll.isWonBy(new Poll.Cast(1, Poll.Worth.PROVEN, null))).isTrue();
    }

    private boolean votes(Boots known, int... nodes) {
        boolean won = false;
        for (int node : nodes) {
            won |= poll.isWonBy(new Poll.Cast(node, Poll.Worth.PROVEN, new Poll.Lives(new Seat(node, 1, 1), known)));
        }
        return won;
    }
}

package dev.tidepool.member;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidepool.cell.Batch;
import dev.tidepool.consensus.Ballot;
import dev.tidepool.consensus.Vote;
import org.junit.jupiter.api.Test;

class PledgeRulesTest {
    private static final Ballot LOW = new Ballot(2, 2);
    private static final Ballot HIGH = new Ballot(3, 2);
    private static final Vote VOTE = new Vote(LOW, Batch.TAKEOVER);

    @Test
    void aVoteKeepsItsValue() {
        var emptied = new Pledge(1, HIGH, new Vote(LOW, Batch.EMPTY));

        assertThatThrownBy(() -> emptied.checkFollows(new Pledge(1, LOW, VOTE))).hasMessage("a vote changed its value");
    }

    @Test
    void anOverheardVoteStaysUntilTheSeatVotes() {
        var overheard = new Pledge(1, LOW, null, VOTE);

        assertThatThrownBy(() -> new Pledge(1, HIGH, null).checkFollows(overheard))
                .hasMessage("an overheard vote was forgotten");
        assertThatCode(() -> new Pledge(1, HIGH, new Vote(HIGH, Batch.EMPTY)).checkFollows(overheard))
                .doesNotThrowAnyException();
    }
}

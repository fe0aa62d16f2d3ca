package dev.tidepool.driver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.Batch;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Command;
import dev.tidepool.cell.Seat;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.consensus.Accept;
import dev.tidepool.consensus.AcceptorState;
import dev.tidepool.consensus.Ballot;
import dev.tidepool.consensus.Boot;
import dev.tidepool.consensus.Boots;
import dev.tidepool.consensus.Vote;
import dev.tidepool.driver.Round.Finding;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The round's ballot is 5, and slot 1 is the last that is decided. A row lists the replies of the first members. Each is
 * the promised ballot, and then any vote: {@code 5/3a} has promised 5, and voted for the value a in ballot 3. {@code L} is
 * the lifted 5, and {@code 0t} the takeover. Marks follow: {@code <} is behind, {@code ?} suspect, {@code ~} unwitnessed,
 * {@code !} has another seat, {@code *} knows the vote only as hearsay, and {@code ^} names a later boot of the first member.
 */
class RoundTest {
    private static final Pattern REPLY = Pattern.compile("(\\w)(?:/(\\w.))?(\\W*)");
    private static final long CELL = 42;
    private static final List<Seat> SEATS = IntStream.range(0, Seat.PER_CELL)
            .mapToObj(node -> new Seat(node, 1, 1))
            .toList();
    private static final CellState STATE =
            Batch.EMPTY.applyTo(CellState.first(CELL, SEATS, "v", new VolumeRecord(2, "east", "west")));

    private final Round round = new Round(CELL, ballot('5'), Action.ANY_EPOCH);

    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
            three promises              | 5 5 5                  | TOO_FEW
            four promises               | 5 5 5 5                | FREE
            four beside a rival         | 5 9 5 9 5 9 5          | FREE
            three beside a rival        | 5 5 5 9                | OUTBID
            one is behind               | 5 5 5 5<               | OPEN
            the rival is behind         | 5 5 5 9<               | OPEN
            one has lost its seat       | 5 5 5 5!               | OPEN
            one has a later boot        | 5 5 5 5^               | OPEN
            four without that one       | 5 5 5 5^ 5             | FREE
            four with a suspect         | 5 5 5 5?               | OPEN
            five with a suspect         | 5 5 5 5 5?             | FREE
            six suspects                | 5? 5? 5? 5? 5? 5?      | OPEN
            seven suspects              | 5? 5? 5? 5? 5? 5? 5?   | FREE
            four unwitnessed            | 5~ 5~ 5~ 5~            | OPEN
            five unwitnessed            | 5~ 5~ 5~ 5~ 5~         | FREE
            lifted without being asked  | L L L L                | OUTBID
            a vote outside the quorum   | 5 5 5 5 9/7a           | FREE
            a vote in an earlier slot   | 5 5 5 5 5/3a<          | FREE
            one vote                    | 5 5 5 5/3a             | BOUND
            one value in two ballots    | 5/2a 5/2a 5/3a 5/3a    | BOUND
            three votes and hearsay     | 5/3a 5/3a 5/3a 5/3a*   | BOUND
            four votes                  | 9/3a 9/3a 9/3a 9/3a    | DECIDED
            the takeover                | 5/0t 5/0t 5/0t 5/0t    | DECIDED
            """)
    void onlyAFreeSlotTakesANewValue(String story, String replies, Finding expected) {
        assertThat(count(round, replies)).as(story).isEqualTo(expected);
        if (expected == Finding.FREE) {
            round.propose(value('n'));
            assertThat(round.accept(STATE)).isEqualTo(new Accept(CELL, 2, vote("5n"), STATE));
        } else {
            assertThatThrownBy(() -> round.propose(value('n'))).isInstanceOf(AssertionError.class);
        }
    }

    /** Members veto the value v. */
    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
            the highest, not the commonest | 5/2a 5/2a 5/3b 5/2a  | BOUND           | 5b
            any vote beats the takeover    | 5/0t 5/0t 5/0t 5/1a  | BOUND           | 5a
            hearsay binds too              | 5/2a 5 5 5/3b*       | BOUND           | 5b
            only promises bind             | 5/2a 5 5 5 9/7b      | BOUND           | 5a
            a vetoed vote below another    | 5/2v 5/3a 5 5        | BOUND           | 5a
            a quorum around the veto       | 5/3v 5/2a 5 5 5      | BOUND           | 5a
            no quorum around it            | 5/3v 5/2a 5 5        | BOUND_TO_VETOED | 5v
            only a doubtful one            | 5/3v 5 5 5 5?        | BOUND_TO_VETOED | 5v
            """)
    void aValueThatMayBeDecidedIsAdopted(String story, String replies, Finding expected, String sent) {
        assertThat(count(round, replies)).as(story).isEqualTo(expected);
        round.adopt();
        Batch plain = vote(sent).value();
        assertThat(round.ballot()).isEqualTo(vote(sent).ballot());
        assertThat(round.value()).isEqualTo(expected == Finding.BOUND ? plain : plain.overridingVeto());
        assertThat(round.hasOwnValue()).isFalse();
    }

    @Test
    void aQuorumThatNeverVotedForAVetoedValueFreesTheSlot() {
        assertThat(count(round, "5/3v 5/3v 5/3v 5 5 5 5")).isEqualTo(Finding.FREE);
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
            three votes               | 5/5- 5/5- 5/5-            | TOO_FEW
            four votes                | 5/5- 5/5- 5/5- 5/5-       | DECIDED
            outbid after voting       | 9/5- 9/5- 9/5- 9/5- 9     | DECIDED
            promises are no votes     | 5 5 5 5                   | OPEN
            a vote in a lower ballot  | 5/5- 5/5- 5/5- 5/3-       | OPEN
            a rival has four votes    | 9/9- 9/9- 9/9- 9/9-       | OUTBID
            a voter is suspect        | 5/5- 5/5- 5/5- 5/5-?      | OPEN
            a vote in an earlier slot | 5/5- 5/5- 5/5- 5/5-<      | OPEN
            a voter has a later boot  | 5/5- 5/5- 5/5- 5/5-^      | OPEN
            """)
    void onlyAQuorumInItsOwnBallotDecidesAProposal(String story, String replies, Finding expected) {
        count(round, "5 5 5 5");
        round.propose(value('n'));
        assertThat(count(round, replies)).as(story).isEqualTo(expected);
        if (expected == Finding.DECIDED) {
            assertThat(round.decision()).isEqualTo(vote("5n"));
            assertThatThrownBy(() -> count(round, replies)).hasMessageContaining("after its end");
        } else {
            assertThatThrownBy(round::decision).isInstanceOf(AssertionError.class);
        }
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
            three replies           | 0 0 0                | TOO_FEW    | -1
            a quiet cell            | 0 0 0 0              | OPEN       | 1
            promises do not matter  | 9 9 9 9              | OPEN       | 1
            nor does being behind   | 0 0< 0< 3/3a<        | OPEN       | 1
            no quorum               | 0 0 3/3a 0?          | OPEN       | -1
            an open vote            | 0 0 0 3/3a           | UNFINISHED | 2
            open hearsay            | 0 0 0 3/3a*          | UNFINISHED | 2
            a quiet quorum besides  | 0 0 0 3/3a 0         | UNFINISHED | 1
            a decision              | 3/3a 3/3a 3/3a 3/3a  | DECIDED    | 2
            """)
    void aReadNeedsTheLastSlotThatMayBeDecided(String story, String replies, Finding expected, long slot) {
        var deposed = new Round(CELL, ballot('5'), 1);
        for (Round read : List.of(new Round(CELL, Ballot.NONE, 0), deposed)) {
            assertThat(count(read, replies)).as(story).isEqualTo(expected);
            assertThat(read.freshFromSlot()).isEqualTo(slot);
        }
    }

    @Test
    void aRepeatKeepsTheBallotOfTheHighestVote() {
        count(round, "9 9 9 9");
        assertThatThrownBy(round::repeat).hasMessageContaining("no vote");
        count(round, "9/2a 9/3b 9 9");
        round.repeat();
        assertThat(round.accept(null).vote()).isEqualTo(vote("3b"));
    }

    @Test
    void aBallotCarriesOneValueInOneSlot() {
        count(round, "5 5 5 5");
        round.propose(value('a'));
        assertThatThrownBy(() -> round.propose(value('b'))).hasMessageContaining("second value");
        assertThat(round.count(value('a').applyTo(STATE), replies("5/5-"), List.of()))
                .isEqualTo(Finding.OVERTAKEN);
    }

    @Test
    void oldPromisesStopCountingAndTheNextLastTwiceAsLong() {
        long lateNs = DriverTimes.FIRST_REPLY_LIFE_NS + 1;
        Replies<Replies.Member> replies = replies("5 5 5");
        replies.keep(3, reply(3, "5"), lateNs);
        assertThat(replies.dropOld(lateNs)).extracting(member -> member.node).containsExactly(0, 1, 2);
        assertThat(round.count(STATE, replies, List.of())).isEqualTo(Finding.TOO_FEW);
        assertThat(replies.dropOld(lateNs + 2 * DriverTimes.FIRST_REPLY_LIFE_NS))
                .isEmpty();
        assertThat(replies.dropOld(3 * lateNs)).hasSize(1);
    }

    private static Finding count(Round round, String row) {
        return round.count(STATE, replies(row), List.of(value('v')));
    }

    private static Replies<Replies.Member> replies(String row) {
        Replies<Replies.Member> replies = Replies.from(STATE.membership().nodes());
        String[] each = row.split(" ", -1);
        for (int node = 0; node < each.length; node++) {
            replies.keep(node, reply(node, each[node]), 0);
        }
        return replies;
    }

    private static AcceptorState reply(int node, String text) {
        Matcher parts = REPLY.matcher(text);
        assertThat(parts.matches()).as(text).isTrue();
        @Nullable Vote vote = parts.group(2) == null ? null : vote(parts.group(2));
        return new AcceptorState(
                STATE.slot() - (text.contains("<") ? 1 : 0),
                null,
                text.contains("!") ? new Seat(node, 1, 2) : SEATS.get(node),
                text.contains("?") || text.contains("~"),
                ballot(text.charAt(0)),
                text.contains("*") ? null : vote,
                text.contains("~"),
                text.contains("*") ? vote : null,
                false,
                text.contains("^") ? new Boots(List.of(new Boots.Claim(0, 1, new Boot(1, false)))) : Boots.NONE);
    }

    private static Vote vote(String text) {
        return text.equals("0t") ? Vote.TAKEOVER : new Vote(ballot(text.charAt(0)), value(text.charAt(1)));
    }

    private static Ballot ballot(char name) {
        return name == '0' ? Ballot.NONE : new Ballot(name - '0', 2);
    }

    /** The reply to an accept leaves its value out, which is written as a dash. */
    private static Batch value(char name) {
        return name == '-' ? Batch.EMPTY : new Batch(List.of(new Command(name, 1, new Action.Promote("east", 2))));
    }
}

package dev.tidepool.legacy;

import dev.tidepool.cell.Batch;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Seat;
import dev.tidepool.consensus.Ballot;
import dev.tidepool.consensus.Vote;
import dev.tidepool.driver.Tally;
import dev.tidepool.wire.Bytes;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What members' words prove about the slot after a state. They are counted as a proposer counts replies. */
final class SignedWords {
    private final CellState state;
    private final List<Word> words = new ArrayList<>(Seat.PER_CELL);

    /** Of several words from one member, only the first counts. */
    SignedWords(CellState state, Collection<Word> candidates) {
        this.state = state;
        for (Word word : candidates) {
            Seat seat = word.reply().seat();
            if (word.cell() == state.cell()
                    && word.reply().slot() == state.slot()
                    && seat != null
                    && of(seat.node()) == null) {
                words.add(word);
            }
        }
    }

    /** The votes that it shows have no values. */
    Tally among(Predicate<Word> counts) {
        return new Tally(state, node -> {
            Word word = of(node);
            return word != null && counts.test(word) ? word.reply() : null;
        });
    }

    /** Whether a quorum has voted for the value in one ballot. */
    boolean decide(Batch value) {
        Bytes digest = Word.digestOf(value);
        return among(word -> word.cast().equals(digest)).chosen() != null;
    }

    /**
     * Whether a member knows of this very vote. Or else whether a quorum has endorsed the value in that ballot, and no
     * other value can have been decided before it.
     */
    boolean allow(Vote vote) {
        Bytes digest = Word.digestOf(vote.value());
        Predicate<Word> endorses = word ->
                word.reply().promised().equals(vote.ballot()) && word.endorsed().equals(digest);
        if (among(word -> endorses.test(word) && knownIn(word).isNone()).answered()) {
            return true;
        }
        Bytes adopted = Word.digestOf(vote.value().withoutOverride());
        for (Word voter : words) {
            Ballot earlier = knownIn(voter);
            if (earlier.equals(vote.ballot()) && voter.known().equals(digest)) {
                return true;
            }
            // Any quorum will do, since the proposer may have left out the voters for a vetoed value.
            if ((voter.known().equals(digest) || voter.known().equals(adopted))
                    && vote.ballot().outranks(earlier)
                    && among(word -> endorses.test(word) && !knownIn(word).outranks(earlier))
                            .answered()) {
                return true;
            }
        }
        return false;
    }

    /** Whether a member has promised the ballot, and has not endorsed the value in it. */
    boolean spoil(Vote vote) {
        Bytes digest = Word.digestOf(vote.value());
        return words.stream()
                .anyMatch(word -> word.reply().promised().equals(vote.ballot())
                        && !word.endorsed().equals(digest));
    }

    private @Nullable Word of(int node) {
        for (Word word : words) {
            Seat seat = word.reply().seat();
            if (seat != null && seat.node() == node) {
                return word;
            }
        }
        return null;
    }

    private static Ballot knownIn(Word word) {
        return ballotOf(word.reply().highestKnown());
    }

    private static Ballot ballotOf(@Nullable Vote vote) {
        return vote == null ? Ballot.NONE : vote.ballot();
    }
}

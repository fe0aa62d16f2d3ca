package dev.tidepool.legacy;

import dev.tidepool.cell.Batch;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Seat;
import dev.tidepool.consensus.Accept;
import dev.tidepool.consensus.Ballot;
import dev.tidepool.consensus.Decision;
import dev.tidepool.consensus.Vote;
import dev.tidepool.driver.DriverTimes;
import dev.tidepool.driver.Tally;
import dev.tidepool.env.Timeouts;
import dev.tidepool.member.Acceptor;
import dev.tidepool.member.Answer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What a member has been sent of one cell's open slot, a word at a time, and how the member closes the slot by that. */
final class OpenSlot {
    /** One member's words only ever rise in this order, within one boot. */
    private static final Comparator<Word> AGE = Comparator.<Word, Ballot>comparing(
                    word -> word.reply().promised())
            .thenComparing(word -> word.reply().vote(), Comparator.nullsFirst(Comparator.comparing(Vote::ballot)))
            .thenComparing(word -> word.endorsed().size());

    /** The random bits of the ballots that members draw alike, so that they need no leader. */
    private static final long SHARED_BITS = 1L << 61;

    final long slot;
    final List<Vote> votes = new ArrayList<>();
    private final List<Heard> heard = new ArrayList<>();

    /** As {@link Attestations} has counted it. */
    int bytes;

    /** A holder says that the slot is decided, and will not run it again. */
    boolean awaited;

    /** What a holder says that it has decided. */
    @Nullable
    Batch announced;

    private record Heard(int node, Word word, long atNs) {}

    OpenSlot(long slot) {
        this.slot = slot;
    }

    /** Returns whether it is news. */
    boolean add(Vote vote) {
        if (votes.contains(vote)) {
            return false;
        }
        if (votes.size() == 2 * Seat.PER_CELL) {
            votes.remove(0);
        }
        return votes.add(vote);
    }

    /** Returns whether it completes a quorum that says the same. Words grow too old to count as a proposer's replies do. */
    boolean add(CellState state, Word word, long nowNs) {
        int node = Objects.requireNonNull(word.reply().seat()).node();
        Predicate<Word> agrees = other -> other.endorsed().equals(word.endorsed())
                && other.reply().promised().equals(word.reply().promised());
        heard.removeIf(each -> nowNs - each.atNs > DriverTimes.FIRST_REPLY_LIFE_NS);
        boolean before =
                heard.size() >= Seat.MAJORITY && words(state).among(agrees).answered();
        heard.removeIf(each -> each.node == node && AGE.compare(word, each.word) >= 0);
        if (heard.stream().noneMatch(each -> each.node == node)) {
            heard.add(new Heard(node, word, nowNs));
        }
        return !before
                && heard.size() >= Seat.MAJORITY
                && words(state).among(agrees).answered();
    }

    boolean hasJustHeard(Word word, long nowNs) {
        return heard.stream().anyMatch(each -> each.word.equals(word) && nowNs - each.atNs < Timeouts.PROMPT_NS);
    }

    boolean hasFreshWordOf(int node, long nowNs) {
        return heard.stream()
                .anyMatch(each -> each.node == node && nowNs - each.atNs <= DriverTimes.FIRST_REPLY_LIFE_NS);
    }

    SignedWords words(CellState state) {
        return new SignedWords(state, heard.stream().map(Heard::word).toList());
    }

    /** If some voters are out of reach, the members decide the slot again, one step for each exchange of words. */
    void closeIfProven(CellState state, Ballot promised, Acceptor acceptor, Attestations own, boolean forFailover) {
        if (heard.size() < Seat.MAJORITY || (announced == null && votes.isEmpty())) {
            return;
        }
        SignedWords words = words(state);
        if (announced != null && words.decide(announced)) {
            acceptor.learn(new Decision(state.cell(), slot, announced));
            return;
        }
        for (Vote vote : votes) {
            if (words.decide(vote.value())) {
                acceptor.learn(new Decision(state.cell(), slot, vote.value()));
                return;
            }
        }
        Tally tally = words.among(word -> true);
        Vote highest = votes.stream().max(Comparator.comparing(Vote::ballot)).orElse(null);
        if (!awaited || !tally.answered() || highest == null) {
            return;
        }
        Ballot top = promised.outranks(tally.highestPromise()) ? promised : tally.highestPromise();
        // The value is decided, so no bar may stop it. A holder that lies about that could override a veto anyway.
        Batch value = highest.value().overridesVeto()
                ? highest.value()
                : highest.value().overridingVeto();
        var next = new Vote(top, value);
        Vote cast = !top.outranks(highest.ballot()) ? highest : words.allow(next) ? next : null;
        if (cast != null) {
            Answer.When when = acceptor.accept(new Accept(state.cell(), slot, cast, null), forFailover)
                    .when();
            if (when != Answer.When.NEVER_FOR_BAR && when != Answer.When.NEVER_FOR_ROSTER) {
                return;
            }
        }
        if (top.random() != SHARED_BITS || words.spoil(next)) {
            next = new Vote(new Ballot(Math.max(top.round() + 1, Ballot.FIRST_DURABLE_ROUND), SHARED_BITS), value);
        }
        own.endorse(state.cell(), slot, next, forFailover);
    }
}

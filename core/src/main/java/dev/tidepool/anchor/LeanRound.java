package dev.tidepool.anchor;

import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Seat;
import dev.tidepool.consensus.AcceptorState;
import dev.tidepool.consensus.Vote;
import dev.tidepool.driver.Tally;
import dev.tidepool.env.Invariant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the answers to one lean round prove. It sends nothing and has no clock. A place is a seat's position in the state. */
final class LeanRound {
    /** What one answer says. */
    enum Finding {
        /** A quorum has cast the vote, or has shown a read that it has none. */
        QUORUM,
        /** The member agrees, and that is not enough yet. */
        AGREES,
        /** It lacks the state, and so could not vote. */
        BEHIND,
        /** Another member may do in its place. */
        UNABLE,
        /** The slot has another proposer, or is decided. */
        RIVAL
    }

    private final CellState before;
    private final @Nullable Vote vote;
    private final @Nullable AcceptorState[] answers = new AcceptorState[Seat.PER_CELL];
    private int agreeing;

    /** Whether only members that have the state count. */
    final boolean needsLevel;

    /** A read has no vote. */
    LeanRound(CellState before, @Nullable Vote vote, boolean readNeedsLevel) {
        Invariant.check(before.isAnchored() && !before.isOutline(), "a lean round needs a whole, anchored state");
        Invariant.check(vote == null || vote.ballot().isAnchors(), "a drawn ballot skips its first phase");
        Invariant.check(
                vote == null || vote.value().seatsAfter(before.generation()) == null,
                "a swap is proposed in the anchor's ballot");
        this.before = before;
        this.vote = vote;
        needsLevel = vote != null || readNeedsLevel;
    }

    /** Judges an answer without counting it, as the leader's own must be before it is synced. It never finds a quorum. */
    Finding judge(int place, @Nullable AcceptorState answer) {
        if (answer == null) {
            return Finding.UNABLE;
        }
        if (answer.slot() > before.slot()) {
            return Finding.RIVAL;
        }
        if (!seats().get(place).equals(answer.seat())) {
            return answer.slot() < before.slot() && needsLevel ? Finding.BEHIND : Finding.UNABLE;
        }
        if (answer.slot() < before.slot()) {
            return needsLevel ? Finding.BEHIND : Finding.AGREES;
        }
        Vote shown = vote == null ? answer.highestKnown() : answer.vote();
        boolean agrees =
                vote == null ? shown == null : shown != null && shown.ballot().equals(vote.ballot());
        return agrees ? Finding.AGREES : Finding.RIVAL;
    }

    /** Takes an answer that may be shown. */
    Finding count(int place, @Nullable AcceptorState answer) {
        Finding finding = judge(place, answer);
        if (finding != Finding.AGREES) {
            return finding;
        }
        agreeing += answers[place] == null ? 1 : 0;
        answers[place] = answer;
        if (agreeing < Seat.MAJORITY) {
            return finding;
        }
        var tally = new Tally(before.slot(), before.generation(), seatedAnswers());
        return (vote == null ? tally.quiet() : tally.votedIn(vote.ballot())) ? Finding.QUORUM : finding;
    }

    /** How many more members must agree, at the least. Doubted seats make a quorum larger. */
    int lacking() {
        return Math.max(1, Seat.MAJORITY - agreeing);
    }

    /** Each was judged to be from its place's seat, and not ahead of the state. */
    private List<AcceptorState> seatedAnswers() {
        var seated = new ArrayList<AcceptorState>(agreeing);
        for (AcceptorState answer : answers) {
            if (answer != null) {
                seated.add(answer);
            }
        }
        return seated;
    }

    private List<Seat> seats() {
        return before.membership().seats();
    }
}

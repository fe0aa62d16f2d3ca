package dev.tidepool.sim.check;

import dev.tidepool.cell.Seat;
import dev.tidepool.consensus.Boots;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The votes of one ballot in one slot. It is won once any selection of them is a quorum, since some counter may hear just
 * those. It shares no rule with the product's own count, which it judges.
 */
final class Poll {
    private final Set<Cast> casts = new LinkedHashSet<>();
    private boolean won;

    enum Worth {
        SUSPECT,
        UNWITNESSED,
        PROVEN
    }

    /** The voter's seat, and the lives that it knew as it showed its vote. */
    record Lives(Seat seat, Boots known) {}

    /** @param lives null if the judge did not see them. The vote then counts beside any other */
    record Cast(int node, Worth worth, @Nullable Lives lives) {
        boolean countsBeside(Cast other) {
            return node != other.node && !isEndedBy(other) && !other.isEndedBy(this);
        }

        private boolean isEndedBy(Cast other) {
            return lives != null
                    && other.lives != null
                    && other.lives.known.lifeOf(lives.seat).isAfter(lives.known.lifeOf(lives.seat));
        }
    }

    /** Returns whether this vote is the one that wins it. */
    boolean isWonBy(Cast cast) {
        if (won || !casts.add(cast)) {
            return false;
        }
        won = hasQuorum(List.of(cast), List.copyOf(casts));
        return won;
    }

    private static boolean hasQuorum(List<Cast> taken, List<Cast> rest) {
        if (isQuorum(taken)) {
            return true;
        }
        for (int i = 0; i < rest.size() && taken.size() + rest.size() - i >= Seat.MAJORITY; i++) {
            if (taken.stream().allMatch(rest.get(i)::countsBeside)) {
                var more = new ArrayList<>(taken);
                more.add(rest.get(i));
                if (hasQuorum(more, rest.subList(i + 1, rest.size()))) {
                    return true;
                }
            }
        }
        return false;
    }

    private static boolean isQuorum(List<Cast> votes) {
        long proven = votes.stream().filter(vote -> vote.worth == Worth.PROVEN).count();
        long trusted =
                votes.stream().filter(vote -> vote.worth != Worth.SUSPECT).count();
        return proven >= Seat.MAJORITY || trusted > Seat.MAJORITY || votes.size() == Seat.PER_CELL;
    }
}

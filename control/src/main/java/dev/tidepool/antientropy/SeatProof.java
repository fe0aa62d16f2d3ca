package dev.tidepool.antientropy;

import dev.tidepool.cell.Seat;
import dev.tidepool.consensus.Boots;
import dev.tidepool.consensus.Quorum;
import dev.tidepool.consensus.Standing;
import dev.tidepool.env.Invariant;
import java.util.ArrayList;
import java.util.List;

/**
 * Counts the partners in one generation of a cell that have synced a seat's boot, and whose promises and votes the seat
 * has taken. It keeps what a question needs of the row, which is thus read again only when the answers may be enough.
 */
final class SeatProof {
    final long generation;

    /** The one under which the seat's boot is claimed. */
    final int incarnation;

    /** Of the row. */
    long slot;

    /** Otherwise its partners are asked, but not awaited. */
    boolean foundByPass;

    private final List<Answer> answers = new ArrayList<>(Seat.PER_CELL - 1);

    /** The partners that have answered with no seat that votes. Most cells have none. */
    private List<Integer> seatless = List.of();

    /** @param lives what the partner knew of its own seat and of the asker's */
    record Answer(int node, Standing standing, Boots lives) {}

    SeatProof(long generation, int incarnation, long slot) {
        this.generation = generation;
        this.incarnation = incarnation;
        this.slot = slot;
    }

    void add(Answer answer) {
        int earlier = indexOf(answer.node);
        if (earlier >= 0) {
            answers.set(earlier, answer);
        } else if (answers.size() < Seat.PER_CELL - 1) {
            answers.add(answer);
        }
    }

    void addSeatless(int node) {
        if (!seatless.contains(node)) {
            seatless = new ArrayList<>(seatless);
            seatless.add(node);
        }
    }

    boolean hasHeard(int node) {
        return indexOf(node) >= 0 || seatless.contains(node);
    }

    Standing standingOf(int node) {
        int at = indexOf(node);
        return at < 0 ? Standing.VOID : answers.get(at).standing;
    }

    private int indexOf(int node) {
        int at = answers.size() - 1;
        while (at >= 0 && answers.get(at).node != node) {
            at--;
        }
        return at;
    }

    /**
     * As in any count, an answer from before its member's latest fill or boot is void. So is one to another life of
     * this seat.
     *
     * @param latest at least all that the answers have named
     */
    boolean isComplete(List<Seat> seats, Seat own, Standing standing, Boots latest) {
        Invariant.check(indexOf(own.node()) < 0, "a rebooted seat speaks for itself");
        var valid = new ArrayList<Answer>(answers.size());
        for (Seat seat : seats) {
            int at = indexOf(seat.node());
            if (at >= 0 && agree(answers.get(at).lives, latest, seat) && agree(answers.get(at).lives, latest, own)) {
                valid.add(answers.get(at));
            }
        }
        answers.clear();
        answers.addAll(valid);
        return mayBeComplete(standing);
    }

    private static boolean agree(Boots one, Boots other, Seat seat) {
        return one.fills().of(seat.node()).isSameAs(other.fills().of(seat.node()))
                && one.ofHolder(seat).isSameAs(other.ofHolder(seat));
    }

    /** Whether the answers, if none is void, make a quorum with a seat of this standing. */
    boolean mayBeComplete(Standing own) {
        int voters = 0;
        int suspects = 0;
        int unwitnessed = 0;
        for (int i = 0; i <= answers.size(); i++) {
            Standing standing = i < answers.size() ? answers.get(i).standing : own;
            voters += standing.votes() ? 1 : 0;
            suspects += standing == Standing.SUSPECT ? 1 : 0;
            unwitnessed += standing == Standing.UNWITNESSED ? 1 : 0;
        }
        return Quorum.reached(voters, suspects, unwitnessed);
    }
}

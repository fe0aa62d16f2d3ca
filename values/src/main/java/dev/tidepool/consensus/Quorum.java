package dev.tidepool.consensus;

import dev.tidepool.cell.Seat;
import dev.tidepool.env.Invariant;

/**
 * When yes-answers suffice. Any two quorums share a member that remembers: four proven seats meet every other quorum
 * in a proven one, and all seven meet it in four, of which at most three disks are assumed to be rolled back.
 * Of unwitnessed seats at most one is, so together they weigh as one suspect, and any five of them will do.
 */
public final class Quorum {
    private Quorum() {}

    public static boolean reached(int answers, int suspectsAmongThem, int unwitnessedAmongThem) {
        Invariant.check(
                suspectsAmongThem + unwitnessedAmongThem <= answers && answers <= Seat.PER_CELL,
                "a seat was counted twice");
        return answers >= size(suspectsAmongThem, unwitnessedAmongThem);
    }

    /** Of a quorum that has so many such seats. */
    public static int size(int suspects, int unwitnessed) {
        int mayBeOld = suspects + Math.min(unwitnessed, 1);
        return Math.min(Seat.MAJORITY + mayBeOld, Seat.PER_CELL);
    }
}

package dev.tidepool.consensus;

import dev.tidepool.cell.Seat;
import dev.tidepool.env.Invariant;

/**
 * When yes-answers suffice. Any two quorums share a member that remembers: four proven seats meet every other quorum
 * in a proven one, and all seven meet it in four, of which at most three disks are assumed to be rolled back.
 */
public final class Quorum {
    private Quorum() {}

    public static boolean reached(int answers, int suspectsAmongThem) {
        Invariant.check(suspectsAmongThem <= answers && answers <= Seat.PER_CELL, "a seat was counted twice");
        return answers - Math.min(suspectsAmongThem, Seat.PER_CELL - Seat.MAJORITY) >= Seat.MAJORITY;
    }
}

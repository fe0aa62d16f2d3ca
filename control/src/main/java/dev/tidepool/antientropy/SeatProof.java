package dev.tidepool.antientropy;

import dev.tidepool.cell.Seat;
import dev.tidepool.consensus.Boot;
import dev.tidepool.consensus.Boots;
import dev.tidepool.consensus.Quorum;
import dev.tidepool.consensus.Standing;
import java.util.Arrays;
import java.util.List;

/**
 * Counts the members of one generation of a cell that have synced a seat's boot, and whose promises and votes the seat
 * has taken. Members are named by their positions.
 */
final class SeatProof {
    private final Standing[] standings = new Standing[Seat.PER_CELL];
    private final Boot[] latest = new Boot[Seat.PER_CELL];

    SeatProof() {
        Arrays.fill(standings, Standing.VOID);
        Arrays.fill(latest, Boot.NONE);
    }

    /** Takes a member's answer. As in any count, one from before its member's latest boot is void. */
    void add(List<Seat> seats, int position, Standing standing, Boots named) {
        for (int i = 0; i < Seat.PER_CELL; i++) {
            Boot boot = named.of(seats.get(i));
            if (boot.isAfter(latest[i])) {
                latest[i] = boot;
                standings[i] = Standing.VOID;
            }
        }
        if (!latest[position].isAfter(named.of(seats.get(position)))) {
            standings[position] = standing;
        }
    }

    boolean isComplete() {
        int answers = 0;
        int suspects = 0;
        int unwitnessed = 0;
        for (Standing standing : standings) {
            answers += standing.votes() ? 1 : 0;
            suspects += standing == Standing.SUSPECT ? 1 : 0;
            unwitnessed += standing == Standing.UNWITNESSED ? 1 : 0;
        }
        return Quorum.reached(answers, suspects, unwitnessed);
    }

    Standing standingOf(int position) {
        return standings[position];
    }
}

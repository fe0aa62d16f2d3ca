package dev.tidepool.antientropy;

import dev.tidepool.cell.Seat;
import dev.tidepool.consensus.Boot;
import dev.tidepool.consensus.Boots;
import dev.tidepool.consensus.Fill;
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

    private final Fill[] fills = new Fill[Seat.PER_CELL];

    SeatProof() {
        Arrays.fill(fills, Fill.NONE);
        Arrays.fill(standings, Standing.VOID);
        Arrays.fill(latest, Boot.NONE);
    }

    /** Takes a member's answer. As in any count, one from before its member's latest fill or boot is void. */
    void add(List<Seat> seats, int position, Standing standing, Boots named) {
        for (int i = 0; i < Seat.PER_CELL; i++) {
            Fill fill = named.fills().of(seats.get(i).node());
            Boot boot = named.ofHolder(seats.get(i));
            if (fill.isAfter(fills[i]) || (fill.isSameAs(fills[i]) && boot.isAfter(latest[i]))) {
                fills[i] = fill;
                latest[i] = boot;
                standings[i] = Standing.VOID;
            }
        }
        Seat seat = seats.get(position);
        if (fills[position].isSameAs(named.fills().of(seat.node()))
                && !latest[position].isAfter(named.ofHolder(seat))) {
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

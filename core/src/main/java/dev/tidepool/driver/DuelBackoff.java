package dev.tidepool.driver;

import dev.tidepool.consensus.Ballot;
import dev.tidepool.env.Scheduler;
import java.util.random.RandomGenerator;

/** Picks a proposer's ballots, and how long it stands back when it is outbid. */
final class DuelBackoff {
    /** A promote's ballot jumps this far, to outrank ordinary ones at the first try. */
    private static final long URGENT_LEAD = 1024;

    /** Time for a promote to finish the slot it found open and then its own. */
    private static final long GIVE_WAY_NS = 20 * Scheduler.MS;

    /** Bounds the pause at 32 phases. */
    private static final int MAX_DOUBLINGS = 5;

    /** A driver with a command in play must look again before the cell has dropped that command's receipt. */
    private static final int MAX_DOUBLINGS_IF_PROPOSED = 1;

    private static final long MAX_PHASE_NS = 100 * Scheduler.MS;

    private final RandomGenerator random;
    private long highestRound;
    private int collisions;

    DuelBackoff(RandomGenerator random, ProtocolMode mode) {
        this.random = random;
        this.highestRound = mode == ProtocolMode.NONE ? Ballot.FIRST_DURABLE_ROUND : 0;
    }

    Ballot nextBallot(boolean urgent) {
        if (urgent) {
            // Members carry an urgent promise into the next slot, so the next one must outrank it.
            highestRound += URGENT_LEAD;
            return Ballot.draw(highestRound, true, random);
        }
        return Ballot.draw(highestRound + 1, false, random);
    }

    /** The pause before trying again. The first is none, as the rival is most often a promise left over. */
    long outbidBy(Ballot rival, boolean urgent, long phaseNs, boolean proposed) {
        highestRound = Math.max(highestRound, rival.round());
        long unitNs = Math.min(Math.max(Scheduler.MS, phaseNs), MAX_PHASE_NS);
        long pauseNs = collisions == 0
                ? 0
                : random.nextLong(unitNs << Math.min(collisions, proposed ? MAX_DOUBLINGS_IF_PROPOSED : MAX_DOUBLINGS));
        collisions++;
        return rival.isUrgent() && !urgent ? pauseNs + Math.max(GIVE_WAY_NS, 4 * unitNs) : pauseNs;
    }

    void won() {
        collisions = 0;
    }
}

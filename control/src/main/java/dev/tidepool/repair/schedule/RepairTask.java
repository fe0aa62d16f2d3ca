package dev.tidepool.repair.schedule;

import dev.tidepool.env.Scheduler;
import dev.tidepool.repair.RepairSettings;
import java.util.List;

/** The kinds of work on a cell, most pressing first. */
public enum RepairTask {
    /** One more loss would stop the cell. */
    MEND_NO_SLACK(64),
    MEND_TWO(16),
    MEND_ONE(8),
    DRAIN(1),
    /** This node has left the cell or is draining, and has no proof yet that the cell can do without its row. */
    HAND_OVER(2),
    /** This node was offered a seat, or has left the cell, and has heard no more since. */
    FOLLOW_UP(0.4),
    /** The cell may lack a quorum, so most tries fail. */
    MEND_IN_DOUBT(0.1),
    /** A member has lost its seat without changing its incarnation. */
    RENEW(1),
    /** The copies have moved. */
    FOLLOW(1),
    /** The usable nodes have changed, or this one is full. */
    REBALANCE(1),
    /** The cell has no quorum, or cannot be mended. That is no trouble if the catalog shows it to be a leftover. */
    LOOK_UP(0.4),
    /** Its creator has given the cell up, which the catalog has to confirm. */
    ABANDONED(0.4),
    /** The row may be of no more use. */
    RETIRE(0.4),
    SCRUB(0.4),
    /** A seat may have lost a promise in a reboot or a crash. It counts in full, but its writes take a round more. */
    RESTORE_SHORTCUTS(0.2);

    static final List<RepairTask> ALL = List.of(values());

    private final double weight;

    RepairTask(double weight) {
        this.weight = weight;
    }

    /** How fast it goes, where a drain has 1. */
    double weight() {
        return weight;
    }

    /** Whether it gives a cell back its slack. */
    public boolean urgent() {
        return compareTo(MEND_ONE) <= 0;
    }

    /** Whether the cell lacks two members or more. */
    public boolean atRisk() {
        return compareTo(MEND_TWO) <= 0;
    }

    public boolean endangered() {
        return this == MEND_NO_SLACK;
    }

    /** Whether one event calls for it in many cells. */
    public boolean comesInBulk() {
        return urgent() || this == DRAIN || this == REBALANCE;
    }

    public boolean changesSeats() {
        return this != HAND_OVER
                && this != FOLLOW_UP
                && this != LOOK_UP
                && this != ABANDONED
                && this != RETIRE
                && this != SCRUB
                && this != RESTORE_SHORTCUTS;
    }

    long delayNs(RepairSettings settings) {
        return switch (this) {
            case MEND_NO_SLACK, MEND_TWO, MEND_ONE, DRAIN, RENEW, REBALANCE, ABANDONED, SCRUB -> 0;
            // After a power cut, whatever else it broke is mended first, and one swap then renews all members.
            case RESTORE_SHORTCUTS -> 120 * Scheduler.SECOND;
            case MEND_IN_DOUBT -> 2 * Scheduler.SECOND;
            // Longer than a swap takes, so that none under way is fenced.
            case HAND_OVER, FOLLOW_UP -> 5 * Scheduler.SECOND;
            // Most cells are mended or created by then, and no alert has fired.
            case LOOK_UP -> 20 * Scheduler.SECOND;
            case FOLLOW -> settings.followNs();
            case RETIRE -> settings.retentionNs();
        };
    }
}

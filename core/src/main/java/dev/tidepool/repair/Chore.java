package dev.tidepool.repair;

import dev.tidepool.env.Scheduler;
import java.util.List;

/** The kinds of work on a cell, most pressing first. */
enum Chore {
    /** One more loss would stop the cell. */
    MEND_NO_SLACK,
    /** The same, after a swap that failed or did only a part. */
    MEND_NO_SLACK_AGAIN,
    MEND_TWO,
    MEND_TWO_AGAIN,
    MEND_ONE_AGAIN,
    MEND_ONE,
    DRAIN,
    /** This node was offered a seat, or has left the cell, and has heard no more since. */
    FOLLOW_UP,
    /** The cell may lack a quorum, so its tries must not crowd out those that can succeed. */
    MEND_IN_DOUBT,
    /** A member has lost its seat without changing its incarnation. */
    RENEW,
    /** The copies have moved. */
    FOLLOW,
    /** The usable nodes have changed. */
    REBALANCE,
    /** The row may be of no more use. */
    RETIRE,
    SCRUB;

    static final List<Chore> ALL = List.of(values());

    /** Each has its own limit on the chores under way, so that those that end in timeouts block no others. */
    enum Lane {
        MENDING,
        RETRYING,
        MOVING,
        DOUBTING,
        TIDYING
    }

    /** Whether it gives a cell back its slack. */
    boolean urgent() {
        return compareTo(MEND_ONE) <= 0;
    }

    /** Whether nothing may hold it back. */
    boolean endangered() {
        return compareTo(MEND_NO_SLACK_AGAIN) <= 0;
    }

    Lane lane() {
        return switch (this) {
            case MEND_NO_SLACK, MEND_TWO, MEND_ONE -> Lane.MENDING;
            case MEND_NO_SLACK_AGAIN, MEND_TWO_AGAIN, MEND_ONE_AGAIN -> Lane.RETRYING;
            case DRAIN, RENEW, FOLLOW, REBALANCE -> Lane.MOVING;
            case MEND_IN_DOUBT -> Lane.DOUBTING;
            case FOLLOW_UP, RETIRE, SCRUB -> Lane.TIDYING;
        };
    }

    /** The chore for the next try. It waits a moment, and then keeps its rank over cells with more slack. */
    Chore again() {
        return switch (this) {
            case MEND_NO_SLACK -> MEND_NO_SLACK_AGAIN;
            case MEND_TWO -> MEND_TWO_AGAIN;
            case MEND_ONE -> MEND_ONE_AGAIN;
            default -> this;
        };
    }

    boolean changesSeats() {
        return this != FOLLOW_UP && this != RETIRE && this != SCRUB;
    }

    long delayNs(RepairSettings settings) {
        return switch (this) {
            case MEND_NO_SLACK, MEND_TWO, MEND_ONE, DRAIN, RENEW, REBALANCE, SCRUB -> 0;
            case MEND_NO_SLACK_AGAIN -> Scheduler.SECOND / 5;
            case MEND_TWO_AGAIN, MEND_ONE_AGAIN -> Scheduler.SECOND / 2;
            case MEND_IN_DOUBT -> 2 * Scheduler.SECOND;
            // Longer than a swap can take, so that none under way is fenced.
            case FOLLOW_UP -> 5 * Scheduler.SECOND;
            case FOLLOW -> settings.followNs();
            case RETIRE -> settings.retentionNs();
        };
    }
}

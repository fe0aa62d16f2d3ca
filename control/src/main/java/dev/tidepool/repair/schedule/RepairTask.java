package dev.tidepool.repair.schedule;

import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;

import dev.tidepool.health.Pacer.Rank;
import dev.tidepool.repair.RepairSettings;
import java.util.List;

/** The kinds of work on a cell, most pressing first, each with the most cells that a calm node starts in a second. */
public enum RepairTask {
    /** One more loss would stop the cell. */
    MEND_NO_SLACK(Rank.NO_SLACK, 4_000),
    MEND_TWO(Rank.LITTLE_SLACK, 1_280),
    MEND_ONE(Rank.MEND, 5_120),
    /** This node has voted for a swap that is still undecided, and does more harm the older it gets. */
    FINISH(Rank.NO_SLACK, 1_280),
    DRAIN(Rank.DRAIN, 500),
    /** This node has left the cell or is draining, and has no proof yet that the cell can do without its row. */
    HAND_OVER(Rank.DRAIN, 1_280),
    /** This node was offered a seat, or has left the cell, and has heard no more since. */
    FOLLOW_UP(Rank.DRAIN, 200),
    /** The cell may lack a quorum, so most tries fail. */
    MEND_IN_DOUBT(Rank.MEND, 50),
    /** A member has lost its seat without changing its incarnation. */
    RENEW(Rank.MEND, 500),
    /** The copies have moved. */
    FOLLOW(Rank.CHORE, 500),
    /** The usable nodes have changed, or this one is full. */
    REBALANCE(Rank.CHORE, 500),
    /** The cell has no quorum, or cannot be mended. That is no trouble if the catalog shows it to be a leftover. */
    LOOK_UP(Rank.CHORE, 200),
    /** Its creator has given the cell up, which the catalog has to confirm. */
    ABANDONED(Rank.CHORE, 200),
    /** The scrub could not compare the cell with its entry, as the catalog was silent. */
    CHECK_ENTRY(Rank.CHORE, 200),
    /** The row may be of no more use. */
    RETIRE(Rank.CHORE, 200),
    SCRUB(Rank.CHORE, 200),

    /** The cell is a new shard, or is from before the upgrade. Until it is anchored, each reboot or wipe costs it a swap. */
    ANCHOR(Rank.CHORE, 500),
    /** A seat may have lost a promise in a reboot or a crash. It counts in full, but its writes take a round more. */
    RESTORE_SHORTCUTS(Rank.CHORE, 100);

    static final List<RepairTask> ALL = List.of(values());

    /** A shorter backlog goes no slower than one of so many cells. */
    private static final int SHORT_BACKLOG = 128;

    final Rank rank;
    private final int cellsPerSecond;

    RepairTask(Rank rank, int cellsPerSecond) {
        this.rank = rank;
        this.cellsPerSecond = cellsPerSecond;
    }

    /**
     * All nodes hear of a change at once, and would all start at once, before any gauge has moved. So a backlog of swaps is
     * spread over 1.25 s, or half that for cells at risk. With the finding, a death is then mended in 4 s.
     */
    double cellsPerSecond(int backlog) {
        double spread = Math.max(SHORT_BACKLOG, backlog) / (atRisk() ? 0.625 : 1.25);
        return comesInBulk() && !endangered() ? Math.min(cellsPerSecond, spread) : cellsPerSecond;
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

    /** Whether it only compares the row with the catalog. */
    public boolean isAudit() {
        return this == LOOK_UP || this == ABANDONED || this == CHECK_ENTRY;
    }

    public boolean changesSeats() {
        return this != HAND_OVER
                && this != FOLLOW_UP
                && !isAudit()
                && this != FINISH
                && this != RETIRE
                && this != SCRUB
                && this != ANCHOR
                && this != RESTORE_SHORTCUTS;
    }

    long delayNs(RepairSettings settings) {
        return switch (this) {
            case MEND_NO_SLACK, MEND_TWO, MEND_ONE, DRAIN, RENEW, REBALANCE, ABANDONED, SCRUB -> 0;
            // After a power cut, whatever else it broke is mended first, and one swap then renews all members.
            case RESTORE_SHORTCUTS -> 120 * SECOND;
            case MEND_IN_DOUBT, FINISH, ANCHOR -> 2 * SECOND;
            // Longer than a swap takes, so that none under way is fenced.
            case HAND_OVER, FOLLOW_UP -> 5 * SECOND;
            // Most cells are mended or created by then, and no alert has fired.
            case LOOK_UP -> 20 * SECOND;
            // A look-up shows a move before it is written. By then, an earlier one is written or forgotten.
            case CHECK_ENTRY -> 25 * SECOND;
            case FOLLOW -> settings.followNs();
            case RETIRE -> settings.retentionNs();
        };
    }

    /** If this node's beliefs lag, or a node does not answer, the same try would otherwise repeat at full speed. */
    long retryNs() {
        return this == DRAIN || this == MEND_IN_DOUBT || this == SCRUB ? 2 * SECOND : 300 * MS;
    }
}

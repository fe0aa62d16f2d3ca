package dev.tidepool.health;

/** Whether a cell can commit, and if not, what it would take. */
public enum Prognosis {
    COMMITS,
    /** Enough members answer, but too few of their disks are proven. */
    NEEDS_PROOF,
    /** Too few members answer, and absent ones could make up for that. */
    NEEDS_NODES,
    /** Fewer than four seats are left anywhere. */
    NEEDS_RECOVERY
}

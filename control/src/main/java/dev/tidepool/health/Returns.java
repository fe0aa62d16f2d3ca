package dev.tidepool.health;

/** Whether nodes that are held with a silent rack or zone are about to return. */
public enum Returns {
    /** None is held, or none has returned within the grace. */
    NONE,
    /** Some have returned, and the others may still. */
    STRAGGLERS,
    /** They are returning one after another. */
    UNDER_WAY
}

package dev.tidepool.health;

import dev.tidepool.env.Scheduler;

/**
 * How long repair is held back.
 *
 * @param holdNs the longest that a node is waited for, even if its whole rack or zone is silent, unless the roster says otherwise
 * @param graceNs how long the stragglers are waited for when a cluster starts, or a rack or zone returns
 */
public record HealthSettings(long holdNs, long graceNs) {
    public static final HealthSettings DEFAULT = new HealthSettings(600 * Scheduler.SECOND, 60 * Scheduler.SECOND);

    public HealthSettings {
        if (holdNs < 0 || graceNs < 0) {
            throw new IllegalArgumentException("the time to hold repair back cannot be negative");
        }
    }
}

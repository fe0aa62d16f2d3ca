package dev.tidepool.repair;

import dev.tidepool.env.Scheduler;

/**
 * The pace of the work that is in no hurry.
 *
 * @param followNs how long after an attach its cell follows, which lets the failovers that came before it pass
 * @param rebalanceNs how long the usable nodes must stay the same before healthy seats move onto them
 * @param retentionNs the least time that a forwarding pointer, a deleted cell or an unused seat is kept
 * @param scrubNs the longest that one scrub of all of a node's cells takes
 */
public record RepairSettings(long followNs, long rebalanceNs, long retentionNs, long scrubNs) {
    public static final RepairSettings DEFAULT = new RepairSettings(
            10 * Scheduler.SECOND, 20 * Scheduler.SECOND, 600 * Scheduler.SECOND, 6 * 3_600 * Scheduler.SECOND);

    public RepairSettings {
        if (followNs <= 0 || rebalanceNs <= 0 || retentionNs <= 0 || scrubNs <= 0) {
            throw new IllegalArgumentException("the times of repair must be positive");
        }
    }
}

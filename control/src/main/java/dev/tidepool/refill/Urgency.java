package dev.tidepool.refill;

import dev.tidepool.env.Pauses;
import dev.tidepool.env.Scheduler;
import dev.tidepool.health.Health;
import dev.tidepool.rpc.RightOfWay;
import dev.tidepool.rpc.RightOfWay.Over;
import dev.tidepool.rpc.RpcTimes;

/** Decides what must wait for the refills in which this node takes part. Where cores are free, nothing must. */
final class Urgency {
    /** Two nodes that fail within this time may be the first of a row. */
    private static final long ROW_NS = 3 * RpcTimes.RIGHT_OF_WAY_NS;

    private final RightOfWay rightOfWay;
    private final Health health;
    private final Scheduler scheduler;
    private final LastTwo failed = new LastTwo();
    private final LastTwo askers = new LastTwo();

    Urgency(RightOfWay rightOfWay, Health health, Scheduler scheduler) {
        this.rightOfWay = rightOfWay;
        this.health = health;
        this.scheduler = scheduler;
        health.onChange(node -> {
            if (health.diagnosis(node).silent() || health.standings(node).refilling()) {
                failed.add(node);
            }
        });
    }

    /** Only a first round counts. Later ones may go on for a minute, and find only cells that are past saving. */
    void askedBy(int node, boolean saysItIsFirst) {
        if (saysItIsFirst || health.standings(node).refilling()) {
            failed.add(node);
            askers.add(node);
            makeWay();
        }
    }

    /** For this node's own refill. It has just started, and has had too few timers to know its load. */
    void answered() {
        // A timer that is due at once would run before the loop has let go of its core.
        long dueNs = scheduler.nowNs() + RpcTimes.NOTICEABLE_QUEUE_NS;
        scheduler.after(RpcTimes.NOTICEABLE_QUEUE_NS, () -> {
            health.load().sample(scheduler.nowNs() - dueNs);
            makeWay();
        });
    }

    /** Two refills at once mean that nodes are being wiped faster than they refill. */
    void makeWay() {
        if (health.load().lacksCores() || rightOfWay.isGiven(Over.REPAIR)) {
            rightOfWay.give(
                    askers.cameWithin(Pauses.BACKGROUND_POLL_NS)
                            ? Over.ORDINARY_REQUESTS
                            : failed.cameWithin(ROW_NS) ? Over.QUICK_ANSWERS : Over.REPAIR);
        }
    }

    /** The last two different nodes that it was told of. */
    private final class LastTwo {
        private int nodes;
        private int last;
        private long lastNs;
        private long otherNs;

        void add(int node) {
            if (node != last) {
                nodes++;
                otherNs = lastNs;
            }
            last = node;
            lastNs = scheduler.nowNs();
        }

        boolean cameWithin(long timeNs) {
            return nodes > 1 && scheduler.nowNs() - otherNs < timeNs;
        }
    }
}

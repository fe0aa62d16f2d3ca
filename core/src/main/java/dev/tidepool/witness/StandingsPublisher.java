package dev.tidepool.witness;

import dev.tidepool.env.Scheduler;
import dev.tidepool.roster.Roster;

/** Puts a lasting doubt about this node's disk into the roster, so that other nodes' metrics count its cells rightly. */
final class StandingsPublisher {
    /** An ordinary reboot is proven sooner, and so costs no gossip. */
    private static final long DELAY_NS = 5 * Scheduler.SECOND;

    private final DiskTrust trust;
    private final Roster roster;
    private final Scheduler scheduler;
    private boolean due;

    StandingsPublisher(DiskTrust trust, Roster roster, Scheduler scheduler) {
        this.trust = trust;
        this.roster = roster;
        this.scheduler = scheduler;
    }

    void publishLater() {
        if (!due) {
            due = true;
            scheduler.after(DELAY_NS, this::publish);
        }
    }

    private void publish() {
        due = false;
        if (roster.own().holdsName()) {
            roster.publishStandings(trust.unusualStandings());
        } else {
            publishLater();
        }
    }
}

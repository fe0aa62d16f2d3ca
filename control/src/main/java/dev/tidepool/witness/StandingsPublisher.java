package dev.tidepool.witness;

import dev.tidepool.env.Scheduler;
import dev.tidepool.roster.Roster;
import dev.tidepool.roster.Standings;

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

    /** A doubt that is out already is corrected at once. */
    void changed() {
        if (!roster.view().standings(roster.self().id()).equals(Standings.USUAL)) {
            scheduler.soon(this::publish);
        } else {
            publishLater();
        }
    }

    private void publishLater() {
        if (!due) {
            due = true;
            scheduler.after(DELAY_NS, () -> {
                due = false;
                publish();
            });
        }
    }

    private void publish() {
        if (roster.own().holdsName()) {
            roster.publishStandings(trust.unusualStandings());
        } else {
            publishLater();
        }
    }
}

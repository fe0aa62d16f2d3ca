package dev.tidepool.driver;

import dev.tidepool.cell.Batch;
import dev.tidepool.env.Timeouts;
import dev.tidepool.rpc.Priority;
import java.util.ArrayList;
import java.util.List;

/** What has stopped a {@link Proposer}'s rounds in the open slot, other than rivals, and what its next round does about it. */
final class Setbacks {
    /** A reader that has repeated another's vote this often in vain finishes the slot with a ballot of its own. */
    static final int MAX_HELPS = 2;

    private static final int MAX_STUCK_DOUBLINGS = 4;

    private final Driver driver;
    private final Route route;
    private final Backlog backlog;

    /** The values that members will not vote for. */
    final List<Batch> vetoed = new ArrayList<>(0);

    /** The slower members have had time to promise, and still no quorum got around those values. */
    boolean overrides;

    /** How often a read has repeated another's vote. */
    int helps;

    private int deferrals;
    private int relays;
    private int stuckPhases;

    Setbacks(Driver driver, Route route, Backlog backlog) {
        this.driver = driver;
        this.route = route;
        this.backlog = backlog;
    }

    void slotClosed() {
        vetoed.clear();
        overrides = false;
        helps = 0;
        deferrals = 0;
        relays = 0;
        stuckPhases = 0;
    }

    boolean readsNeedABallot() {
        return helps >= MAX_HELPS;
    }

    boolean isStuck(QuorumCall<?> call) {
        // A phase that members answer and do not grant is given this long, and twice as long each time, for a slow
        // disk.
        long limitNs = Timeouts.BRIEF_NS << stuckPhases;
        return call.ageNs() > limitNs && call.ageNs() - call.pace.mayBeQueuedNs() > limitNs;
    }

    boolean wasStuck() {
        return stuckPhases > 0;
    }

    void gotStuck() {
        stuckPhases = Math.min(stuckPhases + 1, MAX_STUCK_DOUBLINGS);
    }

    /** The next round closes the slot with another value. One that members have only deferred is proposed again. */
    void giveUpOnVetoed(Round round, QuorumCall<?> call, boolean membersMeet, Priority priority) {
        Batch value = round.value();
        boolean vetoedOutright = call.members.where(each -> each.vetoes) > 0;
        if (!vetoed.contains(value)) {
            vetoed.add(value);
        }
        // Members that reach each other compare their bars by themselves, which serves all their cells at once.
        boolean needsRelay = !membersMeet || deferrals++ > 0;
        // It gets past another's value without the members' consent.
        if (!vetoedOutright
                && round.hasOwnValue()
                && needsRelay
                && driver.bars.start(route, value, priority, relays, driver.roundTripNs(route))) {
            relays++;
        }
        if (round.hasOwnValue() && vetoedOutright) {
            backlog.blameVetoOf(value);
        } else if (round.hasOwnValue() && priority == Priority.FAILOVER) {
            backlog.letPromotesPassAttaches();
        }
    }
}

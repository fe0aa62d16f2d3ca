package dev.tidepool.caller;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.driver.Route;
import dev.tidepool.env.Claims;
import dev.tidepool.rpc.Rpc;

/** Says which writes to one cell need no question. See journal/the-question.md. */
final class Clearance {
    private final Rpc rpc;
    private final Hearing hearing;
    private final Route route;

    Clearance(Rpc rpc, Hearing hearing, Route route) {
        this.rpc = rpc;
        this.hearing = hearing;
        this.route = route;
    }

    /** Stamps the write if it may be tried now, and returns whether it may. */
    boolean clears(Chore write) {
        if (write.isCleared()) {
            return true;
        }
        if (needsOnlyHearing(write)) {
            if (isSecondarysPromote(write.action)
                    || hearing.hasLatelyHeard(route.location().nodes())) {
                write.clear(Chore.ANY_STAMP);
            }
        } else if (!write.action.endsEpoch()) {
            CellState shown = route.shownSince(rpc.scheduler().nowNs() - CallerTimes.LATELY_NS);
            if (shown != null && !mayBeTurnedAway(write, shown)) {
                write.clear(shown.receipts().nextStamp());
            }
        }
        return write.isCleared();
    }

    /** Whether a question would tell no more than a pong. */
    boolean needsOnlyHearing(Chore write) {
        if (write.isKeyed()) {
            return write.action instanceof Action.Promote; // No read binds the other tries of its key.
        }
        VolumeRecord record = route.record();
        return write.action instanceof Action.Promote promote
                && record != null
                && record.epoch() == promote.epoch()
                && record.hasCopyOn(promote.server())
                && route.barredIn() != promote.epoch();
    }

    private boolean isSecondarysPromote(Action action) {
        VolumeRecord record = route.record();
        return action instanceof Action.Promote promote
                && record != null
                && record.isSecondary(promote.server(), promote.epoch());
    }

    /** A question then gives a firm answer, where a try would end as unknown or take a slot for its refusal. */
    private boolean mayBeTurnedAway(Chore write, CellState shown) {
        VolumeRecord record = shown.record();
        Claims own = rpc.claims();
        String server = write.request.server();
        return shown.deleted()
                || write.action.lastEpoch() < record.epoch()
                || (own != null && !own.isServer(record.primary()) && !own.isServer(record.secondary()))
                || (server != null && !record.hasCopyOn(server));
    }
}

package dev.tidepool.retry;

import dev.tidepool.catalog.CatalogReply;
import dev.tidepool.catalog.Entries;
import dev.tidepool.cell.Amendment;
import dev.tidepool.cell.CatalogEntry;
import dev.tidepool.driver.Effort;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Makes "no such volume" hold for every try of a keyed write. It raises the free name's horizon over the key, so that no
 * later volume of that name takes it.
 */
final class NameFence {
    /** Each rise defeats the claim of a creation under way, so the next leaves it this long to try again. */
    private static final long QUIET_US = 500_000;

    private static final long NS_PER_US = 1_000;

    private final KeyedRequests.Means means;
    private final String name;
    private final Request request;
    private final long stamp;
    private final long deadlineNs;
    private final Runnable ifTaken;
    private final Consumer<Outcome> done;

    /** The name's last cell, once it is known not to have applied the key. */
    private long clearedCell;

    /** Then a fence that fails, as a credential's always does, still leaves the caller knowing why. */
    private boolean seenFree;

    /** The horizon must pass the first that is seen, even if that covers the key. */
    private boolean mustRise;

    private long leastHorizon;

    NameFence(
            KeyedRequests.Means means,
            String name,
            Request request,
            long deadlineNs,
            Runnable ifTaken,
            Consumer<Outcome> done) {
        this.means = means;
        this.name = name;
        this.request = request;
        this.stamp = Objects.requireNonNull(request.key()).stamp();
        this.leastHorizon = stamp;
        this.deadlineNs = deadlineNs;
        this.ifTaken = ifTaken;
        this.done = done;
    }

    /** With a fence, one storage server could fill the catalog, or keep all others from using a name. */
    static boolean isOpenTo(KeyedRequests.Means means, Request request) {
        return means.rpc().claims() == null && request.server() == null;
    }

    /** For a write that no volume up to this cell has answered. A later one may have, in another try. */
    void startAfter(long lastCell) {
        clearedCell = lastCell;
        start();
    }

    /** Also defeats the claim of every creation that is under way. */
    void startAnew() {
        mustRise = true;
        start();
    }

    void start() {
        means.volumes().catalog().lookUp(List.of(name), true, request.priority(), leftNs(), this::found);
    }

    private void found(CatalogReply<Entries> reply) {
        Entries entries = reply.answer();
        if (entries == null) {
            done.accept(
                    new Outcome.Unknown(seenFree ? Outcome.Reason.GONE : Outcome.Reason.NO_MAJORITY, reply.effort()));
            return;
        }
        CatalogEntry entry = entries.first();
        if (mustRise && !seenFree) {
            leastHorizon = Math.max(stamp, entry.horizon() + 1);
        }
        if (entries.full()) {
            done.accept(new Outcome.Unknown(Outcome.Reason.GONE, reply.effort()));
        } else if (entry.location() != null) {
            ifTaken.run();
        } else if (entry.cell() != clearedCell && entry.mayHaveApplied(stamp)) {
            done.accept(new Outcome.Unknown(Outcome.Reason.GONE, reply.effort()));
        } else if (entry.horizon() >= leastHorizon) {
            done.accept(new Outcome.NotApplied(Outcome.Reason.GONE, 0, reply.effort()));
        } else if (!isOpenTo(means, request)) {
            done.accept(new Outcome.Unknown(Outcome.Reason.GONE, reply.effort()));
        } else {
            clearedCell = entry.cell();
            seenFree = true;
            raise(entry);
        }
    }

    /** The horizon goes to the present: that covers all writers who wait, and shuts out none who come later. */
    private void raise(CatalogEntry entry) {
        long nowUs = means.clock().nowUs();
        long waitNs = NS_PER_US * (Math.max(stamp, entry.horizon() + QUIET_US) - nowUs);
        if (waitNs <= 0) {
            List<Amendment> fence = List.of(new Amendment.Fence(name, nowUs));
            means.volumes().catalog().amend(fence, request.priority(), leftNs(), this::found);
        } else if (waitNs < leftNs()) {
            means.rpc().scheduler().after(waitNs, this::start);
        } else {
            done.accept(new Outcome.Unknown(Outcome.Reason.GONE, Effort.NONE));
        }
    }

    private long leftNs() {
        return Math.max(0, deadlineNs - means.rpc().scheduler().nowNs());
    }
}

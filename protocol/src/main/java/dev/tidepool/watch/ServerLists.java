package dev.tidepool.watch;

import dev.tidepool.env.RetryPauses;
import dev.tidepool.env.Scheduler;
import dev.tidepool.env.Timeouts;
import dev.tidepool.inventory.Inventory;
import dev.tidepool.inventory.VolumePage;
import dev.tidepool.inventory.VolumeQuery;
import dev.tidepool.rpc.Rpc;
import java.util.function.Consumer;

/** A follower's lists of its server's volumes: one at its start, one about hourly, and more while its feeds prove nothing. */
final class ServerLists {
    private final Follower follower;
    private final Rpc rpc;
    private final Scheduler scheduler;
    private final Inventory inventory;
    private final VolumeQuery query;
    private Scheduler.Timer next = () -> {};
    private long begun;
    private long completed;
    private long completedNs;

    /** The lists up to this one began before the last roll call. */
    private long outdated;

    private int failures;
    private boolean closed;

    ServerLists(Follower follower, String server, Rpc rpc, Inventory inventory) {
        this.follower = follower;
        this.rpc = rpc;
        this.inventory = inventory;
        scheduler = rpc.scheduler();
        query = VolumeQuery.ALL.onServer(server);
        begin();
    }

    boolean wereEverComplete() {
        return completed > 0;
    }

    /** Whether a list has just shown that every cell has a quorum in reach. */
    boolean areRecent() {
        return wereEverComplete() && failures == 0 && ageNs() < lifeNs();
    }

    boolean answeredRollCall() {
        return completed > outdated;
    }

    void callRoll() {
        outdated = begun;
    }

    /** Call it at least at each of the feeds' ticks, for as long as lists must stand in for them. */
    void keepRecent() {
        if (begun == completed && (!answeredRollCall() || ageNs() >= lifeNs() / 2)) {
            begin();
        }
    }

    void close() {
        closed = true;
        next.cancel();
    }

    private long ageNs() {
        return scheduler.nowNs() - completedNs;
    }

    /** Every node passes over its rows for each list, and a larger cluster has more followers. */
    private long lifeNs() {
        return WatchTimes.RENEW_NS * Math.max(1, inventory.nodes().size() / Feeds.MAX_NODES);
    }

    private void begin() {
        next.cancel();
        begun++;
        ask("");
    }

    private void ask(String after) {
        Consumer<VolumePage> heard = page -> {
            if (!closed) {
                take(page, after);
            }
        };
        // The first list's volumes are all read by their new watches. A later one's records may be news to those.
        if (completed == 0) {
            inventory.listNames(query.startingAfter(after), Timeouts.PATIENT_NS, heard);
        } else {
            inventory.list(query.startingAfter(after), Timeouts.PATIENT_NS, heard);
        }
    }

    private void take(VolumePage page, String after) {
        follower.listed(page);
        String more = page.next();
        if (!page.complete()) {
            next = scheduler.after(
                    RetryPauses.doubledNs(Timeouts.PATIENT_NS / 10, failures++, lifeNs()), () -> ask(after));
        } else if (more != null) {
            ask(more);
        } else {
            failures = 0;
            completed = begun;
            completedNs = scheduler.nowNs();
            next = scheduler.after(
                    rpc.random().nextLong(WatchTimes.LIST_AGAIN_NS / 2, WatchTimes.LIST_AGAIN_NS), this::begin);
        }
    }
}

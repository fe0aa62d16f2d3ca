package dev.tidepool.repair.detect;

import dev.tidepool.env.Scheduler;
import java.util.HashMap;
import java.util.Map;

/** Says when the usable nodes have stayed the same for long enough to move seats. A node that flaps holds up no move. */
public final class RebalanceTimer {
    /** A node goes and returns. */
    private static final int CHANGES_AWAITED = 2;

    private final Scheduler scheduler;
    private final long delayNs;
    private final Runnable rebalance;
    private final Map<Integer, Integer> changes = new HashMap<>();
    private Scheduler.Timer timer = () -> {};
    private boolean running;
    private boolean again;

    public RebalanceTimer(Scheduler scheduler, long delayNs, Runnable rebalance) {
        this.scheduler = scheduler;
        this.delayNs = delayNs;
        this.rebalance = rebalance;
    }

    public void nodesChanged(ClusterView before, ClusterView after) {
        boolean awaited = false;
        for (int node : after.usableChangesSince(before)) {
            awaited |= changes.merge(node, 1, Integer::sum) <= CHANGES_AWAITED;
            again = true;
        }
        if (awaited) {
            restart();
        }
    }

    /** For any other cause of moves. Causes that keep coming, as new servers may, hold up none. */
    public void request() {
        if (!running) {
            restart();
        }
    }

    private void restart() {
        running = true;
        again = false;
        timer.cancel();
        timer = scheduler.after(delayNs, () -> {
            if (again) {
                restart();
            } else {
                running = false;
                changes.clear();
            }
            rebalance.run();
        });
    }
}

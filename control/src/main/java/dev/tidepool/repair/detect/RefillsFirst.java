package dev.tidepool.repair.detect;

import dev.tidepool.env.Scheduler;
import dev.tidepool.health.Health;
import dev.tidepool.health.NodeState;
import dev.tidepool.rpc.RightOfWay;
import java.util.HashMap;
import java.util.Map;

/**
 * Holds repair while a refill has the right of way. A swap costs thirty times as much for each seat, and one that the
 * next wipe cuts short has ended the cell's fills for nothing. But refills that go on and on must not keep a dead member
 * from being replaced.
 */
public final class RefillsFirst {

    private final RightOfWay rightOfWay;
    private final ReplicaScanner scanner;
    private final Scheduler scheduler;
    private final Map<Integer, Long> downSinceNs = new HashMap<>(0);

    public RefillsFirst(RightOfWay rightOfWay, Health health, ReplicaScanner scanner, Scheduler scheduler) {
        this.rightOfWay = rightOfWay;
        this.scanner = scanner;
        this.scheduler = scheduler;
        health.onChange(node -> {
            if (health.state(node) == NodeState.DOWN) {
                downSinceNs.putIfAbsent(node, scheduler.nowNs());
            } else {
                downSinceNs.remove(node);
            }
        });
    }

    public boolean holdsRepair() {
        if (!rightOfWay.isGiven(RightOfWay.Over.REPAIR)) {
            return false;
        }
        long nowNs = scheduler.nowNs();
        for (Integer node : scanner.counts().deadMembers()) {
            if (nowNs - downSinceNs.getOrDefault(node, nowNs) >= DetectTimes.RESTART_NS) {
                return false;
            }
        }
        return true;
    }
}

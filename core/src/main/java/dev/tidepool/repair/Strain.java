package dev.tidepool.repair;

import dev.tidepool.env.Scheduler;
import dev.tidepool.health.Health;
import dev.tidepool.rpc.Congestion;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import java.util.List;

/**
 * The delay that nodes report to each other's repair. The less a swap matters, the shorter the delay that it yields to:
 * moves to any, renewals to that of a node with cells that need all seven members, and those cells only to a rest.
 */
final class Strain {
    private static final long HOLDS_MOVES_NS = Congestion.NOTICEABLE_NS;
    private static final long HOLDS_RENEWALS_NS = 100 * Scheduler.MS;
    /** Longer than a starved node's rest, so it is taken to have more such cells until it has run out of them. */
    private static final long PRESSED_NS = 3 * Scheduler.SECOND;

    private final Scheduler scheduler;
    private final Congestion congestion;
    private final Health health;
    private long pressedUntilNs;

    Strain(Rpc rpc, Health health) {
        this.health = health;
        scheduler = rpc.scheduler();
        congestion = rpc.congestion();
        pressedUntilNs = scheduler.nowNs();
    }

    /** What this node reports for its lack of CPU. Requests then wait in the socket, where no queue shows them. */
    long ownDelayNs() {
        if (!health.busy()) {
            return 0;
        }
        return Math.max(health.restNs(), pressedUntilNs - scheduler.nowNs() > 0 ? HOLDS_RENEWALS_NS : HOLDS_MOVES_NS);
    }

    void beganCellThatNeedsAll() {
        pressedUntilNs = scheduler.nowNs() + PRESSED_NS;
    }

    boolean holdsMoves(List<Integer> nodes) {
        return anyReports(HOLDS_MOVES_NS, nodes);
    }

    boolean holdsRenewals(List<Integer> nodes) {
        return anyReports(HOLDS_RENEWALS_NS, nodes);
    }

    private boolean anyReports(long delayNs, List<Integer> nodes) {
        return nodes.stream().anyMatch(node -> congestion.delayNs(node, Priority.BACKGROUND) >= delayNs);
    }
}

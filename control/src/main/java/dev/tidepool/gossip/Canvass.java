package dev.tidepool.gossip;

import dev.tidepool.env.Pauses;
import dev.tidepool.env.Scheduler;
import java.util.Collections;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;

/**
 * After a start, pulls from each awaited peer in turn until none is left. Heartbeats are usually quicker, but a node
 * among many dead ones may watch no peer that runs.
 */
final class Canvass {
    /** Heartbeats have gone round by then. */
    private static final long FIRST_NS = 1_500 * Scheduler.MS;

    /** Silent peers must not hold up the others, and a copy that is far behind must not be fetched from all at once. */
    private static final int MOST_AT_ONCE = 4;

    private final Scheduler scheduler;
    private final Peers peers;
    private final Pull pull;
    private final IntPredicate awaited;
    private final IntConsumer onLevel;
    private int last;
    private int open;

    Canvass(Scheduler scheduler, Peers peers, Pull pull, IntPredicate awaited, IntConsumer onLevel) {
        this.scheduler = scheduler;
        this.peers = peers;
        this.pull = pull;
        this.awaited = awaited;
        this.onLevel = onLevel;
        last = peers.self();
    }

    /** The copy must be whole. */
    void start() {
        scheduler.after(FIRST_NS, this::step);
    }

    private void step() {
        if (open == MOST_AT_ONCE || askNext()) {
            scheduler.after(Pauses.ASK_AGAIN_NS, this::step);
        }
    }

    private boolean askNext() {
        List<Integer> all = peers.all();
        int position = Collections.binarySearch(all, last);
        int next = position >= 0 ? position + 1 : -position - 1;
        for (int i = 0; i < all.size(); i++) {
            int node = all.get((next + i) % all.size());
            if (node != peers.self() && awaited.test(node)) {
                last = node;
                open++;
                pull.from(node, false, result -> {
                    open--;
                    if (result == Pull.Result.LEVEL) {
                        onLevel.accept(node);
                    }
                });
                return true;
            }
        }
        return false;
    }
}

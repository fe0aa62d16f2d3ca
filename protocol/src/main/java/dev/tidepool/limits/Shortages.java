package dev.tidepool.limits;

import dev.tidepool.env.Scheduler;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The shortages that nodes have lately told one party of. They say whom to avoid or wait for, and prove nothing of now. */
public final class Shortages {
    /** A node tells only while it is short, so this is also how long it can be avoided in vain. */
    public static final long KEPT_NS = 10 * Scheduler.SECOND;

    private final Scheduler scheduler;
    private final Map<Integer, Notice> notices = new HashMap<>();

    private record Notice(Shortage shortage, long heardNs) {}

    public Shortages(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    public void heard(int node, Shortage shortage) {
        notices.put(node, new Notice(shortage, scheduler.nowNs()));
    }

    public boolean isEmpty() {
        return notices.isEmpty();
    }

    public Pressure of(int node) {
        Notice notice = notices.isEmpty() ? null : notices.get(node);
        if (notice != null && scheduler.nowNs() - notice.heardNs() >= KEPT_NS) {
            notices.remove(node);
            return Pressure.NONE;
        }
        return notice == null ? Pressure.NONE : notice.shortage().pressure();
    }

    public boolean hasRoom(int node) {
        return !of(node).atLeast(Pressure.FULL);
    }

    public boolean saidFullAfter(int node, long thenNs) {
        Notice notice = notices.get(node);
        return notice != null && notice.heardNs() - thenNs > 0 && !hasRoom(node);
    }

    /** Forgets the node's shortage, unless it has told of it since. */
    public void forgetUpTo(int node, long thenNs) {
        if (!saidFullAfter(node, thenNs)) {
            notices.remove(node);
        }
    }

    public Pressure worstAmong(List<Integer> nodes) {
        Pressure worst = Pressure.NONE;
        for (int i = 0; !notices.isEmpty() && i < nodes.size(); i++) {
            Pressure pressure = of(nodes.get(i));
            worst = worst.atLeast(pressure) ? worst : pressure;
        }
        return worst;
    }
}

package dev.tidepool.limits;

import dev.tidepool.env.Scheduler;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The shortages that nodes have lately told one party of. */
public final class Shortages {
    /** A node tells only while it is short, so this is also how long its recovery can go unnoticed. */
    public static final long KEPT_NS = 10 * Scheduler.SECOND;

    private final Scheduler scheduler;
    private final Map<Integer, Notice> notices = new HashMap<>();

    private record Notice(Shortage shortage, long untilNs) {}

    public Shortages(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    public void heard(int node, Shortage shortage) {
        notices.put(node, new Notice(shortage, scheduler.nowNs() + KEPT_NS));
    }

    public Pressure of(int node) {
        Notice notice = notices.isEmpty() ? null : notices.get(node);
        if (notice != null && scheduler.nowNs() - notice.untilNs() >= 0) {
            notices.remove(node);
            return Pressure.NONE;
        }
        return notice == null ? Pressure.NONE : notice.shortage().pressure();
    }

    public boolean hasRoom(int node) {
        return !of(node).atLeast(Pressure.FULL);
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

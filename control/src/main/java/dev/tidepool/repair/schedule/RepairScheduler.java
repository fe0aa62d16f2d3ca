package dev.tidepool.repair.schedule;

import dev.tidepool.env.Scheduler;
import dev.tidepool.health.Pacer;
import dev.tidepool.health.Pacer.Rank;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Starts the tasks that are due, in groups whose cells share their messages. A group first has its turn at the {@link
 * Pacer}, and then waits for the end of earlier groups. With nothing waiting there is no timer.
 */
public final class RepairScheduler {
    private static final long TICK_NS = 20 * Scheduler.MS;

    /** A group costs about as many messages whatever its size, so work in bulk takes larger ones, except in a storm. */
    private static final int GROUP_CELLS = 64;
    /** A fraction of a millisecond, after which the loop serves clients again. */
    private static final int LOOKS_PER_TURN = 16;
    /** Many entries turn out to need nothing. */
    private static final int TURNS_PER_GROUP = 32;

    private final Scheduler scheduler;
    private final RepairQueue queue;
    private final Pacer pacer;
    private final Handler handler;
    private final Map<Long, RepairTask> openCells = new HashMap<>();
    /** The tasks whose next group waits at the pacer, or is being started. */
    private final Set<RepairTask> pacing = EnumSet.noneOf(RepairTask.class);
    /** The cells that each task has paid for and not started. */
    private final Map<RepairTask, Integer> paid = new EnumMap<>(RepairTask.class);

    private Scheduler.@Nullable Timer timer;
    private long wakeNs;

    /** Does tasks. */
    public interface Handler {
        /** Whether an operator has stopped repair. Its end is told to {@link #resume}. */
        boolean stopped();

        /** False while a group would have to wait for the answers to earlier ones. */
        boolean isIdle();

        /** How many times larger a group of swaps may be, since its steps are dealt out among many nodes. */
        int groupScale();

        /** Holds messages until {@link #endGroup}. */
        void beginGroup();

        /** Returns false if there is nothing to do. Otherwise runs {@code done} once, later. */
        boolean start(RepairTask task, long cell, Runnable done);

        /** Ends the work on the cell, if that costs little. */
        void interrupt(long cell);

        void endGroup(boolean hurried);
    }

    public RepairScheduler(Scheduler scheduler, RepairQueue queue, Pacer pacer, Handler handler) {
        this.scheduler = scheduler;
        this.queue = queue;
        this.pacer = pacer;
        this.handler = handler;
        queue.onFirst(this::wakeIn);
    }

    public void resume() {
        wakeIn(0);
    }

    /** The cells that are being worked on. */
    public int open() {
        return openCells.size();
    }

    private void wakeIn(long delayNs) {
        long waitNs = Math.max(delayNs, TICK_NS);
        if (timer != null && wakeNs - scheduler.nowNs() <= waitNs) {
            return;
        }
        if (timer != null) {
            timer.cancel();
        }
        wakeNs = scheduler.nowNs() + waitNs;
        timer = scheduler.after(waitNs, () -> {
            timer = null;
            poll();
        });
    }

    private void poll() {
        boolean weakerCellsWait = false;
        for (RepairTask task : handler.stopped() ? List.<RepairTask>of() : RepairTask.ALL) {
            long dueInNs = queue.dueInNs(task);
            Integer cells = paid.remove(task);
            cells = isHurried(task) ? Integer.valueOf(groupCells(task)) : cells;
            if (pacing.contains(task) || dueInNs == Long.MAX_VALUE) {
                // Its turn at the pacer, or its next cell, brings the next poll.
            } else if (dueInNs > 0) {
                wakeIn(dueInNs);
            } else if (cells == null) {
                pay(task);
            } else if (mayBegin(task) && !(weakerCellsWait && task.urgent())) {
                pacing.add(task);
                handler.beginGroup();
                continueGroup(task, cells, TURNS_PER_GROUP);
            } else {
                paid.put(task, cells);
                wakeIn(0);
            }
            weakerCellsWait |= task.urgent() && queue.firstTries(task) > 0;
        }
    }

    /**
     * The next death may end such cells, and on a full core each timer and each wait for earlier work takes as long as a
     * phase of their swaps. So only the number of open cells holds them back.
     */
    private boolean isHurried(RepairTask task) {
        return task.atRisk()
                && queue.isHurried(task)
                && (task.endangered() || !pacer.isInStorm())
                && !pacer.awaitsRefill();
    }

    private boolean mayBegin(RepairTask task) {
        return handler.isIdle() || (isHurried(task) && open() <= groupCells(task));
    }

    private int groupCells(RepairTask task) {
        return GROUP_CELLS
                * (task.comesInBulk() && !pacer.isInStorm()
                        ? Math.max(task.urgent() ? 2 : 1, handler.groupScale())
                        : 1);
    }

    private void pay(RepairTask task) {
        int most = groupCells(task);
        int due = queue.countDue(task, most);
        Rank rank = task.atRisk() && !queue.isHurried(task) && pacer.isInStorm() ? Rank.MEND : task.rank;
        pacing.add(task);
        pacer.add(rank, due, task.cellsPerSecond(queue.backlog(task)), () -> {
            pacing.remove(task);
            paid.put(task, task.atRisk() ? most : due);
            poll();
        });
    }

    private void continueGroup(RepairTask task, int cells, int turns) {
        int left = cells;
        int looks = task.urgent() ? pacer.perTurn(LOOKS_PER_TURN) : LOOKS_PER_TURN;
        for (int look = 0; look < looks && left > 0 && queue.dueInNs(task) <= 0; look++) {
            left -= start(task, queue.take(task)) ? 1 : 0;
        }
        if (turns > 1 && left > 0 && queue.dueInNs(task) <= 0 && !handler.stopped()) {
            int rest = left;
            scheduler.after(0, () -> continueGroup(task, rest, turns - 1));
            return;
        }
        pacing.remove(task);
        handler.endGroup(isHurried(task));
        if (queue.dueInNs(task) <= 0 && !isHurried(task)) {
            pay(task);
        }
        wakeIn(0);
    }

    private boolean start(RepairTask task, long cell) {
        if (task.atRisk() && task.compareTo(openCells.getOrDefault(cell, task)) < 0) {
            handler.interrupt(cell);
        }
        RepairTask open = openCells.get(cell);
        // A scrub can wait for seconds on a far member's rest, and decides nothing.
        if (open != null && !(open == RepairTask.SCRUB && task.atRisk())) {
            queue.retry(task, cell);
            return false;
        }
        boolean started = handler.start(task, cell, () -> openCells.remove(cell, task));
        if (started) {
            openCells.put(cell, task);
            if (task.atRisk() && queue.isHurried(task)) {
                pacer.saw(task.rank);
            }
        }
        return started;
    }
}

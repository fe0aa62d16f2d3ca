package dev.tidepool.repair.schedule;

import dev.tidepool.env.Scheduler;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Starts the tasks that are due in groups, most pressing first. A group is large, so that its cells share messages, and
 * quick, so that few requests meet a cell in mid-swap. The pacer sets the pauses between groups. With nothing waiting
 * there is no timer.
 */
public final class RepairScheduler {
    private static final long TICK_NS = 20 * Scheduler.MS;
    private static final int GROUP_CELLS = 64;

    /** Many entries turn out to need nothing. */
    private static final int GROUP_LOOKS = 4 * GROUP_CELLS;

    /** A fraction of a millisecond, after which the loop serves clients again. */
    private static final int TURN_LOOKS = 16;

    /** For each task. Swaps pile up only while they wait for a slow node. */
    private static final int MAX_OPEN_SWAPS = 1_024;

    /** Other work shares no messages. */
    private static final int MAX_OPEN_OTHERS = 32;

    private final Scheduler scheduler;
    private final RandomGenerator random;
    private final RepairQueue queue;
    private final Pacer pacer;
    private final Handler handler;
    private final Set<Long> openCells = new HashSet<>();
    private final Map<RepairTask, Pace> paces = new EnumMap<>(RepairTask.class);
    private Scheduler.@Nullable Timer timer;
    private long wakeNs;
    private boolean inGroup;

    /** Does tasks. */
    public interface Handler {
        /** Whether an operator has stopped repair. Its end is told to {@link #resume}. */
        boolean stopped();

        /** Returns false if the last group is still on its way. Otherwise holds messages until {@link #endGroup}. */
        boolean beginGroup();

        /** Returns false if there is nothing to do. Otherwise runs {@code done} once, later. */
        boolean start(RepairTask task, long cell, Runnable done);

        void endGroup();
    }

    public RepairScheduler(
            Scheduler scheduler, RandomGenerator random, RepairQueue queue, Pacer pacer, Handler handler) {
        this.scheduler = scheduler;
        this.random = random;
        this.queue = queue;
        this.pacer = pacer;
        this.handler = handler;
        RepairTask.ALL.forEach(task -> paces.put(task, new Pace(task)));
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
        timer = pacer.after(waitNs, this::tick);
    }

    private void tick() {
        timer = null;
        if (handler.stopped()) {
            return;
        }
        boolean weakerCellsWait = false;
        for (Pace pace : paces.values()) {
            RepairTask task = pace.task;
            long stormNs = pace.waitForWavesNs();
            if (stormNs == 0
                    && !inGroup
                    && !(task.urgent() && weakerCellsWait)
                    && pace.allowsGroup()
                    && handler.beginGroup()) {
                inGroup = true;
                pace.groupBegan();
                continueGroup(pace, pace.room(), GROUP_LOOKS);
            }
            weakerCellsWait |= queue.firstTries(task) > 0;
            if (queue.dueInNs(task) != Long.MAX_VALUE) {
                wakeIn(Math.max(queue.dueInNs(task), stormNs));
            }
        }
    }

    private void continueGroup(Pace pace, int cells, int looks) {
        int left = cells;
        for (int look = 0; look < TURN_LOOKS && left > 0 && queue.dueInNs(pace.task) <= 0; look++) {
            left -= start(pace, queue.take(pace.task)) ? 1 : 0;
        }
        if (left > 0 && looks > TURN_LOOKS && queue.dueInNs(pace.task) <= 0) {
            int cellsLeft = left;
            scheduler.after(0, () -> continueGroup(pace, cellsLeft, looks - TURN_LOOKS));
        } else {
            inGroup = false;
            handler.endGroup();
        }
    }

    private boolean start(Pace pace, long cell) {
        if (openCells.contains(cell)) {
            queue.retry(pace.task, cell);
            return false;
        }
        boolean started = handler.start(pace.task, cell, () -> {
            openCells.remove(cell);
            pace.open--;
        });
        if (started) {
            openCells.add(cell);
            pace.open++;
        }
        return started;
    }

    /** When one task's next group may go. Tasks do not wait for each other's pauses, so none starves. */
    private final class Pace {
        final RepairTask task;
        int open;
        private long lastGroupNs = scheduler.nowNs();

        private long stormEndsNs = lastGroupNs;

        /** From 0 to 1, so that drivers do not fall into step. */
        private double luck;

        Pace(RepairTask task) {
            this.task = task;
            // Hand-overs follow swaps, which are spread out already.
            luck = task == RepairTask.HAND_OVER ? 0 : random.nextDouble();
        }

        int room() {
            return Math.min(GROUP_CELLS, (task.changesSeats() ? MAX_OPEN_SWAPS : MAX_OPEN_OTHERS) - open);
        }

        long waitForWavesNs() {
            long waitNs = queue.dueInNs(task) > 0 ? 0 : pacer.waitForWavesNs(task);
            stormEndsNs = waitNs > 0 ? scheduler.nowNs() + waitNs : stormEndsNs;
            return waitNs;
        }

        boolean allowsGroup() {
            long dueInNs = queue.dueInNs(task);
            if (dueInNs > 0 || room() == 0) {
                return false;
            }
            // All nodes see a storm end at once, so what waited for it is spread out like new work.
            long overdueNs = Math.min(-dueInNs, scheduler.nowNs() - stormEndsNs);
            long pausedNs = Math.min(overdueNs, scheduler.nowNs() - lastGroupNs);
            long spreadLeftNs = queue.hasRetryDue(task) ? 0 : Pacer.spreadNs(task) - overdueNs + pausedNs;
            int groups = 1 + queue.firstTries(task) / GROUP_CELLS;
            long meanPauseNs = Math.max(spreadLeftNs / (groups + 1), pacer.pauseNs(task, queue.countDue(task, room())));
            return pausedNs >= 2 * luck * meanPauseNs;
        }

        void groupBegan() {
            lastGroupNs = scheduler.nowNs();
            luck = random.nextDouble();
        }
    }
}

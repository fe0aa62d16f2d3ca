package dev.tidepool.repair.schedule;

import dev.tidepool.env.Scheduler;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Starts the tasks that are due in waves, most pressing first. A wave is large, so that its cells share messages, and
 * quick, so that few requests meet a cell in mid-swap. The pacer sets the pauses between waves. With nothing waiting
 * there is no timer.
 */
public final class RepairScheduler {
    private static final long TICK_NS = 20 * Scheduler.MS;
    private static final int WAVE_CELLS = 64;

    /** Many entries turn out to need nothing. */
    private static final int WAVE_LOOKS = 4 * WAVE_CELLS;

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
    private boolean inWave;

    /** Does tasks. */
    public interface Handler {
        /** Whether an operator has stopped repair. Its end is told to {@link #resume}. */
        boolean stopped();

        /** Returns false if the last wave is still on its way. Otherwise holds messages until {@link #endWave}. */
        boolean beginWave();

        /** Returns false if there is nothing to do. Otherwise runs {@code done} once, later. */
        boolean start(RepairTask task, long cell, Runnable done);

        void endWave();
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
            if (!inWave && !(task.urgent() && weakerCellsWait) && pace.allowsWave() && handler.beginWave()) {
                inWave = true;
                pace.waveBegan();
                continueWave(pace, pace.room(), WAVE_LOOKS);
            }
            weakerCellsWait |= queue.firstTries(task) > 0;
            if (queue.dueInNs(task) != Long.MAX_VALUE) {
                wakeIn(queue.dueInNs(task));
            }
        }
    }

    private void continueWave(Pace pace, int cells, int looks) {
        int left = cells;
        for (int look = 0; look < TURN_LOOKS && left > 0 && queue.dueInNs(pace.task) <= 0; look++) {
            left -= start(pace, queue.take(pace.task)) ? 1 : 0;
        }
        if (left > 0 && looks > TURN_LOOKS && queue.dueInNs(pace.task) <= 0) {
            int cellsLeft = left;
            scheduler.after(0, () -> continueWave(pace, cellsLeft, looks - TURN_LOOKS));
        } else {
            inWave = false;
            handler.endWave();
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

    /** When one task's next wave may go. Tasks do not wait for each other's pauses, so none starves. */
    private final class Pace {
        final RepairTask task;
        int open;
        private long lastWaveNs = scheduler.nowNs();

        /** From 0 to 1, so that drivers do not fall into step. */
        private double luck = random.nextDouble();

        Pace(RepairTask task) {
            this.task = task;
        }

        int room() {
            return Math.min(WAVE_CELLS, (task.changesSeats() ? MAX_OPEN_SWAPS : MAX_OPEN_OTHERS) - open);
        }

        boolean allowsWave() {
            long dueInNs = queue.dueInNs(task);
            if (dueInNs > 0 || room() == 0) {
                return false;
            }
            long overdueNs = -dueInNs;
            long pausedNs = Math.min(overdueNs, scheduler.nowNs() - lastWaveNs);
            long spreadLeftNs = queue.hasRetryDue(task) ? 0 : Pacer.spreadNs(task) - overdueNs + pausedNs;
            int waves = 1 + queue.firstTries(task) / WAVE_CELLS;
            long meanPauseNs = Math.max(spreadLeftNs / (waves + 1), pacer.pauseNs(task, queue.countDue(task, room())));
            return pausedNs >= 2 * luck * meanPauseNs;
        }

        void waveBegan() {
            lastWaveNs = scheduler.nowNs();
            luck = random.nextDouble();
        }
    }
}

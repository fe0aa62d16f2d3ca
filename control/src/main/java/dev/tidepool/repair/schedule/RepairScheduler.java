package dev.tidepool.repair.schedule;

import dev.tidepool.env.Scheduler;
import dev.tidepool.health.WorkWindow;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Starts the tasks that are due, in groups. The {@link Pacer} says when a task wants its next group, and the
 * {@link WorkWindow} says when it gets it and how large it is. A group's cells share their messages. With nothing waiting
 * there is no timer.
 */
public final class RepairScheduler {
    private static final long TICK_NS = 20 * Scheduler.MS;

    /** Among few nodes, a larger group would make clients wait. */
    static final int GROUP_CELLS = 64;

    /** With fewer, the ration would come in a few bursts. */
    private static final int LEAST_GROUPS_IN_STORM = 4;

    /** So many nodes get a few datagrams each for a full group, which any link carries at the pace of renewal. */
    private static final int NODES_PER_GROUP = 32;

    /** A fraction of a millisecond, after which the loop serves clients again. */
    private static final int LOOKS_PER_TURN = 16;

    /** Many entries turn out to need nothing. */
    private static final int TURNS_PER_GROUP = 32;

    private final Scheduler scheduler;
    private final RandomGenerator random;
    private final RepairQueue queue;
    private final Pacer pacer;
    private final WorkWindow window;
    private final Handler handler;
    private final Map<Long, RepairTask> openCells = new HashMap<>();
    private final List<Starter> starters;
    private Scheduler.@Nullable Timer timer;
    private long wakeNs;

    /** Does tasks. */
    public interface Handler {
        /** Whether an operator has stopped repair. Its end is told to {@link #resume}. */
        boolean stopped();

        /** False while a group of this task would have to wait for earlier ones. */
        boolean isReady(RepairTask task);

        /** How many times larger a group of swaps may be, since its steps are dealt out among many nodes. */
        int groupScale();
        /** How many nodes may be given seats. */
        int nodes();

        /** Holds messages until {@link #endGroup}. */
        void beginGroup();

        /** Returns false if there is nothing to do. Otherwise runs {@code done} once, later. */
        boolean start(RepairTask task, long cell, Runnable done);

        void endGroup();
    }

    public RepairScheduler(
            Scheduler scheduler,
            RandomGenerator random,
            RepairQueue queue,
            Pacer pacer,
            WorkWindow window,
            Handler handler) {
        this.scheduler = scheduler;
        this.random = random;
        this.queue = queue;
        this.pacer = pacer;
        this.window = window;
        this.handler = handler;
        starters = RepairTask.ALL.stream().map(Starter::new).toList();
        queue.onFirst(this::wakeIn);
        pacer.hurry(queue::isHurried);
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
        for (Starter starter : starters) {
            starter.poll(weakerCellsWait && (starter.task.urgent() || starter.task.rank == WorkWindow.Rank.CHORE));
            weakerCellsWait |= starter.task.urgent() && queue.firstTries(starter.task) > 0;
        }
    }

    /** Starts the groups of one task, one at a time. */
    private final class Starter {
        private final RepairTask task;
        private boolean starting;
        private int lastGroupCells;
        private long polledNs;
        private long pausedNs;
        private boolean earning;

        /** The cells that the pace has allowed, less those that were started. */
        private double credit;

        /** The most first tries that have waited since none did. */
        private int backlog;

        /** The part of a group that is paid before it starts, so that drivers do not fall into step. */
        private double luck = random.nextDouble();

        Starter(RepairTask task) {
            this.task = task;
        }

        void poll(boolean held) {
            long dueInNs = queue.dueInNs(task);
            long waitNs = dueInNs > 0 ? dueInNs : pacer.waitForWavesNs(task);
            long earnedNs = earning ? scheduler.nowNs() - polledNs : TICK_NS;
            polledNs = scheduler.nowNs();
            earning = waitNs == 0;
            backlog = queue.firstTries(task) == 0 ? 0 : Math.max(backlog, queue.firstTries(task));
            if (waitNs == Long.MAX_VALUE) {
                credit = 0;
                return;
            }
            wakeIn(waitNs);
            if (!earning) {
                return;
            }
            earn(earnedNs);
            if (!starting && !held && handler.isReady(task) && affordsGroup()) {
                starting = true;
                window.add(task.rank, queue.countDue(task, groupCells()), this::beginGroup);
            }
        }

        private void earn(long passedNs) {
            pausedNs += passedNs;
            credit = backlog == 0 ? 0 : Math.min(credit + cellsIn(passedNs), backlog + cellsIn(pacer.lagNs(task)));
        }

        private double cellsIn(long timeNs) {
            return (double) backlog * timeNs / pacer.spreadNs(task);
        }

        private boolean affordsGroup() {
            int cells = queue.countDue(task, groupCells());
            // A retry takes a group along at once. In a storm each attach makes one, so that would end the ration.
            boolean isSpread = backlog > 0 && task.changesSeats() && (pacer.givesWay(task) || !queue.hasRetryDue(task));
            return (!isSpread || credit >= luck * Math.min(cells, backlog) + cellsIn(pacer.lagNs(task)))
                    && pausedNs >= 2 * luck * pauseNs(cells);
        }

        /** A group costs about as many messages whatever its size, so crowded cores mend more cells in larger ones. */
        private int groupCells() {
            int scale = task.comesInBulk() ? handler.groupScale() : 1;
            if (pacer.givesWay(task)) {
                scale = Math.min(scale, backlog / (LEAST_GROUPS_IN_STORM * GROUP_CELLS));
            }
            return GROUP_CELLS * Math.max(isPressed() ? 2 : 1, scale) / thinning();
        }

        private long pauseNs(int cells) {
            long ifPressedNs = pacer.spreadNs(task) * Math.max(1, cells / (2 * GROUP_CELLS));
            double shares = task.urgent() ? pacer.sharesIn(backlog, handler.nodes()) : 1;
            long pauseNs = (long) (pacer.pauseNs(task, cells * thinning()) / shares);
            return Math.min(pauseNs, isPressed() ? ifPressedNs : Long.MAX_VALUE);
        }

        /** Among many nodes a group's cells share few datagrams, and a whole zone renews at once. So it goes slower. */
        private int thinning() {
            return task == RepairTask.RESTORE_SHORTCUTS
                    ? Math.max(1, Math.min(handler.nodes() / NODES_PER_GROUP, GROUP_CELLS / 2))
                    : 1;
        }

        private boolean isPressed() {
            return task.urgent() && window.isPressed();
        }

        private void beginGroup(WorkWindow.Places places) {
            lastGroupCells = 0;
            pausedNs = 0;
            luck = random.nextDouble();
            handler.beginGroup();
            continueGroup(places, TURNS_PER_GROUP);
        }

        private void continueGroup(WorkWindow.Places places, int turns) {
            int looks = task.urgent() ? pacer.perTurn(LOOKS_PER_TURN) : LOOKS_PER_TURN;
            for (int look = 0; look < looks && mayGoOn(places); look++) {
                start(queue.take(task), places);
            }
            if (turns > 1 && mayGoOn(places)) {
                scheduler.after(0, () -> continueGroup(places, turns - 1));
                return;
            }
            starting = false;
            credit -= lastGroupCells;
            wakeIn(0);
            places.giveBack(places.count() - lastGroupCells);
            handler.endGroup();
        }

        private boolean mayGoOn(WorkWindow.Places places) {
            return lastGroupCells < places.count() && queue.dueInNs(task) <= 0 && !handler.stopped();
        }

        private void start(long cell, WorkWindow.Places places) {
            Runnable done = () -> {
                openCells.remove(cell, task);
                places.endOne();
            };
            RepairTask open = openCells.get(cell);
            // A scrub can wait for seconds on a far member's rest, and decides nothing.
            if (open != null && !(open == RepairTask.SCRUB && task.atRisk())) {
                queue.retry(task, cell);
            } else if (handler.start(task, cell, done)) {
                openCells.put(cell, task);
                lastGroupCells++;
            }
        }
    }
}

package dev.tidepool.repair.schedule;

import dev.tidepool.env.Scheduler;
import dev.tidepool.repair.RepairSettings;
import java.util.EnumMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;

/** The cells that wait for each task. An entry is only a reminder: the cell is looked at afresh when its time comes. */
public final class RepairQueue {
    /** About 3 MB for a full line. Cells past it are left for another pass over the table to find. */
    private static final int MAX_PER_TASK = 32_768;

    /** The next pass is asked for while there is work left, as it must get past the cells that are done. */
    private static final int REFILL_AT = MAX_PER_TASK / 4;

    private final Scheduler scheduler;
    private final RepairSettings settings;

    /** An idle node has none. */
    private final Map<RepairTask, Line> lines = new EnumMap<>(RepairTask.class);

    private LongConsumer onFirst = dueInNs -> {};
    private Consumer<RepairTask> onRoomAgain = task -> {};

    /** When each cell is due. All in one map have the same delay, so that is also their order. */
    private static final class Line {
        final Map<Long, Long> firstTries = new LinkedHashMap<>();
        final Map<Long, Long> retries = new LinkedHashMap<>();
        boolean overflowed;

        boolean tookRetry;
        boolean hurried;
        int mostCells;

        int size() {
            return firstTries.size() + retries.size();
        }
    }

    public RepairQueue(Scheduler scheduler, RepairSettings settings) {
        this.scheduler = scheduler;
        this.settings = settings;
    }

    /** The listener hears how soon a cell is due, unless one of its kind is due sooner. */
    void onFirst(LongConsumer listener) {
        onFirst = listener;
    }

    /** The listener hears of a task whose line runs low after it had to turn cells away. */
    public void onRoomAgain(Consumer<RepairTask> listener) {
        onRoomAgain = listener;
    }

    /** The cell is due after the task's own delay. One that is waiting already keeps its place. */
    public void add(RepairTask task, long cell) {
        add(task, cell, task.atRisk());
    }

    /** One hurried cell makes its whole line {@link #isHurried}, until that is empty. */
    public void add(RepairTask task, long cell, boolean hurried) {
        Line line = lines.computeIfAbsent(task, unused -> new Line());
        line.hurried |= hurried;
        enter(line, line.firstTries, cell, task.delayNs(settings));
    }

    /** The cell is due in a moment, and then takes turns with the task's first tries. */
    public void retry(RepairTask task, long cell) {
        Line line = lines.computeIfAbsent(task, unused -> new Line());
        enter(line, line.retries, cell, task.retryNs());
    }

    /** As a retry with no delay of its own, for a cell whose last try here has not failed. */
    public void resume(RepairTask task, long cell) {
        Line line = lines.computeIfAbsent(task, unused -> new Line());
        enter(line, line.retries, cell, 0);
    }

    private void enter(Line line, Map<Long, Long> cells, long cell, long delayNs) {
        if (line.size() == MAX_PER_TASK) {
            line.overflowed = true;
        } else if (cells.putIfAbsent(cell, scheduler.nowNs() + delayNs) == null && cells.size() == 1) {
            onFirst.accept(delayNs);
        }
        line.mostCells = Math.max(line.mostCells, line.size());
    }

    public void remove(RepairTask task, long cell) {
        Line line = lines.get(task);
        if (line == null) {
            return;
        }
        line.firstTries.remove(cell);
        line.retries.remove(cell);
        if (line.size() == 0) {
            lines.remove(task);
        }
        if (line.overflowed && line.size() <= REFILL_AT) {
            line.overflowed = false;
            onRoomAgain.accept(task);
        }
    }

    public long count(Predicate<RepairTask> which) {
        long count = 0;
        for (Map.Entry<RepairTask, Line> line : lines.entrySet()) {
            count += which.test(line.getKey()) ? line.getValue().size() : 0;
        }
        return count;
    }

    public boolean hasFirstTries(Predicate<RepairTask> which) {
        return lines.keySet().stream().anyMatch(task -> which.test(task) && firstTries(task) > 0);
    }

    /** Whether the task must not even give way to a storm of failovers. */
    public boolean isHurried(RepairTask task) {
        Line line = lines.get(task);
        return task.atRisk() && (line == null || line.hurried || line.firstTries.isEmpty());
    }

    /** The most cells that have waited since none did. */
    int backlog(RepairTask task) {
        return Objects.requireNonNull(lines.get(task)).mostCells;
    }

    /** The cells that have yet to be tried once. */
    int firstTries(RepairTask task) {
        Line line = lines.get(task);
        return line == null ? 0 : line.firstTries.size();
    }

    /** How long until a cell is due: negative if one has been for a while, and {@link Long#MAX_VALUE} if none waits. */
    long dueInNs(RepairTask task) {
        Line line = lines.get(task);
        return line == null ? Long.MAX_VALUE : Math.min(dueInNs(line.firstTries), dueInNs(line.retries));
    }

    /** How many cells are due, up to a limit. */
    int countDue(RepairTask task, int most) {
        Line line = Objects.requireNonNull(lines.get(task));
        int count = countDue(line.firstTries, most);
        return count + countDue(line.retries, most - count);
    }

    private int countDue(Map<Long, Long> cells, int most) {
        long nowNs = scheduler.nowNs();
        int count = 0;
        for (Iterator<Long> due = cells.values().iterator();
                count < most && due.hasNext() && due.next() - nowNs <= 0; ) {
            count++;
        }
        return count;
    }

    /** A cell must be due. */
    long take(RepairTask task) {
        Line line = Objects.requireNonNull(lines.get(task));
        line.tookRetry = dueInNs(line.retries) <= 0 && !(line.tookRetry && dueInNs(line.firstTries) <= 0);
        long cell = (line.tookRetry ? line.retries : line.firstTries)
                .keySet()
                .iterator()
                .next();
        remove(task, cell);
        return cell;
    }

    private long dueInNs(Map<Long, Long> cells) {
        return cells.isEmpty() ? Long.MAX_VALUE : cells.values().iterator().next() - scheduler.nowNs();
    }
}

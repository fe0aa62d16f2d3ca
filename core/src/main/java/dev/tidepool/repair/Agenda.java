package dev.tidepool.repair;

import dev.tidepool.env.Scheduler;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** The cells that wait for each chore. An entry is only a reminder: the cell is looked at afresh when its time comes. */
final class Agenda {
    /** About 3 MB for a full queue. Cells past it are left for another pass over the table to find. */
    private static final int MAX_PER_CHORE = 32_768;

    /** The next pass is asked for while there is work left, as it must get past the cells that are done. */
    private static final int REFILL_AT = MAX_PER_CHORE / 4;

    private final Scheduler scheduler;
    private final RepairSettings settings;

    /** When each cell is due. A chore has one delay, so that is also their order. An idle node has no queue. */
    private final Map<Chore, LinkedHashMap<Long, Long>> queues = new EnumMap<>(Chore.class);

    private final Set<Chore> overflowed = EnumSet.noneOf(Chore.class);
    private Consumer<Chore> onFirst = chore -> {};
    private Consumer<Chore> onRoomAgain = chore -> {};

    Agenda(Scheduler scheduler, RepairSettings settings) {
        this.scheduler = scheduler;
        this.settings = settings;
    }

    /** The listener hears of a chore that had no cell waiting, and now has. */
    void onFirst(Consumer<Chore> listener) {
        onFirst = listener;
    }

    /** The listener hears of a chore whose queue runs low after it had to turn cells away. */
    void onRoomAgain(Consumer<Chore> listener) {
        onRoomAgain = listener;
    }

    /** A cell that is waiting already keeps its place. */
    void add(Chore chore, long cell) {
        LinkedHashMap<Long, Long> queue = queues.computeIfAbsent(chore, unused -> new LinkedHashMap<>());
        if (queue.size() == MAX_PER_CHORE) {
            overflowed.add(chore);
        } else if (queue.putIfAbsent(cell, scheduler.nowNs() + chore.delayNs(settings)) == null && queue.size() == 1) {
            onFirst.accept(chore);
        }
    }

    void remove(Chore chore, long cell) {
        LinkedHashMap<Long, Long> queue = queues.get(chore);
        if (queue == null || queue.remove(cell) == null) {
            return;
        }
        if (queue.isEmpty()) {
            queues.remove(chore);
        }
        if (queue.size() <= REFILL_AT && overflowed.remove(chore)) {
            onRoomAgain.accept(chore);
        }
    }

    /** How long until the chore's first cell is due: 0 if it is, and {@link Long#MAX_VALUE} if there is none. */
    long dueInNs(Chore chore) {
        LinkedHashMap<Long, Long> queue = queues.get(chore);
        return queue == null
                ? Long.MAX_VALUE
                : Math.max(0, queue.values().iterator().next() - scheduler.nowNs());
    }

    long take(Chore chore) {
        long cell =
                Objects.requireNonNull(queues.get(chore)).keySet().iterator().next();
        remove(chore, cell);
        return cell;
    }

    long count(Predicate<Chore> which) {
        long count = 0;
        for (Map.Entry<Chore, LinkedHashMap<Long, Long>> queue : queues.entrySet()) {
            count += which.test(queue.getKey()) ? queue.getValue().size() : 0;
        }
        return count;
    }
}

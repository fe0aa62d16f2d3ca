package dev.tidepool.transport;

import dev.tidepool.env.Scheduler;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Timers by deadline, then by age. Each knows its place, so a cancelled one leaves at once. Loop thread only. */
final class TimerHeap {
    private static final int GONE = -1;

    private Entry[] heap = new Entry[64];

    /** Beside the entries, since most of those are long out of the cache. */
    private long[] deadlinesNs = new long[heap.length];

    private int size;
    private long added;

    Scheduler.Timer add(long deadlineNs, Runnable task) {
        if (size == heap.length) {
            heap = Arrays.copyOf(heap, 2 * size);
            deadlinesNs = Arrays.copyOf(deadlinesNs, 2 * size);
        }
        var entry = new Entry(added++, task);
        raise(entry, deadlineNs, size++);
        return entry;
    }

    /** How many timers were ever added. */
    long added() {
        return added;
    }

    int size() {
        return size;
    }

    long nextDeadlineNs() {
        return size == 0 ? Long.MAX_VALUE : deadlinesNs[0];
    }

    /** Takes out the first timer, if it is due and was among the first {@code addedBefore}. */
    @Nullable
    Runnable takeDue(long nowNs, long addedBefore) {
        if (nextDeadlineNs() > nowNs || heap[0].serial >= addedBefore) {
            return null;
        }
        Entry first = heap[0];
        Runnable task = first.task;
        first.cancel();
        return task;
    }

    private void remove(int index) {
        Entry last = heap[--size];
        Arrays.fill(heap, size, size + 1, null);
        if (index < size) {
            raise(last, deadlinesNs[size], sink(last, deadlinesNs[size], index));
        }
    }

    /** Moves a hole down to where the entry is before both children. */
    private int sink(Entry entry, long deadlineNs, int from) {
        int hole = from;
        for (int child = 2 * hole + 1; child < size; child = 2 * hole + 1) {
            if (child + 1 < size && isBefore(heap[child + 1], deadlinesNs[child + 1], child)) {
                child++;
            }
            if (isBefore(entry, deadlineNs, child)) {
                break;
            }
            place(heap[child], deadlinesNs[child], hole);
            hole = child;
        }
        return hole;
    }

    private void raise(Entry entry, long deadlineNs, int from) {
        int hole = from;
        for (; hole > 0 && isBefore(entry, deadlineNs, (hole - 1) / 2); hole = (hole - 1) / 2) {
            place(heap[(hole - 1) / 2], deadlinesNs[(hole - 1) / 2], hole);
        }
        place(entry, deadlineNs, hole);
    }

    private boolean isBefore(Entry entry, long deadlineNs, int other) {
        return deadlineNs != deadlinesNs[other] ? deadlineNs < deadlinesNs[other] : entry.serial < heap[other].serial;
    }

    private void place(Entry entry, long deadlineNs, int index) {
        deadlinesNs[index] = deadlineNs;
        heap[index] = entry;
        entry.index = index;
    }

    private final class Entry implements Scheduler.Timer {
        private final long serial;
        private @Nullable Runnable task;
        private int index;

        Entry(long serial, Runnable task) {
            this.serial = serial;
            this.task = task;
        }

        @Override
        public void cancel() {
            if (index != GONE) {
                remove(index);
                index = GONE;
                task = null;
            }
        }
    }
}

package dev.tidepool.testing;

import dev.tidepool.env.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Virtual time. It moves only while one of the {@code run} methods is called, and tasks take none of it. */
public final class SimScheduler implements Scheduler {
    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private final Party world = new Party();
    private long nowNs;
    private long scheduled;

    /** A new view of this clock for one run of one process. */
    public Party party() {
        return new Party();
    }

    @Override
    public long nowNs() {
        return nowNs;
    }

    @Override
    public Timer after(long delayNs, Runnable task) {
        return world.after(delayNs, task);
    }

    @Override
    public void soon(Runnable task) {
        world.soon(task);
    }

    /** Runs the next task, and returns false if there is none. */
    public boolean step() {
        return stepBy(Long.MAX_VALUE);
    }

    public void runFor(long durationNs) {
        runUntil(() -> false, durationNs);
    }

    /** Returns whether the condition, which is checked between tasks, came true within the limit. */
    public boolean runUntil(BooleanSupplier condition, long limitNs) {
        long endNs = nowNs + limitNs;
        while (!condition.getAsBoolean()) {
            if (!stepBy(endNs)) {
                nowNs = endNs;
                return false;
            }
        }
        return true;
    }

    /** Whether no task waits to run, apart from those held by paused parties. */
    public boolean idle() {
        return next() == null;
    }

    private @Nullable Event next() {
        while (!events.isEmpty() && events.peek().dropped()) {
            events.poll();
        }
        return events.peek();
    }

    private boolean stepBy(long endNs) {
        Event event = next();
        if (event == null || event.dueNs > endNs) {
            return false;
        }
        events.poll();
        nowNs = Math.max(nowNs, event.dueNs);
        if (event.party.paused) {
            event.party.held.add(event);
        } else {
            Objects.requireNonNull(event.task).run();
        }
        return true;
    }

    /** The event loop of one process. Deliver its messages through {@link #after}, and they obey its state too. */
    public final class Party implements Scheduler {
        private final List<Event> held = new ArrayList<>();
        private boolean paused;
        private boolean killed;

        private Party() {}

        @Override
        public long nowNs() {
            return nowNs;
        }

        @Override
        public Timer after(long delayNs, Runnable task) {
            return add(nowNs + Math.max(0, delayNs), false, task);
        }

        @Override
        public void soon(Runnable task) {
            add(nowNs, true, task);
        }

        /** None of its tasks runs again. A restart takes a new party. */
        public void kill() {
            killed = true;
            held.clear();
        }

        /** Its tasks are held until {@link #resume}, while time goes on. */
        public void pause() {
            paused = true;
        }

        public void resume() {
            paused = false;
            events.addAll(held);
            held.clear();
        }

        public boolean killed() {
            return killed;
        }

        public boolean paused() {
            return paused;
        }

        private Event add(long dueNs, boolean endsTurn, Runnable task) {
            var event = new Event(this, dueNs, endsTurn, scheduled++, task);
            events.add(event);
            return event;
        }
    }

    /** Ordered by time, then with the tasks of {@code soon} last, then as scheduled. */
    private static final class Event implements Timer, Comparable<Event> {
        final Party party;
        final long dueNs;
        final boolean endsTurn;
        final long order;

        @Nullable
        Runnable task;

        Event(Party party, long dueNs, boolean endsTurn, long order, Runnable task) {
            this.party = party;
            this.dueNs = dueNs;
            this.endsTurn = endsTurn;
            this.order = order;
            this.task = task;
        }

        boolean dropped() {
            return task == null || party.killed;
        }

        @Override
        public void cancel() {
            task = null;
        }

        @Override
        public int compareTo(Event other) {
            if (dueNs != other.dueNs) {
                return Long.compare(dueNs, other.dueNs);
            }
            return endsTurn != other.endsTurn
                    ? Boolean.compare(endsTurn, other.endsTurn)
                    : Long.compare(order, other.order);
        }
    }
}

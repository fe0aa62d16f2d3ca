package dev.tidepool.repair;

import dev.tidepool.env.Scheduler;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Starts the chores that are due, most pressing first, as the budget allows. With none waiting it has no timer. */
final class Worker {
    private static final long TICK_NS = 4 * Scheduler.MS;

    /** Looks that start nothing, for each chore. The budget bounds the others. */
    private static final int MAX_LOOKS_PER_TICK = 64;

    /** Cells that wait for an unresponsive node come round again and again. */
    private static final int MAX_SECOND_LOOKS_PER_TICK = 4;

    private static final long STORM_TICK_NS = 50 * Scheduler.MS;

    private final Scheduler scheduler;
    private final Agenda agenda;
    private final Budget budget;
    private final BooleanSupplier stopped;
    private final Handler handler;
    private final Pauses pauses;
    private final Set<Long> open = new HashSet<>();

    /** For open cells, a chore that came due. After its whole delay again, it could meet the next scrub each time. */
    private final Map<Long, Chore> nextInLine = new HashMap<>();

    private Scheduler.@Nullable Timer timer;
    private long wakeNs;

    /** Does chores. */
    interface Handler {
        /** Returns false if there is nothing to do. Otherwise runs {@code done} once, later. */
        boolean start(Chore chore, long cell, Consumer<Pauses.Sign> done);
    }

    Worker(
            Scheduler scheduler,
            RandomGenerator random,
            Agenda agenda,
            Budget budget,
            BooleanSupplier stopped,
            Handler handler) {
        this.scheduler = scheduler;
        this.agenda = agenda;
        this.budget = budget;
        this.stopped = stopped;
        this.handler = handler;
        pauses = new Pauses(scheduler, random);
        agenda.onFirst(chore -> wakeIn(agenda.dueInNs(chore)));
    }

    /** To be called when repair may no longer be stopped. */
    void resume() {
        wakeIn(0);
    }

    /** Swaps fail at a dead node until its death is known. Their next tries are then others, and must not wait. */
    void nodesChanged(Fitness before, Fitness after) {
        if (after.callsForSwapsSince(before)) {
            pauses.forgetFailures();
            if (timer != null) {
                wakeIn(0);
            }
        }
    }

    int open() {
        return open.size();
    }

    private void wakeIn(long delayNs) {
        long waitNs = Math.max(delayNs, Math.max(TICK_NS, budget.restNs()));
        if (timer != null && wakeNs - scheduler.nowNs() <= waitNs) {
            return;
        }
        if (timer != null) {
            timer.cancel();
        }
        wakeNs = scheduler.nowNs() + waitNs;
        timer = scheduler.after(waitNs, this::tick);
    }

    private void tick() {
        timer = null;
        budget.window().timerWasLate(scheduler.nowNs() - wakeNs);
        if (stopped.getAsBoolean()) {
            return;
        }
        for (Chore chore : Chore.ALL) {
            boolean again = chore.lane() == Chore.Lane.RETRYING || chore.lane() == Chore.Lane.DOUBTING;
            int most = again ? MAX_SECOND_LOOKS_PER_TICK : MAX_LOOKS_PER_TICK;
            for (int looks = 0; looks < most && agenda.dueInNs(chore) == 0 && allows(chore); ) {
                looks += start(chore, agenda.take(chore)) ? 0 : 1;
            }
            if (agenda.dueInNs(chore) != Long.MAX_VALUE) {
                boolean held = !budget.inSeason(chore);
                wakeIn(Math.max(held ? STORM_TICK_NS : pauses.waitNs(chore), agenda.dueInNs(chore)));
            }
        }
    }

    private boolean allows(Chore chore) {
        return budget.allows(chore) && pauses.waitNs(chore) == 0;
    }

    private void startIfAllowed(Chore chore, long cell) {
        if (!stopped.getAsBoolean() && allows(chore)) {
            start(chore, cell);
        } else {
            agenda.add(chore, cell);
        }
    }

    private boolean start(Chore chore, long cell) {
        if (open.contains(cell)) {
            if (chore.urgent() || chore == Chore.SCRUB || nextInLine.putIfAbsent(cell, chore) != null) {
                agenda.add(chore.again(), cell);
            }
            return false;
        }
        long beganNs = scheduler.nowNs();
        Consumer<Pauses.Sign> done = sign -> {
            pauses.end(chore, sign, beganNs);
            open.remove(cell);
            budget.end(chore);
            Chore next = nextInLine.remove(cell);
            if (next != null) {
                scheduler.soon(() -> startIfAllowed(next, cell));
            }
        };
        boolean started = handler.start(chore, cell, done);
        if (started) {
            open.add(cell);
            budget.begin(chore);
            pauses.begin(chore, budget.crowd());
        }
        return started;
    }
}

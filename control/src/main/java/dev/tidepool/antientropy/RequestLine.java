package dev.tidepool.antientropy;

import dev.tidepool.env.Scheduler;
import dev.tidepool.env.Timeouts;
import dev.tidepool.health.WorkWindow;
import java.util.ArrayDeque;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Keeps a few of a rejoining node's requests under way, and lets each answer start the next. So the requests of a
 * whole zone go as fast as its links carry them, with a short queue. See journal/rejoining.md.
 */
final class RequestLine {
    /** Three nodes then queue 24 datagrams. With twice as many, a link that carried 700 a second could still fill up. */
    private static final int MOST_AT_ONCE = 8;

    static final long LEAST_OVERDUE_NS = 200 * Scheduler.MS;

    /** An answer is overdue after so many times the usual wait. */
    private static final int MARGIN = 3;

    private final Scheduler scheduler;
    private final WorkWindow window;
    private final ArrayDeque<Consumer<Runnable>> waiting = new ArrayDeque<>();
    private long overdueNs = LEAST_OVERDUE_NS;

    /** In the window, whether given or asked for. */
    private int places;

    RequestLine(Scheduler scheduler, WorkWindow window) {
        this.scheduler = scheduler;
        this.window = window;
    }

    /** The request runs what it is given once it has ended. Those that are likely to be answered go first. */
    void add(BooleanSupplier likely, Consumer<Runnable> request) {
        Consumer<Runnable> inTurn =
                ended -> request.accept(likely.getAsBoolean() ? ended : atTheLatestWhenOverdue(ended));
        if (likely.getAsBoolean()) {
            waiting.addFirst(inTurn);
        } else {
            waiting.addLast(inTurn);
        }
        // It needs no further place if a request is ending just now.
        scheduler.soon(() -> {
            if (places < MOST_AT_ONCE && !waiting.isEmpty()) {
                places++;
                window.add(WorkWindow.Rank.REJOIN, this::use);
            }
        });
    }

    /** So that silent partners are mostly waited for together. */
    private Runnable atTheLatestWhenOverdue(Runnable task) {
        boolean[] ran = {false};
        Runnable once = () -> {
            if (!ran[0]) {
                ran[0] = true;
                task.run();
            }
        };
        scheduler.after(overdueNs, once);
        return once;
    }

    /** It follows about the median, which lost packets and a few slow partners do not move. */
    void answered(long tookNs) {
        overdueNs += MARGIN * tookNs > overdueNs ? overdueNs / 4 : -overdueNs / 4;
        overdueNs = Math.max(LEAST_OVERDUE_NS, Math.min(overdueNs, Timeouts.SLOW_NS));
    }

    long overdueNs() {
        return overdueNs;
    }

    /** The usual wait, if even that is longer than a prompt answer may take. Otherwise 0. */
    long lateByNs() {
        return overdueNs / MARGIN > LEAST_OVERDUE_NS ? overdueNs / MARGIN : 0;
    }

    /** None while answers are prompt. */
    long extraPatienceNs() {
        return overdueNs - LEAST_OVERDUE_NS;
    }

    /** It keeps its place, as a refill does. A pause would not help a loop that makes answers late. */
    private void use(Runnable freePlace) {
        if (waiting.isEmpty()) {
            places--;
            freePlace.run();
        } else {
            waiting.remove().accept(() -> use(freePlace));
        }
    }
}

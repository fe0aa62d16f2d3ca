package dev.tidepool.antientropy;

import dev.tidepool.env.Scheduler;
import dev.tidepool.health.WorkWindow;
import dev.tidepool.rpc.AnswerTimes;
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

    final AnswerTimes times = new AnswerTimes();

    private final Scheduler scheduler;
    private final WorkWindow window;
    private final ArrayDeque<Consumer<Runnable>> waiting = new ArrayDeque<>();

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
        scheduler.after(times.overdueNs(), once);
        return once;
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

package dev.tidepool.inspect;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Has all who put one question at about the same time wait for one run of the work. */
final class SharedWork<Q, R> {

    private static final int MAX_WAITERS = 256;

    private final int mostQuestions;
    private final BiConsumer<Q, Consumer<R>> work;
    private final Map<Q, ArrayDeque<Consumer<R>>> waiting = new HashMap<>();

    SharedWork(int mostQuestions, BiConsumer<Q, Consumer<R>> work) {
        this.mostQuestions = mostQuestions;
        this.work = work;
    }

    /** Does nothing, and returns false, if too many other questions are under way. */
    boolean ask(Q question, Consumer<R> done) {
        if (waiting.containsKey(question)) {
            join(waiting.get(question), done);
        } else if (waiting.size() < mostQuestions) {
            var waiters = new ArrayDeque<>(List.of(done));
            waiting.put(question, waiters);
            work.accept(question, answer -> {
                waiting.remove(question);
                waiters.forEach(waiter -> waiter.accept(answer));
            });
        } else {
            return false;
        }
        return true;
    }

    boolean isBusy() {
        return !waiting.isEmpty();
    }

    /** Most waiters are repeats of one request, so the oldest makes room. */
    static <T> void join(ArrayDeque<T> waiters, T waiter) {
        if (waiters.size() == MAX_WAITERS) {
            waiters.remove();
        }
        waiters.add(waiter);
    }
}

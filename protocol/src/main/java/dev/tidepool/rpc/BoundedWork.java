package dev.tidepool.rpc;

import java.util.Iterator;
import java.util.List;
import java.util.function.BiConsumer;

/** Works on the items of a list, a bounded number at a time. */
public final class BoundedWork<T> {
    private final Iterator<T> items;
    private final BiConsumer<T, Runnable> work;
    private final Runnable done;
    private int lanes;

    private BoundedWork(List<T> items, int lanes, BiConsumer<T, Runnable> work, Runnable done) {
        this.items = items.iterator();
        this.lanes = lanes;
        this.work = work;
        this.done = done;
    }

    /** {@code work} runs its second argument once, later. */
    public static <T> void over(List<T> items, int width, BiConsumer<T, Runnable> work, Runnable done) {
        var window = new BoundedWork<>(items, width, work, done);
        for (int lane = 0; lane < width; lane++) {
            window.next();
        }
    }

    private void next() {
        if (items.hasNext()) {
            work.accept(items.next(), this::next);
        } else if (--lanes == 0) {
            done.run();
        }
    }
}

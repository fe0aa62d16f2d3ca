package dev.tidepool.client;

import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.driver.Outcome;
import dev.tidepool.watch.Watcher;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A watch on one volume. It lasts until it or its client is closed, or the volume is deleted. */
public final class VolumeWatch implements AutoCloseable {
    private final Listener listener;
    private final Executor callbacks;
    private Runnable unwatch = () -> {};
    private final AtomicInteger untold = new AtomicInteger();
    private volatile boolean ended;
    private volatile @Nullable VolumeRecord newest;
    private volatile boolean gone;
    private volatile Reply.@Nullable Reason trouble;
    private Reply.@Nullable Reason toldTrouble;
    private long toldEpoch;

    /** Its calls never overlap. While one runs, later news is merged. */
    public interface Listener {
        /**
         * First the current record, and then later ones. Epochs only rise, and may be skipped. The news can be late, so
         * it permits nothing.
         */
        void changed(VolumeRecord record);

        /** There is no such volume, and the watch has ended. */
        default void deleted() {}

        /** The volume's cell is out of reach, or refuses this client, so news may be missed. The watch goes on trying. */
        default void cannotHear(Reply.Reason why) {}

        default void hearsAgain() {}
    }

    VolumeWatch(Listener listener, Executor callbacks) {
        this.listener = listener;
        this.callbacks = callbacks;
    }

    /** {@code watcher} is called on the loop. */
    VolumeWatch start(String volume, Executor loop, Supplier<Watcher> watcher) {
        var onLoop = new Watcher.Listener() {
            @Override
            public void changed(VolumeRecord record) {
                newest = record;
                announce();
            }

            @Override
            public void deleted() {
                gone = true;
                announce();
            }

            @Override
            public void cannotHear(Outcome.Reason why) {
                trouble = Replies.of(why);
                announce();
            }

            @Override
            public void hearsAgain() {
                trouble = null;
                announce();
            }
        };
        unwatch = () -> loop.execute(() -> watcher.get().unwatch(volume, onLoop));
        loop.execute(() -> watcher.get().watch(volume, onLoop));
        return this;
    }

    /** A call of the listener that has begun may still finish. */
    @Override
    public void close() {
        ended = true;
        unwatch.run();
    }

    /** One task at a time calls the listener, so that a slow one holds one thread, and no thread waits for it. */
    private void announce() {
        if (untold.getAndIncrement() == 0) {
            callbacks.execute(this::tellAll);
        }
    }

    private void tellAll() {
        for (int news = untold.get(); news > 0; news = untold.addAndGet(-news)) {
            boolean last = gone;
            Callbacks.contain(this::tellTrouble);
            Callbacks.contain(this::tellRecord);
            if (last && !ended) {
                ended = true;
                Callbacks.contain(listener::deleted);
            }
        }
    }

    private void tellRecord() {
        VolumeRecord record = newest;
        if (!ended && record != null && record.epoch() > toldEpoch) {
            toldEpoch = record.epoch();
            listener.changed(record);
        }
    }

    private void tellTrouble() {
        Reply.Reason now = trouble;
        if (!ended && now != toldTrouble) {
            toldTrouble = now;
            if (now == null) {
                listener.hearsAgain();
            } else {
                listener.cannotHear(now);
            }
        }
    }
}

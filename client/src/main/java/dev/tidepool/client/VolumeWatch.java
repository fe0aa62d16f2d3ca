package dev.tidepool.client;

import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.driver.Outcome;
import dev.tidepool.watch.Watcher;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A watch on one volume. It lasts until it or its client is closed, or the volume is deleted. */
public final class VolumeWatch implements AutoCloseable {
    private final Listener listener;
    private final Executor callbacks;
    private Runnable unwatch = () -> {};
    private volatile boolean ended;
    private volatile Reply.@Nullable Reason trouble;
    private Reply.@Nullable Reason toldTrouble;
    private long toldEpoch;

    /** Its calls never overlap. */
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
                callbacks.execute(() -> tell(record));
            }

            @Override
            public void deleted() {
                callbacks.execute(() -> tell(null));
            }

            @Override
            public void cannotHear(Outcome.Reason why) {
                trouble = Replies.of(why);
                callbacks.execute(VolumeWatch.this::tellTrouble);
            }

            @Override
            public void hearsAgain() {
                trouble = null;
                callbacks.execute(VolumeWatch.this::tellTrouble);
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

    /** The callbacks' threads may overtake each other, so what comes late is dropped. */
    private synchronized void tell(@Nullable VolumeRecord record) {
        if (!ended && record == null) {
            ended = true;
            listener.deleted();
        } else if (!ended && record != null && record.epoch() > toldEpoch) {
            toldEpoch = record.epoch();
            listener.changed(record);
        }
    }

    private synchronized void tellTrouble() {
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

package dev.tidepool.client;

import dev.tidepool.cell.CellState;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.driver.Outcome;
import dev.tidepool.watch.Watcher;
import dev.tidepool.wire.Bytes;
import java.util.SortedMap;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A watch on one volume. It lasts until it or its client is closed, or the volume is deleted. */
public final class VolumeWatch implements AutoCloseable {
    private final Listener listener;
    private final Mailbox mailbox;
    private final @Nullable Bytes keyPrefix;
    private @Nullable SortedMap<Bytes, Bytes> toldKeys;
    private Runnable unwatch = () -> {};
    private Reply.@Nullable Reason toldTrouble;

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

    /** Hears of keys too. */
    public interface KeysListener extends Listener {
        /** All that have the prefix: first the current ones, and then later ones. States may be skipped, and the news can be late. */
        void keysChanged(SortedMap<Bytes, Bytes> keys);

        @Override
        default void changed(VolumeRecord record) {}
    }

    VolumeWatch(Listener listener, @Nullable Bytes keyPrefix, Executor callbacks) {
        this.keyPrefix = keyPrefix;
        this.listener = listener;
        mailbox = new Mailbox(callbacks);
    }

    /** {@code watcher} is called on the loop. */
    VolumeWatch start(String volume, long knownEpoch, Executor loop, Supplier<Watcher> watcher) {
        var onLoop = new Watcher.Listener() {
            @Override
            public long knownEpoch() {
                return knownEpoch;
            }

            @Override
            public void changed(VolumeRecord record) {
                mailbox.post("record", () -> listener.changed(record));
            }

            @Override
            public boolean wantsKeys() {
                return keyPrefix != null;
            }

            @Override
            public void read(CellState state) {
                if (keyPrefix != null) {
                    SortedMap<Bytes, Bytes> keys = state.keys().under(keyPrefix);
                    mailbox.post("keys", () -> tellKeys(keys));
                }
            }

            @Override
            public void deleted() {
                mailbox.post("end", listener::deleted);
            }

            @Override
            public void cannotHear(Outcome.Reason why) {
                mailbox.post("trouble", () -> tellTrouble(Replies.of(why)));
            }

            @Override
            public void hearsAgain() {
                mailbox.post("trouble", () -> tellTrouble(null));
            }
        };
        unwatch = () -> loop.execute(() -> watcher.get().unwatch(volume, onLoop));
        loop.execute(() -> watcher.get().watch(volume, onLoop));
        return this;
    }

    /** A call of the listener that has begun may still finish. */
    @Override
    public void close() {
        mailbox.close();
        unwatch.run();
    }

    private void tellKeys(SortedMap<Bytes, Bytes> now) {
        if (!now.equals(toldKeys)) {
            toldKeys = now;
            ((KeysListener) listener).keysChanged(now);
        }
    }

    private void tellTrouble(Reply.@Nullable Reason now) {
        if (now != toldTrouble) {
            toldTrouble = now;
            if (now == null) {
                listener.hearsAgain();
            } else {
                listener.cannotHear(now);
            }
        }
    }
}

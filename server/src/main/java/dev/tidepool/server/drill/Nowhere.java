package dev.tidepool.server.drill;

import dev.tidepool.env.Scheduler;
import dev.tidepool.store.Disk;
import dev.tidepool.store.LogStore;
import dev.tidepool.store.Mark;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A disk and a mark that keep nothing. */
final class Nowhere implements Disk, Mark {
    private final Scheduler scheduler;

    private Nowhere(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** The production store, for a node that only pretends. */
    static LogStore store(int node, Scheduler scheduler, RandomGenerator random) {
        var nowhere = new Nowhere(scheduler);
        var host = new LogStore.Host(nowhere, nowhere, scheduler, random, LogStore.DEFAULT_SEGMENT_BYTES / 8);
        return LogStore.open(host, 0, node);
    }

    @Override
    public List<String> list() {
        return List.of();
    }

    @Override
    public byte[] read(String name, int mostBytes) {
        return new byte[0];
    }

    @Override
    public @Nullable Level read() {
        return null;
    }

    @Override
    public void write(String name, int offset, byte[] bytes) {}

    @Override
    public void abandonWrites() {}

    @Override
    public void sync(long position, Done done) {
        scheduler.after(0, () -> done.done(null));
    }

    @Override
    public void syncNow() {}

    @Override
    public void prewrite(String name, int offset, int length, Done done) {
        sync(0, done);
    }

    @Override
    public void delete(String name) {}

    @Override
    public void setAside(List<String> names) {}

    @Override
    public void set(Level level) {}
}

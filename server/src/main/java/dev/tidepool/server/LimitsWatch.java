package dev.tidepool.server;

import dev.tidepool.limits.Shortage;
import dev.tidepool.member.Limits;
import dev.tidepool.store.LogStore;
import dev.tidepool.transport.Daemons;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/** Hands a node its host's gauges every second, and logs each change in what it is short of. */
final class LimitsWatch implements AutoCloseable {
    private final ScheduledExecutorService thread =
            Executors.newSingleThreadScheduledExecutor(Daemons.named("tidepool-gauges"));
    private final Limits limits;
    private final LogStore store;
    private final Logger log;
    private @Nullable Shortage told;

    /** Call it on the loop before the first request, so that a node that starts full takes in nothing. */
    LimitsWatch(Limits limits, LogStore store, Path dataDir, Executor onLoop, Logger log) {
        this.limits = limits;
        this.store = store;
        this.log = log;
        apply(HostGauges.read(dataDir));
        Runnable sample = () -> {
            HostGauges host = HostGauges.read(dataDir);
            onLoop.execute(() -> apply(host));
        };
        var unused = thread.scheduleWithFixedDelay(sample, 1, 1, TimeUnit.SECONDS);
    }

    private void apply(HostGauges host) {
        store.noteFreeBytes(host.freeBytes());
        limits.measured(host.withLog(store.logBytes() + store.spareBytes()));
        Shortage now = limits.shortage();
        if (Objects.equals(now, told)) {
            return;
        }
        told = now;
        if (now == null) {
            log.info("This node has room again");
            return;
        }
        String remedy = switch (now.resource()) {
            case MEMORY -> "restart it with a larger heap (-Xmx), or delete keys or volumes";
            case DISK -> "free some space, or delete keys or volumes";
            case DESCRIPTORS -> "restart it with a higher limit of open files";
        };
        log.warn(
                "This node is {}, at {}% of what it allows itself. Failovers go on. To make room, {}",
                now, limits.usedPercent(now.resource()), remedy);
    }

    @Override
    public void close() {
        thread.shutdownNow();
    }
}

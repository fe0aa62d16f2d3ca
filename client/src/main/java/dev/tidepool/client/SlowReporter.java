package dev.tidepool.client;

import dev.tidepool.env.Timeouts;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.transport.EventLoop;
import dev.tidepool.volumes.Remark;
import dev.tidepool.volumes.SlowPromotes;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Logs a client's slow promotes, and has one node keep them for {@code tidepool slowest}. */
final class SlowReporter {
    final SlowPromotes promotes;
    private final ClientLoop home;
    private final Rpc rpc;
    private CompletableFuture<Boolean> sent = CompletableFuture.completedFuture(true);

    SlowReporter(ClientLoop home, Rpc rpc) {
        this.home = home;
        this.rpc = rpc;
        promotes = new SlowPromotes(
                rpc, home.directory()::node, line -> ClientLog.log(System.Logger.Level.INFO, line), this::send);
    }

    private void send(List<Remark> remarks) {
        List<Integer> nodes = home.nodesToAsk();
        Collections.shuffle(nodes);
        var ended = new CompletableFuture<Boolean>();
        sent = ended;
        rpc.ask(
                nodes,
                Remark.SLOW_PROMOTES,
                Priority.BACKGROUND,
                new Remark.Some(remarks),
                Timeouts.PATIENT_NS,
                receipt -> ended.complete(true));
    }

    /** Waits a moment for the last report, or a program that ends after its promote would never make one. */
    void close() {
        EventLoop loop = home.eventLoop();
        if (loop.isCurrent() || loop.isClosed()) {
            return;
        }
        var last = new CompletableFuture<CompletableFuture<Boolean>>();
        home.run(() -> {
            promotes.flush();
            last.complete(sent);
        });
        last.thenCompose(report -> report)
                .completeOnTimeout(false, Timeouts.SHORT_NS, TimeUnit.NANOSECONDS)
                .join();
    }
}

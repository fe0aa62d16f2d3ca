package dev.tidepool.server.gateway.api;

import dev.tidepool.creation.Requester;
import dev.tidepool.env.Scheduler;
import dev.tidepool.server.gateway.http.Exchange;
import dev.tidepool.transport.EventLoop;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** The caller of an HTTP or gRPC request, which gives up by closing its connection or stream. */
final class RemoteRequester implements Requester {
    /** Whatever has held a request up this long may have held up its caller's hang-up too. */
    private static final long TRUSTED_NS = 2 * Scheduler.SECOND;

    /** For the server's thread to read a hang-up that lies in the socket behind the request, as after a pause. */
    private static final long READING_NS = 20 * Scheduler.MS;

    private final Exchange exchange;
    private final EventLoop loop;
    private final long sinceNs = System.nanoTime();

    RemoteRequester(Exchange exchange, EventLoop loop) {
        this.exchange = exchange;
        this.loop = loop;
    }

    @Override
    public void confirm(Consumer<Boolean> stillWaits) {
        if (System.nanoTime() - sinceNs > TRUSTED_NS) {
            stillWaits.accept(false);
            return;
        }
        exchange.resume(() -> {
            CompletableFuture<?> hungUp = exchange.hungUp().toCompletableFuture();
            Runnable judge = () -> {
                boolean open = !hungUp.isDone();
                loop.execute(() -> stillWaits.accept(open));
            };
            loop.execute(() -> loop.after(READING_NS, () -> exchange.resume(judge)));
        });
    }
}

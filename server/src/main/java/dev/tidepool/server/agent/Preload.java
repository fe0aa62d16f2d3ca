package dev.tidepool.server.agent;

import dev.tidepool.server.gateway.access.Caller;
import dev.tidepool.server.gateway.api.VolumeApi;
import dev.tidepool.server.gateway.http.Rehearsal;
import dev.tidepool.transport.Daemons;
import dev.tidepool.transport.system.NativeLibraries;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.slf4j.LoggerFactory;

/**
 * Has an agent's libraries start up on other threads while its command line is read. Two threads that initialize one
 * library can deadlock, so each has libraries of its own, and the start waits for it before it uses those.
 */
public final class Preload {

    private static CompletableFuture<?> forTheClient = CompletableFuture.completedFuture(null);
    private static CompletableFuture<?> forTheApi = forTheClient;

    private Preload() {}

    /** Only on the thread that goes on to start the agent. */
    public static void begin() {
        CompletableFuture<Void> log = start(LoggerFactory::getILoggerFactory);
        forTheClient = CompletableFuture.allOf(log, start(NativeLibraries::require));
        forTheApi = CompletableFuture.allOf(start(VolumeApi::loadMessages), start(() -> {
            log.join();
            Rehearsal.playHttp1(headers -> Caller.ANYONE);
        }));
    }

    public static void awaitForTheClient() {
        forTheClient.join();
    }

    static void awaitForTheApi() {
        forTheApi.join();
    }

    private interface Step {
        void run() throws IOException;
    }

    private static CompletableFuture<Void> start(Step step) {
        return CompletableFuture.runAsync(
                () -> {
                    try {
                        step.run();
                    } catch (IOException toldByTheStart) {
                        // The start takes the same step, and has someone to tell.
                    }
                },
                task -> Daemons.start("preload", task));
    }
}

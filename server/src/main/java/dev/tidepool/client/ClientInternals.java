package dev.tidepool.client;

import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.volumes.RecordGuard;
import dev.tidepool.volumes.Volumes;
import dev.tidepool.watch.Watcher;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** What a client is made of, for the agent and the commands. The client's jar lacks it. Use the parts only on the loop. */
public record ClientInternals(ClientLoop loop, Rpc rpc, Volumes volumes, RecordGuard guard, Supplier<Watcher> watcher) {
    public static ClientInternals of(TidepoolClient client) {
        return new ClientInternals(client.home, client.rpc, client.volumes, client.guard, client::watcher);
    }

    /** The removed nodes that the client with this locations file no longer hears, even after a restart. */
    public static List<String> ignoredNodesIn(Path locations) {
        return SavedLocations.load(locations, anyCluster -> true).ignored();
    }

    /** Does nothing once the loop has stopped. */
    public void onLoop(Runnable task) {
        loop.run(task);
    }

    /** Has the cause logged, if such failures go on. */
    public void note(Outcome outcome) {
        loop.note(Replies.of(outcome));
    }

    /** Watches the volume that has had this epoch. If the name has passed to a later one, that counts as its deletion. */
    public static void watch(TidepoolClient client, String volume, long knownEpoch, VolumeWatch.Listener listener) {
        client.watch(volume, knownEpoch, listener);
    }

    /** Runs a request with its own timeout, priority or key, and calls back once. Any thread may call it. */
    public static void submit(TidepoolClient client, String volume, Request request, Consumer<Reply> callback) {
        client.submit(volume, request, callback);
    }
}

package dev.tidepool.client;

import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.volumes.RecordGuard;
import dev.tidepool.volumes.Volumes;
import java.util.function.Consumer;

/** What a client is made of, for the agent and the commands. The client's jar lacks it. Use the parts only on the loop. */
public record ClientInternals(ClientLoop loop, Rpc rpc, Volumes volumes, RecordGuard guard) {
    public static ClientInternals of(TidepoolClient client) {
        return new ClientInternals(client.home, client.rpc, client.volumes, client.guard);
    }

    /** Has the cause logged, if such failures go on. */
    public void note(Outcome outcome) {
        loop.note(Replies.of(outcome));
    }

    /** Runs a request with its own timeout, priority or key, and calls back once. Any thread may call it. */
    public static void submit(TidepoolClient client, String volume, Request request, Consumer<Reply> callback) {
        client.submit(volume, request, callback);
    }
}

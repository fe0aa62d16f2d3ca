package dev.tidepool.server.gateway.api;

import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.driver.Outcome;
import dev.tidepool.inventory.Inventory;
import dev.tidepool.node.TokenCheck;
import dev.tidepool.retry.KeyedRequests;
import dev.tidepool.rpc.Priority;
import dev.tidepool.transport.EventLoop;
import dev.tidepool.volumes.Remark;
import dev.tidepool.watch.ServerNews;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What drives rounds for the API: a node, or an agent's client. All but the loop and the time are used only on the loop. */
public interface Backend extends KeyedRequests.Means {
    EventLoop loop();

    /** Whether callers bring tokens of their own, and do not act under the key that this party holds. */
    boolean isGateway();

    Inventory newInventory();

    /** Hears that a watch has shown this record, or with null a deletion. That may be stale. */
    default void watched(String volume, @Nullable VolumeRecord record) {}

    /** Returns a listener for one stream that follows this server. */
    default Consumer<ServerNews> following(String server) {
        return news -> {};
    }

    /** Logs what an operator's or a provisioner's token asked for. An agent takes no tokens. */
    default void logAction(String holder, Remark action) {}

    /** Whether this party has fetched all revocations since its start, and none ends the token. */
    default boolean rosterClears(TokenCheck.Token token) {
        return false;
    }

    /** Runs a {@link TokenCheck}. An agent has no need, as members judge the credential that its requests carry. */
    default void check(
            TokenCheck.Token token,
            boolean cleared,
            @Nullable String volume,
            Priority priority,
            long timeoutNs,
            Consumer<Outcome.@Nullable NotApplied> done) {
        done.accept(null);
    }
}

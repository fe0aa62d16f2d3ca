package dev.tidepool.client;

import dev.tidepool.inventory.Inventory;
import dev.tidepool.inventory.ServerChange;
import dev.tidepool.inventory.ServerPage;
import dev.tidepool.inventory.VolumePage;
import dev.tidepool.inventory.VolumeQuery;
import dev.tidepool.topology.Names;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lists volumes and storage servers, and takes servers out of use. Any thread may use it. Its futures always complete,
 * and never exceptionally. A bad name throws {@link IllegalArgumentException} at once.
 */
public final class InventoryClient {
    private final Supplier<Inventory> maker;
    private final Pending pending;
    private final Executor callbacks;
    private final long timeoutNs;
    private @Nullable Inventory inventory;

    InventoryClient(Supplier<Inventory> maker, Pending pending, Executor callbacks, long timeoutNs) {
        this.maker = maker;
        this.pending = pending;
        this.callbacks = callbacks;
        this.timeoutNs = timeoutNs;
    }

    /** One page. Unless every page is {@link VolumePage#complete}, volumes may be missing. */
    public CompletableFuture<VolumePage> list(VolumeQuery query) {
        return run(VolumePage.UNANSWERED, (made, done) -> made.list(query, timeoutNs, done));
    }

    /** One page. Start with the empty name. */
    public CompletableFuture<ServerPage> servers(String after) {
        return run(ServerPage.UNANSWERED, (made, done) -> made.servers(after, done));
    }

    /** For a server that has lost its data: hands each of its volumes to the other copy, and keeps new copies off it. */
    public CompletableFuture<ServerChange> bar(String server) {
        Names.check("server", server);
        return run(ServerChange.UNANSWERED, (made, done) -> made.bar(server, done));
    }

    public CompletableFuture<ServerChange> unbar(String server) {
        Names.check("server", server);
        return run(ServerChange.UNANSWERED, (made, done) -> made.unbar(server, done));
    }

    /** It is refused while any volume names the server. */
    public CompletableFuture<ServerChange> removeServer(String server) {
        Names.check("server", server);
        return run(ServerChange.UNANSWERED, (made, done) -> made.remove(server, done));
    }

    private <T> CompletableFuture<T> run(T unanswered, BiConsumer<Inventory, Consumer<T>> work) {
        return pending.future(reply -> unanswered, callbacks, done -> {
            inventory = inventory != null ? inventory : maker.get();
            work.accept(inventory, done);
        });
    }
}

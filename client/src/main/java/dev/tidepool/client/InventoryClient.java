package dev.tidepool.client;

import dev.tidepool.env.Claims;
import dev.tidepool.env.Role;
import dev.tidepool.feed.Feed;
import dev.tidepool.feed.FeedPage;
import dev.tidepool.inventory.Inventory;
import dev.tidepool.inventory.ServerChange;
import dev.tidepool.inventory.ServerPage;
import dev.tidepool.inventory.VolumePage;
import dev.tidepool.inventory.VolumeQuery;
import dev.tidepool.provision.Provisioner;
import dev.tidepool.rpc.Denial;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.topology.Names;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lists volumes and storage servers, and takes servers out of use. Any thread may use it. Its futures always complete,
 * and never exceptionally. A bad name throws {@link IllegalArgumentException} at once.
 */
public final class InventoryClient {
    private final Supplier<Inventory> maker;
    private final Provisioner provisioner;
    private final Rpc rpc;
    private final Pending pending;
    private final Executor callbacks;
    private final long timeoutNs;
    private @Nullable Inventory inventory;
    private @Nullable Feed feed;

    InventoryClient(
            Supplier<Inventory> maker,
            Provisioner provisioner,
            Rpc rpc,
            Pending pending,
            Executor callbacks,
            long timeoutNs) {
        this.rpc = rpc;
        this.maker = maker;
        this.provisioner = provisioner;
        this.pending = pending;
        this.callbacks = callbacks;
        this.timeoutNs = timeoutNs;
    }

    /** One page. Unless every page is {@link VolumePage#complete}, volumes may be missing. */
    public CompletableFuture<VolumePage> list(VolumeQuery query) {
        TidepoolClient.checkPresent(query, "the query");
        return run(
                VolumePage.UNANSWERED,
                VolumePage::explainedBy,
                own -> own.isServer(query.server())
                        || (own.role() == Role.PROVISIONER && Claims.reach(own, query.prefix())),
                (leftNs, done) -> {
                    Claims own = rpc.claims();
                    if (own != null && own.role() == Role.PROVISIONER) {
                        provisioner.list(query, leftNs, done);
                    } else {
                        inventory().list(query, leftNs, done);
                    }
                });
    }

    /**
     * The next page of the feed of all changed records under the prefix, which may be empty. Start with an empty
     * {@code after}, and make one call at a time. It waits for news, up to the client's timeout. It takes the cluster file.
     */
    public CompletableFuture<FeedPage> changes(String prefix, String after) {
        Feed.check(TidepoolClient.checkPresent(prefix, "the prefix"), TidepoolClient.checkPresent(after, "the place"));
        return run(FeedPage.stillAt(after), FeedPage::explainedBy, own -> false, (leftNs, done) -> {
            feed = feed != null
                    ? feed
                    : new Feed(inventory(), Runtime.getRuntime().maxMemory() / 8);
            feed.next(prefix, after, leftNs, done);
        });
    }

    /** One page. Start with the empty name. */
    public CompletableFuture<ServerPage> servers(String after) {
        TidepoolClient.checkPresent(after, "the name to start after");
        return run(
                ServerPage.UNANSWERED,
                ServerPage::explainedBy,
                own -> false,
                (leftNs, done) -> inventory().servers(after, leftNs, done));
    }

    /** The {@code host:port} that the server was given, or the empty text. It is absent if no node answers. Any credential may ask. */
    public CompletableFuture<Optional<String>> address(String server) {
        Names.check("server", server);
        return pending.future(
                reply -> Optional.empty(),
                callbacks,
                timeoutNs,
                (leftNs, done) ->
                        inventory().address(server, leftNs, found -> done.accept(Optional.ofNullable(found))));
    }

    /** For a server that has lost its data: hands each of its volumes to the other copy, and grants it nothing more. */
    public CompletableFuture<ServerChange> bar(String server) {
        Names.check("server", server);
        return change(Inventory.Change.BAR, server);
    }

    public CompletableFuture<ServerChange> unbar(String server) {
        Names.check("server", server);
        return change(Inventory.Change.UNBAR, server);
    }

    /** It also revokes the server's credentials and tokens. It is refused while any volume names the server. */
    public CompletableFuture<ServerChange> removeServer(String server) {
        Names.check("server", server);
        return change(Inventory.Change.REMOVE, server);
    }

    private Inventory inventory() {
        inventory = inventory != null ? inventory : maker.get();
        return inventory;
    }

    private CompletableFuture<ServerChange> change(Inventory.Change change, String server) {
        var givenUp = new AtomicBoolean();

        CompletableFuture<ServerChange> result = run(
                ServerChange.UNANSWERED,
                ServerChange::explainedBy,
                own -> false,
                (leftNs, done) -> inventory().make(change, server, null, () -> !givenUp.get(), leftNs, done));
        var unused = result.whenComplete((ended, cancellation) -> givenUp.set(true));
        return result;
    }

    /** Of credentials, only those that {@code allows} names may ask. Nodes would refuse another, and report it to the operator. */
    private <T> CompletableFuture<T> run(
            T unanswered, BiFunction<T, Denial, T> explain, Predicate<Claims> allows, Pending.Work<T> work) {
        return pending.future(reply -> unanswered, callbacks, timeoutNs, (leftNs, done) -> {
            Claims own = rpc.claims();
            if (own != null && !allows.test(own)) {
                done.accept(explain.apply(unanswered, Denial.FORBIDDEN));
                return;
            }
            long startNs = rpc.scheduler().nowNs();
            work.run(leftNs, result -> {
                Denial refusal = rpc.refusals().since(startNs);
                done.accept(refusal == null ? result : explain.apply(result, refusal));
            });
        });
    }
}

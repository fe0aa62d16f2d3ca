package dev.tidepool.client;

import dev.tidepool.env.Claims;
import dev.tidepool.inventory.Inventory;
import dev.tidepool.rpc.Denial;
import dev.tidepool.topology.Names;
import dev.tidepool.watch.Follower;
import dev.tidepool.watch.ServerNews;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The stream of one storage server's volumes. It lasts until it or its client is closed. */
public final class ServerWatch implements AutoCloseable {
    private final TidepoolClient client;
    private final Consumer<ServerNews> listener;
    private final Mailbox mailbox;
    private @Nullable Follower follower;

    ServerWatch(TidepoolClient client, String server, Consumer<ServerNews> listener, Mailbox mailbox, boolean lists) {
        Names.check("server", server);
        this.client = client;
        this.listener = TidepoolClient.checkPresent(listener, "the listener");
        this.mailbox = mailbox;
        client.home.run(() -> start(server, lists));
    }

    /** Says that the server has a copy. In a large cluster, no hint comes of an attach until the cell has moved near. */
    public void expect(String volume) {
        Names.check("volume", volume);
        client.home.run(() -> {
            if (follower != null) {
                follower.expect(volume, 0);
            }
        });
    }

    /** A call of the listener that has begun may still finish. */
    @Override
    public void close() {
        mailbox.close();
        client.home.run(() -> {
            if (follower != null) {
                follower.close();
            }
        });
    }

    private void start(String server, boolean lists) {
        Claims own = client.rpc.claims();
        if (own != null && !own.isServer(server)) {
            post(new ServerNews(ServerNews.Kind.BEHIND, null, null, Denial.FORBIDDEN));
            return;
        }
        Inventory inventory = client.home.newInventory(client.rpc);
        follower = new Follower(client.rpc, client.watcher(), inventory::nodes, server, this::post);
        if (lists) {
            follower.listingWith(inventory);
        }
    }

    private void post(ServerNews news) {
        post(mailbox, news, listener);
    }

    /** The name's next volume must not hide that the last one went, and "current" must not overtake a volume. */
    static void post(Mailbox mailbox, ServerNews news, Consumer<ServerNews> listener) {
        String subject = Objects.requireNonNullElse(news.volume(), "");
        boolean went = news.kind() == ServerNews.Kind.LEFT || news.kind() == ServerNews.Kind.DELETED;
        Object key = went ? List.of(subject, news.kind()) : subject;
        if (news.kind() != ServerNews.Kind.HELD) {
            mailbox.withdraw(subject);
            mailbox.withdraw(key);
        }
        mailbox.post(key, () -> listener.accept(news));
    }
}

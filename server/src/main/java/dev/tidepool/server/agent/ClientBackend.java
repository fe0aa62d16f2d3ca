package dev.tidepool.server.agent;

import dev.tidepool.cell.Transaction;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.client.ClientInternals;
import dev.tidepool.client.TidepoolClient;
import dev.tidepool.clock.ClusterClock;
import dev.tidepool.creation.Creation;
import dev.tidepool.creation.NewVolume;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.env.Scheduler;
import dev.tidepool.env.Timeouts;
import dev.tidepool.inventory.Inventory;
import dev.tidepool.inventory.VolumeQuery;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.server.NodeProcess;
import dev.tidepool.server.gateway.api.Backend;
import dev.tidepool.transport.EventLoop;
import dev.tidepool.volumes.Volumes;
import dev.tidepool.watch.ServerNews;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Serves the API with a client's driver, and holds each volume whose record names the server. It is built on the loop. */
final class ClientBackend implements Backend {
    /** Agents outnumber nodes by far. A monotonic clock drifts some milliseconds in this time, and keys have 2 s of slack. */
    private static final long CLOCK_POLL_NS = 300 * Scheduler.SECOND;

    private static final long LIST_AGAIN_NS = 300 * Scheduler.SECOND;

    private final String server;
    private final TidepoolClient client;
    private final ClientInternals internals;
    private final ClusterClock clock;
    private final Set<String> held = new HashSet<>();
    private final Set<String> doubted = new LinkedHashSet<>();
    private final CompletableFuture<Void> allFound = new CompletableFuture<>();

    ClientBackend(String server, TidepoolClient client) {
        this.server = server;
        this.client = client;
        internals = ClientInternals.of(client);
        var directory = internals.loop().directory();
        var seeds = internals.loop().cluster().seedIds();
        clock = new ClusterClock(
                rpc(), () -> directory.loaded() ? directory.nodeIds() : seeds, NodeProcess::wallClockUs, CLOCK_POLL_NS);
        volumes().export().forEach(route -> held.add(route.name()));
    }

    /** Holds each volume that names the server. Completes on the loop, if it has found all their locations. */
    CompletableFuture<Void> holdAll() {
        internals.loop().directory().start(() -> holdListed(newInventory(), VolumeQuery.ALL.onServer(server)));
        return allFound;
    }

    @Override
    public EventLoop loop() {
        return internals.loop().eventLoop();
    }

    @Override
    public boolean isGateway() {
        return false;
    }

    @Override
    public ClusterClock clock() {
        return clock;
    }

    @Override
    public Rpc rpc() {
        return internals.rpc();
    }

    @Override
    public Volumes volumes() {
        return internals.volumes();
    }

    @Override
    public void submit(String volume, Request request, Consumer<Outcome> done) {
        volumes().submit(volume, request, outcome -> {
            done.accept(outcome);
            internals.note(outcome);
            review(volume, outcome);
        });
    }

    @Override
    public void create(NewVolume volume, Request.@Nullable Key key, long timeoutNs, Consumer<Creation> done) {
        done.accept(new Creation(Creation.Status.BAD_INPUT, null, "an agent creates no volumes; ask a node"));
    }

    @Override
    public Inventory newInventory() {
        return internals.loop().newInventory(rpc());
    }

    @Override
    public void watched(String volume, @Nullable VolumeRecord record) {
        if (record == null || !record.hasCopyOn(server)) {
            recheck(volume);
        }
    }

    /** A stream says nothing of the volumes that the server lost before it began, so those show by their absence. */
    @Override
    public Consumer<ServerNews> following(String followed) {
        var untold = new HashSet<>(followed.equals(server) ? held : Set.of());
        return news -> {
            String volume = news.volume();
            if (volume != null) {
                untold.remove(volume);
                watched(volume, news.record());
            } else if (news.kind() == ServerNews.Kind.CURRENT) {
                untold.forEach(this::recheck);
                untold.clear();
            }
        };
    }

    /** News may be stale, so only a read releases a volume. One at a time, as a server may lose thousands at once. */
    private void recheck(String volume) {
        if (held.contains(volume) && doubted.add(volume) && doubted.size() == 1) {
            readDoubted();
        }
    }

    private void readDoubted() {
        String volume = doubted.iterator().next();
        submit(volume, Request.of(Transaction.READ, Timeouts.SHORT_NS), outcome -> {
            doubted.remove(volume);
            if (!doubted.isEmpty()) {
                readDoubted();
            }
        });
    }

    int heldVolumes() {
        return held.size();
    }

    private void holdListed(Inventory inventory, VolumeQuery query) {
        inventory.list(query, Timeouts.PATIENT_NS, page -> {
            page.volumes().forEach(volume -> hold(volume.name()));
            String next = page.next();
            if (!page.complete()) {
                rpc().scheduler().after(LIST_AGAIN_NS, () -> holdListed(inventory, query));
            } else if (next != null) {
                holdListed(inventory, query.startingAfter(next));
            } else {
                awaitLocations(Scheduler.SECOND);
            }
        });
    }

    private void awaitLocations(long pauseNs) {
        if (held.stream().allMatch(volume -> volumes().route(volume) != null)) {
            allFound.complete(null);
        } else {
            rpc().scheduler().after(pauseNs, () -> awaitLocations(Math.min(2 * pauseNs, LIST_AGAIN_NS)));
        }
    }

    private void hold(String volume) {
        if (held.add(volume)) {
            var unused = client.hold(volume);
        }
    }

    /** Answers may overtake each other, so this goes by the newest record. */
    private void review(String volume, Outcome outcome) {
        VolumeRecord record = volumes().newestRecord(volume);
        boolean gone = outcome instanceof Outcome.NotApplied failed && failed.reason() == Outcome.Reason.GONE;
        if (record != null && record.hasCopyOn(server)) {
            hold(volume);
        } else if ((record != null || gone) && held.remove(volume)) {
            client.release(volume);
        }
    }
}

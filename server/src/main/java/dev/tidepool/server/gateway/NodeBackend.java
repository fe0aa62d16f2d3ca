package dev.tidepool.server.gateway;

import dev.tidepool.catalog.ShardMap;
import dev.tidepool.clock.ClusterClock;
import dev.tidepool.creation.Creation;
import dev.tidepool.creation.Creator;
import dev.tidepool.creation.NewVolume;
import dev.tidepool.creation.Requester;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.env.Deadline;
import dev.tidepool.inventory.DirectInventory;
import dev.tidepool.inventory.Inventory;
import dev.tidepool.node.Node;
import dev.tidepool.node.TokenCheck;
import dev.tidepool.roster.RosterView;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.server.NodeProcess;
import dev.tidepool.server.gateway.api.Backend;
import dev.tidepool.server.history.Logbook;
import dev.tidepool.transport.EventLoop;
import dev.tidepool.volumes.Remark;
import dev.tidepool.volumes.Volumes;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Serves the API with a node's own driver. It is built on the node's loop. */
final class NodeBackend implements Backend {
    private final EventLoop loop;
    private final Node node;
    private final List<Integer> seeds;

    private final Creator creator;
    private final Logbook logbook;

    NodeBackend(NodeProcess process) {
        loop = process.loop();
        node = process.node();
        logbook = process.logbook();
        seeds = process.cluster().seedIds();

        creator = new Creator(node.rpc(), node.roster().view());
    }

    @Override
    public EventLoop loop() {
        return loop;
    }

    @Override
    public boolean isGateway() {
        return true;
    }

    @Override
    public ClusterClock clock() {
        return node.clock();
    }

    @Override
    public Rpc rpc() {
        return node.rpc();
    }

    @Override
    public Volumes volumes() {
        return node.callers();
    }

    @Override
    public void submit(String volume, Request request, Consumer<Outcome> done) {
        node.submit(volume, request, done);
    }

    @Override
    public void create(NewVolume volume, Request.@Nullable Key key, long timeoutNs, Consumer<Creation> done) {
        var deadline = new Deadline<>(loop, timeoutNs, Creation.LATE, done);
        node.roster()
                .servers()
                .learn(
                        volume.servers(),
                        () -> creator.create(volume, key, Requester.REMOTE, deadline.leftNs(), deadline));
    }

    @Override
    public boolean rosterClears(TokenCheck.Token token) {
        return TokenCheck.isClearedByOwnRoster(node, token);
    }

    @Override
    public void check(
            TokenCheck.Token token,
            boolean cleared,
            @Nullable String volume,
            Priority priority,
            long timeoutNs,
            Consumer<Outcome.@Nullable NotApplied> done) {
        var check = new TokenCheck(node, token, volume, priority, timeoutNs, done);
        (cleared ? check.onlyForExpiry() : check).start();
    }

    @Override
    public void logAction(String holder, Remark action) {
        logbook.writeAction(holder + " through " + node.roster().self().name(), action);
    }

    @Override
    public Inventory newInventory() {
        RosterView roster = node.roster().view();
        return new DirectInventory(
                node.rpc(), new ShardMap(roster, node.roster().self().site()), roster::nodes, seeds, known -> {});
    }
}

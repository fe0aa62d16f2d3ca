package dev.tidepool.server.gateway;

import dev.tidepool.clock.SecondOpinion;
import dev.tidepool.creation.Creation;
import dev.tidepool.driver.Request;
import dev.tidepool.env.Claims;
import dev.tidepool.env.RetryHints;
import dev.tidepool.env.Timeouts;
import dev.tidepool.inventory.Inventory;
import dev.tidepool.inventory.ServerOrder;
import dev.tidepool.node.Node;
import dev.tidepool.provision.Provision;
import dev.tidepool.provision.Provisioner;
import dev.tidepool.retry.KeyedRequests;
import dev.tidepool.rpc.Responder;
import dev.tidepool.server.NodeProcess;
import dev.tidepool.topology.Names;
import dev.tidepool.volumes.Remark;
import dev.tidepool.wire.Writable;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Creates and lists volumes, and changes servers, for Java clients, as the gateway does for a token. Only on the node's loop. */
public final class ProvisionService {
    /** One provisioner's share of a node, as at the gateway: 64 creations, or 4 lists. */
    private static final int SHARE = 64;

    private static final int LIST_WEIGHT = SHARE / 4;

    private final Node node;
    private final NodeBackend backend;
    private final KeyedRequests keyed;
    private final SecondOpinion time;
    /** The weight of each request that is under way, by its holder and its id. */
    private final Map<Long, Map<Long, Integer>> running = new HashMap<>();

    private @Nullable Inventory inventory;

    public ProvisionService(NodeProcess process, SecondOpinion time) {
        node = process.node();
        backend = new NodeBackend(process);
        keyed = new KeyedRequests(backend);
        this.time = time;
    }

    public void serve() {
        node.dispatcher().serve(Provision.STAMP, this::stamp);
        node.dispatcher()
                .serve(
                        ServerOrder.METHOD,
                        (order, caller) -> run(order.id(), 1, "", caller, done -> change(order, done)));
        node.dispatcher()
                .serve(
                        Provision.CREATE,
                        (order, caller) ->
                                run(order.id(), 1, order.volume().name(), caller, done -> create(order, caller, done)));
        node.dispatcher()
                .serve(
                        Provision.LIST,
                        (search, caller) -> run(
                                search.id(),
                                LIST_WEIGHT,
                                search.query().prefix(),
                                caller,
                                done -> inventory()
                                        .list(
                                                search.query(),
                                                Timeouts.SLOW_NS,
                                                page -> done.accept(new Provision.Found(page)))));
    }

    private void stamp(Provision.Servers servers, Responder<Provision.Stamp> caller) {
        Runnable answer = () -> {
            if (node.clock().isKnown() && node.roster().gossip().caughtUp()) {
                List<String> unknown = servers.names().stream()
                        .filter(server -> !node.roster().view().hasHeardOf(server) && !Names.isStandIn(server))
                        .toList();
                caller.answer(new Provision.Stamp(node.clock().nowUs(), unknown.isEmpty() ? null : unknown.get(0)));
            }
        };
        node.roster().servers().learn(servers.names(), () -> node.clock().recheck(answer));
    }

    private void change(ServerOrder order, Consumer<ServerOrder.Ended> done) {
        inventory()
                .make(
                        order.change(),
                        order.server(),
                        order.version(),
                        () -> true,
                        order.timeoutNs(),
                        ended -> done.accept(ServerOrder.Ended.fitting(ended)));
    }

    /** No cell judges the credential here. So this node must have every revocation, and others must confirm its time. */
    private <R extends Writable> void run(
            long id, int weight, String reach, Responder<R> caller, Consumer<Consumer<R>> work) {
        if (!caller.admits(List.of(reach)) || !node.roster().gossip().caughtUp()) {
            return;
        }
        time.confirm(() -> {
            Map<Long, Integer> own = running.getOrDefault(holderOf(caller), Map.of());
            if (own.containsKey(id) || caller.denyIfEnded()) {
                return;
            }
            if (own.values().stream().mapToInt(Integer::intValue).sum() + weight > SHARE) {
                caller.busy(RetryHints.BUSY_MS);
                return;
            }
            running.computeIfAbsent(holderOf(caller), any -> new HashMap<>()).put(id, weight);
            work.accept(reply -> {
                running.computeIfPresent(
                        holderOf(caller), (holder, ids) -> ids.remove(id) != null && ids.isEmpty() ? null : ids);
                caller.answer(reply);
            });
        });
    }

    private static long holderOf(Responder<?> caller) {
        Claims claims = caller.claims();
        return claims == null ? 0 : claims.holder();
    }

    private void create(Provision.Order order, Responder<?> caller, Consumer<Provision.Made> done) {
        // No other holder's key can have this id.
        var key = new Request.Key(Names.hash(holderOf(caller) + " " + order.id()) | 1, Math.max(1, order.stamp()));
        String name = order.volume().name();
        String objection = Provisioner.objectionTo(order.volume(), caller.claims());
        if (objection != null) {
            done.accept(new Provision.Made(new Creation(Creation.Status.BAD_INPUT, null, objection)));
            return;
        }
        if (!keyed.isDue(key)) {
            done.accept(new Provision.Made(
                    new Creation(Creation.Status.FAILED, null, "the nodes disagree about the time")));
            return;
        }
        keyed.create(order.volume(), key, Provision.TURN_NS, creation -> {
            done.accept(new Provision.Made(creation));
            backend.logAction(
                    node.access().nameOf(caller.claims(), caller.clientHost()),
                    new Remark(
                            key.id(),
                            name,
                            0,
                            0,
                            "create " + name + ": " + creation.status().name().toLowerCase(Locale.ROOT)));
        });
    }

    private Inventory inventory() {
        inventory = inventory != null ? inventory : backend.newInventory();
        return inventory;
    }
}

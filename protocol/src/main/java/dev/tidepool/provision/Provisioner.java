package dev.tidepool.provision;

import dev.tidepool.creation.Creation;
import dev.tidepool.creation.Heritage;
import dev.tidepool.creation.NewVolume;
import dev.tidepool.env.Claims;
import dev.tidepool.env.Role;
import dev.tidepool.env.Timeouts;
import dev.tidepool.inventory.VolumePage;
import dev.tidepool.inventory.VolumeQuery;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.rpc.TimeOfDay;
import dev.tidepool.wire.Writable;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The caller's side of {@link Provision}. */
public final class Provisioner {
    public static final Creation UNSENT = new Creation(Creation.Status.FAILED, null, "no node of the cluster answered");

    private final Rpc rpc;
    private final Supplier<List<Integer>> nodes;

    public Provisioner(Rpc rpc, Supplier<List<Integer>> nodes) {
        this.rpc = rpc;
        this.nodes = nodes;
    }

    public void create(NewVolume volume, long timeoutNs, Consumer<Creation> done) {
        String objection = objectionTo(volume, rpc.claims());
        if (objection != null) {
            done.accept(new Creation(Creation.Status.BAD_INPUT, null, objection));
            return;
        }
        long deadlineNs = nowNs() + timeoutNs;
        findNode(volume.servers(), deadlineNs, (node, stamp) -> {
            if (stamp == null) {
                done.accept(UNSENT);
            } else if (stamp.unknown() != null) {
                done.accept(Creation.lacking(stamp.unknown()));
            } else {
                var order = new Provision.Order(rpc.random().nextLong(), stamp.nowUs(), volume);
                ask(
                        node,
                        Provision.CREATE,
                        order,
                        deadlineNs,
                        made -> done.accept(made == null ? Creation.LATE : hedged(made.creation())));
            }
        });
    }

    /** Why this caller cannot order it, or null. */
    public static @Nullable String objectionTo(NewVolume volume, @Nullable Claims caller) {
        if (caller != null && caller.role() != Role.PROVISIONER) {
            return "this credential creates no volumes; that takes a provisioner's, or the cluster file";
        }
        if (!Claims.reach(caller, volume.name())) {
            return "the name does not begin with the credential's prefix";
        }
        if (!volume.heritage().equals(Heritage.NONE)) {
            return "only `restore` and `recover` bring a volume back";
        }
        return caller != null && volume.leastEpoch() != 1
                ? "a provisioner cannot choose a volume's first epoch"
                : volume.flaw();
    }

    /** A node knows only that its own try failed. A copy of the order may be at another, or on its way. */
    private static Creation hedged(Creation told) {
        return told.status() == Creation.Status.FAILED
                ? new Creation(Creation.Status.UNKNOWN, null, told.problem())
                : told;
    }

    public void list(VolumeQuery query, long timeoutNs, Consumer<VolumePage> done) {
        askAny(
                Provision.LIST,
                new Provision.Search(rpc.random().nextLong(), query),
                nowNs() + timeoutNs,
                found -> done.accept(found == null ? VolumePage.UNANSWERED : found.page()));
    }

    /** {@code done} hears no stamp if no node has answered in time. */
    private void findNode(List<String> servers, long deadlineNs, BiConsumer<Integer, Provision.@Nullable Stamp> done) {
        rpc.askWhoever(
                TimeOfDay.fewOf(nodes.get(), rpc.random()),
                Provision.STAMP,
                Priority.CLIENT,
                new Provision.Servers(servers),
                Math.min(Timeouts.BUSY_NS, deadlineNs - nowNs()),
                (node, stamp) -> {
                    if (stamp != null || deadlineNs - nowNs() <= 0) {
                        done.accept(node, stamp);
                    } else {
                        findNode(servers, deadlineNs, done);
                    }
                });
    }

    private <Q extends Writable, R extends Writable> void askAny(
            Method<Q, R> method, Q request, long deadlineNs, Consumer<@Nullable R> done) {
        findNode(List.of(), deadlineNs, (node, stamp) -> {
            if (stamp == null) {
                done.accept(null);
            } else {
                ask(node, method, request, deadlineNs, done);
            }
        });
    }

    /** If that node falls silent, another gets the same request. */
    private <Q extends Writable, R extends Writable> void ask(
            int node, Method<Q, R> method, Q request, long deadlineNs, Consumer<@Nullable R> done) {
        long turnNs = Math.min(Timeouts.BUSY_NS, deadlineNs - nowNs());
        rpc.ask(List.of(node), method, Priority.CLIENT, request, turnNs, reply -> {
            if (reply != null || deadlineNs - nowNs() <= 0) {
                done.accept(reply);
            } else {
                askAny(method, request, deadlineNs, done);
            }
        });
    }

    private long nowNs() {
        return rpc.scheduler().nowNs();
    }
}

package dev.tidepool.provision;

import dev.tidepool.creation.Creation;
import dev.tidepool.creation.Heritage;
import dev.tidepool.creation.NewVolume;
import dev.tidepool.env.Claims;
import dev.tidepool.env.Timeouts;
import dev.tidepool.inventory.VolumePage;
import dev.tidepool.inventory.VolumeQuery;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.Nothing;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.rpc.TimeOfDay;
import dev.tidepool.wire.Writable;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A provisioner's side of {@link Provision}. */
public final class Provisioner {
    private static final Creation UNSENT =
            new Creation(Creation.Status.FAILED, null, "no node of the cluster answered");

    private final Rpc rpc;
    private final Supplier<List<Integer>> nodes;

    public Provisioner(Rpc rpc, Supplier<List<Integer>> nodes) {
        this.rpc = rpc;
        this.nodes = nodes;
    }

    public void create(NewVolume volume, long timeoutNs, Consumer<Creation> done) {
        if (!Claims.reach(rpc.claims(), volume.name())) {
            done.accept(new Creation(
                    Creation.Status.BAD_INPUT, null, "the name does not begin with the credential's prefix"));
        } else if (volume.leastEpoch() != 1 || !volume.heritage().equals(Heritage.NONE)) {
            done.accept(new Creation(
                    Creation.Status.BAD_INPUT, null, "a provisioner cannot choose a volume's first epoch"));
        } else {
            long id = rpc.random().nextLong();
            ask(
                    Provision.CREATE,
                    stamp -> new Provision.Order(id, stamp, volume),
                    null,
                    nowNs() + timeoutNs,
                    (sent, made) ->
                            done.accept(made != null ? hedged(made.creation()) : sent ? Creation.LATE : UNSENT));
        }
    }

    /** A node knows only that its own try failed. A copy of the order may be at another, or on its way. */
    private static Creation hedged(Creation told) {
        return told.status() == Creation.Status.FAILED
                ? new Creation(Creation.Status.UNKNOWN, null, told.problem())
                : told;
    }

    public void list(VolumeQuery query, long timeoutNs, Consumer<VolumePage> done) {
        var search = new Provision.Search(rpc.random().nextLong(), query);
        ask(
                Provision.LIST,
                stamp -> search,
                null,
                nowNs() + timeoutNs,
                (sent, found) -> done.accept(found == null ? VolumePage.UNANSWERED : found.page()));
    }

    /**
     * Finds a node that answers, and gives it the work. If that one falls silent, the next gets the same request.
     *
     * @param done hears whether the request was ever sent, and the answer
     */
    private <Q extends Writable, R extends Writable> void ask(
            Method<Q, R> method,
            LongFunction<Q> stamped,
            @Nullable Q sent,
            long deadlineNs,
            BiConsumer<Boolean, @Nullable R> done) {
        List<Integer> few = TimeOfDay.fewOf(nodes.get(), rpc.random());
        rpc.askWhoever(
                few,
                Provision.STAMP,
                Priority.CLIENT,
                Nothing.NOTHING,
                Math.min(Timeouts.USUAL_NS, deadlineNs - nowNs()),
                (node, time) -> {
                    Q request = sent != null || time == null ? sent : stamped.apply(time.sinceEpochUs());
                    Consumer<@Nullable R> next = reply -> {
                        if (reply != null || deadlineNs - nowNs() <= 0) {
                            done.accept(request != null, reply);
                        } else {
                            ask(method, stamped, request, deadlineNs, done);
                        }
                    };
                    if (time == null || request == null) {
                        next.accept(null);
                    } else {
                        rpc.ask(
                                List.of(node),
                                method,
                                Priority.CLIENT,
                                request,
                                Math.min(Timeouts.BUSY_NS, deadlineNs - nowNs()),
                                next);
                    }
                });
    }

    private long nowNs() {
        return rpc.scheduler().nowNs();
    }
}

package dev.tidepool.repair.reconfigure;

import dev.tidepool.cell.CellState;
import dev.tidepool.env.Scheduler;
import dev.tidepool.env.Timeouts;
import dev.tidepool.health.Pacer;
import dev.tidepool.limits.Growth;
import dev.tidepool.member.Limits;
import dev.tidepool.member.Replica;
import dev.tidepool.member.Replicas;
import dev.tidepool.repair.detect.ClusterViewTracker;
import dev.tidepool.repair.detect.Plan;
import dev.tidepool.repair.detect.Planner;
import dev.tidepool.repair.schedule.RepairQueue;
import dev.tidepool.repair.schedule.RepairTask;
import dev.tidepool.rpc.Dispatcher;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.MethodCode;
import dev.tidepool.rpc.Nothing;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Moves the seats off this node while it stays full, since it keeps their volumes from growing. They go only to nodes that
 * say they have plenty of room, so one full node does not fill the others.
 */
public final class Shedding {
    private static final Method<Nothing, Room> ROOM =
            new Method<>(MethodCode.REPAIR_ROOM, Nothing::read, in -> new Room(in.varint()));

    private static final long PASS_EVERY_NS = 30 * Scheduler.SECOND;

    /** The members of a cell fill together, and each asks for the same room. So a pass takes only a share of it. */
    private static final int SHARES = 8;

    /** More than a row takes beside its keys and the values in its receipts. */
    private static final int ROW_BYTES = 2_048;

    private final Replicas replicas;
    private final Limits limits;
    private final Rpc rpc;
    private final ClusterViewTracker cluster;
    private final Planner planner;
    private final Reconfigurer reconfigurer;
    private final RepairQueue queue;
    private final Pacer pacer;

    /** By node, the bytes that this pass may still send it. */
    private final Map<Integer, Long> allowances = new HashMap<>();

    private final Set<Integer> asking = new HashSet<>();
    private boolean passDue;

    private record Room(long bytes) implements Writable {
        @Override
        public void write(WireWriter out) {
            out.varint(bytes);
        }
    }

    public Shedding(
            Replicas replicas,
            Rpc rpc,
            Dispatcher dispatcher,
            ClusterViewTracker cluster,
            Planner planner,
            Reconfigurer reconfigurer,
            RepairQueue queue,
            Pacer pacer) {
        this.replicas = replicas;
        this.rpc = rpc;
        this.cluster = cluster;
        this.planner = planner;
        this.reconfigurer = reconfigurer;
        this.queue = queue;
        this.pacer = pacer;
        limits = replicas.limits();
        limits.whileFull(this::passLater);
        dispatcher.serve(ROOM, (nothing, responder) -> responder.answer(new Room(limits.ampleBytes())));
    }

    private void passLater() {
        if (!passDue) {
            passDue = true;
            rpc.scheduler().after(PASS_EVERY_NS, this::pass);
        }
    }

    private void pass() {
        allowances.clear();
        if (!limits.refusesGrowth()) {
            passDue = false;
            return;
        }
        replicas.pass(pacer.inBackground(), (cell, row) -> consider(Replica.decode(row)), () -> {
            passDue = false;
            passLater();
        });
    }

    private void consider(Replica replica) {
        CellState state = replica.state();
        if (state != null && replica.seat(replicas.node()) != null && mustLeave(state)) {
            queue.add(RepairTask.REBALANCE, state.cell());
        }
    }

    /** The cluster's own cells grow on a full node too. */
    public boolean mustLeave(CellState state) {
        return limits.refusesGrowth() && !state.isSystem() && !state.deleted();
    }

    /** Returns false if it starts nothing, and otherwise runs {@code done} once, later. The next pass tries again. */
    public boolean start(CellState state, Runnable done) {
        long bytes = (long) ROW_BYTES + Growth.bytes(state);
        Plan plan = planner.without(
                replicas.node(), state, cluster.now(), node -> allowances.getOrDefault(node, bytes) >= bytes);
        if (plan == null) {
            return false;
        }
        int newcomer = plan.asked().get(0);
        if (!allowances.containsKey(newcomer)) {
            askForRoom(newcomer);
            queue.retry(RepairTask.REBALANCE, state.cell());
            return false;
        }
        allowances.merge(newcomer, -bytes, Long::sum);
        return reconfigurer.tryOnce(state, plan, done);
    }

    private void askForRoom(int node) {
        if (asking.add(node)) {
            rpc.ask(List.of(node), ROOM, Priority.BACKGROUND, Nothing.NOTHING, Timeouts.USUAL_NS, room -> {
                asking.remove(node);
                allowances.put(node, room == null ? 0 : room.bytes / SHARES);
            });
        }
    }
}

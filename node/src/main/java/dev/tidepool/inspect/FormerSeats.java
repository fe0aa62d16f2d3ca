package dev.tidepool.inspect;

import dev.tidepool.cell.Seat;
import dev.tidepool.env.Scheduler;
import dev.tidepool.inspect.InspectMethods.NodeIds;
import dev.tidepool.member.PassPace;
import dev.tidepool.member.ReplicaRow;
import dev.tidepool.member.Replicas;
import dev.tidepool.repair.Repair;
import dev.tidepool.rpc.Dispatcher;
import dev.tidepool.rpc.FanOut;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.MethodCode;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Responder;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.wire.Fields;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Finds the nodes that cells still name under an earlier incarnation. Such a node may run on an empty or old folder, while
 * its own disk has the seats. It cannot know of them, so the other members are asked, and those that have just left.
 */
public final class FormerSeats {
    private static final Method<Running, NodeIds> METHOD =
            new Method<>(MethodCode.INSPECT_FORMER_SEATS, Running::read, NodeIds::read);

    private static final long PATIENCE_NS = 5 * Scheduler.SECOND;
    private static final int SLICE_ROWS = 256;

    private final Replicas replicas;
    private final Repair repair;
    private final Scheduler scheduler;
    private boolean passing;

    /**
     * The seats that are not looked for.
     *
     * @param incarnations by node, the one that runs
     * @param kept earlier incarnations whose seats count in full
     */
    private record Running(Map<Integer, Integer> incarnations, List<Integer> kept) implements Writable {
        private static final int KEPT = 1;

        static Running read(WireReader in) {
            var incarnations = new HashMap<Integer, Integer>();
            in.list(each -> Map.entry(each.int32(), each.int32()))
                    .forEach(node -> incarnations.put(node.getKey(), node.getValue()));
            List<Integer> kept = Fields.readTrailing(in).get(KEPT, field -> field.list(WireReader::int32));
            return new Running(incarnations, kept == null ? List.of() : kept);
        }

        @Override
        public void write(WireWriter out) {
            out.list(
                    incarnations.entrySet(),
                    (each, node) -> each.int32(node.getKey()).int32(node.getValue()));
            Fields.NONE
                    .with(KEPT, kept.isEmpty() ? null : field -> field.list(kept, WireWriter::int32))
                    .writeTrailing(out);
        }
    }

    public FormerSeats(Replicas replicas, Repair repair, Scheduler scheduler) {
        this.replicas = replicas;
        this.repair = repair;
        this.scheduler = scheduler;
    }

    public void serve(Dispatcher dispatcher) {
        dispatcher.serve(METHOD, this::answer);
    }

    /** Gives those of the nodes that a member still names so, and those that do not say which incarnation they are. */
    public static void find(Rpc rpc, List<Integer> nodes, List<Integer> all, Consumer<Set<Integer>> done) {
        Inspector.vitals(rpc, nodes, vitals -> {
            var incarnations = new HashMap<Integer, Integer>();
            vitals.forEach((node, own) ->
                    incarnations.put(node, (int) own.facts().number(Fact.INCARNATION, own.incarnation())));
            FanOut.ask(
                    rpc, all, METHOD, Priority.CLIENT, new Running(incarnations, List.of()), PATIENCE_NS, answers -> {
                        var doubted = new TreeSet<>(nodes);
                        doubted.removeAll(vitals.keySet());
                        answers.values().forEach(named -> doubted.addAll(named.nodes()));
                        done.accept(doubted);
                    });
        });
    }

    /** Gives, for each node that answers, whether one of its cells names a seat that {@code node} no longer has. */
    static void askWhoMisses(
            Rpc rpc,
            int node,
            int incarnation,
            List<Integer> kept,
            List<Integer> all,
            Consumer<Map<Integer, Boolean>> done) {
        var running = new Running(Map.of(node, incarnation), kept);
        // Half, so that a probe gets its answer in time although a node is silent.
        FanOut.ask(rpc, all, METHOD, Priority.CLIENT, running, PATIENCE_NS / 2, answers -> {
            var misses = new HashMap<Integer, Boolean>();
            answers.forEach((member, named) -> misses.put(member, !named.nodes().isEmpty()));
            done.accept(misses);
        });
    }

    private void answer(Running running, Responder<NodeIds> responder) {
        if (passing) {
            responder.busy(SharedWork.BUSY_RETRY_MS);
            return;
        }
        passing = true;
        var named = new TreeSet<Integer>();
        replicas.pass(
                PassPace.steady(scheduler, SLICE_ROWS, 0), (cell, row) -> visit(cell, row, running, named), () -> {
                    passing = false;
                    responder.answer(new NodeIds(new ArrayList<>(named)));
                });
    }

    private void visit(long cell, byte[] bytes, Running running, Set<Integer> named) {
        ReplicaRow row = ReplicaRow.of(bytes, replicas.node());
        if (row == null || row.deleted() || replicas.leftovers().has(cell)) {
            return;
        }
        if (row.seat() == null && !repair.isHandingOver(cell)) {
            return;
        }
        for (Seat seat : row.seats()) {
            if (running.incarnations().getOrDefault(seat.node(), seat.incarnation()) != seat.incarnation()
                    && !running.kept().contains(seat.incarnation())) {
                named.add(seat.node());
                replicas.leftovers().doubt(cell);
            }
        }
    }
}

package dev.tidepool.inspect;

import dev.tidepool.cell.Seat;
import dev.tidepool.consensus.Fills;
import dev.tidepool.env.RetryHints;
import dev.tidepool.env.Scheduler;
import dev.tidepool.env.Timeouts;
import dev.tidepool.inspect.InspectMethods.NodeIds;
import dev.tidepool.member.PassPace;
import dev.tidepool.member.ReplicaRow;
import dev.tidepool.member.Replicas;
import dev.tidepool.member.Selection;
import dev.tidepool.repair.Repair;
import dev.tidepool.roster.RosterView;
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
    static final Method<Running, NodeIds> METHOD =
            new Method<>(MethodCode.INSPECT_FORMER_SEATS, Running::read, NodeIds::read);

    /** About a tenth of a millisecond. */
    private static final int SLICE_ROWS = 256;

    /** After a whole cluster's restart, every node asks at once. */
    private static final int MAX_PASSES = 2 * RosterView.MAX_NODES;

    private final Replicas replicas;
    private final Repair repair;
    private final Scheduler scheduler;
    private int passes;

    /**
     * The seats that are not looked for.
     *
     * @param incarnations by node, the one that runs
     * @param kept earlier incarnations whose seats count in full
     */
    record Running(Map<Integer, Integer> incarnations, List<Integer> kept) implements Writable {
        private static final int KEPT = 1;

        boolean accountsFor(Seat seat) {
            return incarnations.getOrDefault(seat.node(), seat.incarnation()) == seat.incarnation()
                    || kept.contains(seat.incarnation());
        }

        static Running read(WireReader in) {
            Map<Integer, Integer> incarnations = in.map(WireReader::int32, WireReader::int32);
            List<Integer> kept = Fields.readTrailing(in).get(KEPT, field -> field.list(WireReader::int32));
            return new Running(incarnations, kept == null ? List.of() : kept);
        }

        @Override
        public void write(WireWriter out) {
            out.map(incarnations, WireWriter::int32, WireWriter::int32);
            Fields.NONE
                    .with(KEPT, kept.isEmpty() ? null : field -> field.list(kept, WireWriter::int32))
                    .writeTrailing(out);
        }
    }

    FormerSeats(Replicas replicas, Repair repair, Scheduler scheduler) {
        this.replicas = replicas;
        this.repair = repair;
        this.scheduler = scheduler;
    }

    /**
     * What the members said.
     *
     * @param doubted the nodes that a member still names so, and those that do not say which incarnation they are
     * @param unheard the members that were silent or busy, and so have ruled nothing out
     */
    public record Found(Set<Integer> doubted, Set<Integer> unheard) {}

    public static void find(Rpc rpc, List<Integer> nodes, List<Integer> all, Consumer<Found> done) {
        Inspector.vitals(rpc, nodes, vitals -> {
            var incarnations = new HashMap<Integer, Integer>();
            vitals.forEach((node, own) -> incarnations.put(node, own.grantsSeatsIn()));
            var running = new Running(incarnations, List.of());
            FanOut.ask(rpc, all, METHOD, Priority.CLIENT, running, Timeouts.SLOW_NS, answers -> {
                var doubted = new TreeSet<>(nodes);
                doubted.removeAll(vitals.keySet());
                answers.values().forEach(named -> doubted.addAll(named.nodes()));
                var unheard = new TreeSet<>(all);
                unheard.removeAll(answers.keySet());
                done.accept(new Found(doubted, unheard));
            });
        });
    }

    void answer(Running running, Responder<NodeIds> responder) {
        if (passes == MAX_PASSES) {
            responder.busy(RetryHints.BUSY_MS);
            return;
        }
        passes++;
        Selection rows = replicas.index().select();
        running.incarnations().keySet().stream()
                .filter(node -> !replicas.index().holdersOn(node).stream().allMatch(running::accountsFor))
                .forEach(rows::naming);
        var named = new TreeSet<Integer>();
        replicas.pass(
                rows, PassPace.steady(scheduler, SLICE_ROWS, 0), (cell, row) -> visit(row, running, named), () -> {
                    passes--;
                    responder.answer(new NodeIds(new ArrayList<>(named)));
                });
    }

    private void visit(byte[] bytes, Running running, Set<Integer> named) {
        ReplicaRow row = ReplicaRow.of(bytes, replicas.node());
        if (row == null
                || row.deleted()
                || replicas.leftovers().has(row.cell())
                || (row.seat() == null && !repair.isHandingOver(row.cell()))) {
            return;
        }
        Fills fills = row.isAnchored() ? replicas.fills().in(row) : Fills.NONE;
        for (Seat seat : fills.asHeld(row.seats())) {
            if (!running.accountsFor(seat)) {
                named.add(seat.node());
                replicas.leftovers().doubt(row.cell());
            }
        }
    }
}

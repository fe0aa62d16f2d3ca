package dev.tidepool.inspect;

import dev.tidepool.cell.Seat;
import dev.tidepool.env.RetryHints;
import dev.tidepool.env.Timeouts;
import dev.tidepool.inspect.InspectMethods.NodeIds;
import dev.tidepool.member.ReplicaRow;
import dev.tidepool.member.Replicas;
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
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Finds the nodes that cells still name under an earlier incarnation. Such a node may run on an empty or old folder, while
 * its own disk has the seats. It cannot know of them, so the other members are asked, and those that have just left.
 */
public final class FormerSeats {
    static final Method<Running, NodeIds> METHOD =
            new Method<>(MethodCode.INSPECT_FORMER_SEATS, Running::read, NodeIds::read);

    /** After a whole cluster's restart, every node asks at once. */
    private static final int MAX_WAITING = 2 * RosterView.MAX_NODES;

    private final Replicas replicas;
    private final Repair repair;
    private final RowCensus census;

    /** They came during a pass, which may have missed what they ask about. The next pass serves them all. */
    private final Map<Question, Responder<NodeIds>> waiting = new LinkedHashMap<>();

    private boolean passing;

    /** Repeats of a request are equal. */
    private record Question(long caller, Running running) {}

    private record Search(Running running, Responder<NodeIds> responder, Set<Integer> named) {}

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

    FormerSeats(Replicas replicas, Repair repair, RowCensus census) {
        this.replicas = replicas;
        this.repair = repair;
        this.census = census;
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
        if (waiting.size() == MAX_WAITING) {
            responder.busy(RetryHints.BUSY_MS);
            return;
        }
        waiting.put(new Question(responder.callerId(), running), responder);
        passIfWanted();
    }

    private void passIfWanted() {
        if (passing || waiting.isEmpty()) {
            return;
        }
        passing = true;
        var searches = new ArrayList<Search>();
        var byNode = new HashMap<Integer, List<Search>>();
        waiting.forEach(
                (question, responder) -> searches.add(new Search(question.running, responder, new TreeSet<>())));
        waiting.clear();
        for (Search search : searches) {
            search.running
                    .incarnations()
                    .keySet()
                    .forEach(node -> byNode.computeIfAbsent(node, first -> new ArrayList<>())
                            .add(search));
        }
        Predicate<ReplicaRow> held = row -> !row.deleted() && (row.seat() != null || repair.isHandingOver(row.cell()));
        census.pass(held, census.pace(0), row -> visit(row, byNode), () -> {
            passing = false;
            searches.forEach(search -> search.responder.answer(new NodeIds(new ArrayList<>(search.named))));
            passIfWanted();
        });
    }

    private void visit(ReplicaRow row, Map<Integer, List<Search>> byNode) {
        for (Seat seat : row.seats()) {
            for (Search search : byNode.getOrDefault(seat.node(), List.of())) {
                if (!search.running.accountsFor(seat)) {
                    search.named.add(seat.node());
                    replicas.leftovers().doubt(row.cell());
                }
            }
        }
    }
}

package dev.tidepool.recovery;

import dev.tidepool.env.Timeouts;
import dev.tidepool.recovery.RemnantService.Finds;
import dev.tidepool.recovery.RemnantService.Search;
import dev.tidepool.roster.RosterView;
import dev.tidepool.rpc.BoundedWork;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.wire.Writable;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Puts questions about lost cells to the nodes, and remembers which failed to answer. In a recovery every node must, because
 * a cell may have moved to any of them: silence never shows that a cell is lost, only an operator's removal of its nodes.
 */
public final class RollCall {
    private static final int NODES_AT_ONCE = 16;

    final Rpc rpc;
    final RosterView roster;
    private final long patienceNs;
    private final Set<Integer> silent = new TreeSet<>();

    public RollCall(Rpc rpc, RosterView roster) {
        this(rpc, roster, Timeouts.PATIENT_NS);
    }

    RollCall(Rpc rpc, RosterView roster, long patienceNs) {
        this.patienceNs = patienceNs;
        this.rpc = rpc;
        this.roster = roster;
    }

    /** The nodes that have failed to answer. Unless there are none, no result may be acted on. */
    public List<String> silentNodes() {
        return silent.stream().map(roster::nameOf).sorted().toList();
    }

    boolean isSilent(int node) {
        return silent.contains(node);
    }

    void over(List<Integer> nodes, BiConsumer<Integer, Runnable> work, Runnable done) {
        BoundedWork.over(nodes, NODES_AT_ONCE, work, done);
    }

    /** Gives the answers of those that are not silent. */
    <Q extends Writable, R extends Writable> void askAll(
            List<Integer> nodes, Method<Q, R> method, Q request, Consumer<List<R>> done) {
        var answers = new ArrayList<R>();
        Consumer<R> note = answers::add;
        over(
                nodes,
                (node, next) -> ask(node, method, request, note.andThen(answer -> next.run()), next),
                () -> done.accept(answers));
    }

    /** Fetches every page from the cursor on, unless the node falls silent. */
    void search(int node, Method<Search, Finds> method, Search search, Consumer<Remnant> found, Runnable done) {
        Consumer<Finds> goOn = finds -> {
            finds.remnants().forEach(found);
            if (finds.cursor() == 0) {
                done.run();
            } else {
                search(node, method, new Search(search.wanted(), finds.cursor()), found, done);
            }
        };
        ask(node, method, search, goOn, done);
    }

    private <Q extends Writable, R extends Writable> void ask(
            int node, Method<Q, R> method, Q request, Consumer<R> answered, Runnable unanswered) {
        if (silent.contains(node)) {
            rpc.scheduler().soon(unanswered);
            return;
        }
        rpc.ask(List.of(node), method, Priority.BACKGROUND, request, patienceNs, reply -> {
            if (reply == null) {
                silent.add(node);
                unanswered.run();
            } else {
                answered.accept(reply);
            }
        });
    }
}

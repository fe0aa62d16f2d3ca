package dev.tidepool.driver;

import dev.tidepool.cell.Batch;
import dev.tidepool.consensus.BarWord;
import dev.tidepool.env.Timeouts;
import dev.tidepool.rpc.FanOut;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Lets members that defer a value compare their bars through its proposer, as they may not reach each other. It fetches
 * their challenges, then their words, and then gives each the words of all.
 */
final class BarRelay {
    private static final int MAX_DOUBLINGS = 3;

    private final Rpc rpc;
    private final Set<Long> cells = new HashSet<>();

    BarRelay(Rpc rpc) {
        this.rpc = rpc;
    }

    /** The proposer goes on meanwhile, and calls again if it is deferred again. Each of its {@code earlier} relays makes this one more patient, as members may be far and not dead. Returns whether one began. */
    boolean start(Route route, Batch value, Priority priority, int earlier, long roundTripNs) {
        long cell = route.cell();
        List<String> servers = value.servers();
        if (servers.isEmpty() || !cells.add(cell)) {
            return false;
        }
        long patienceNs = Math.max(Timeouts.PROMPT_NS << Math.min(earlier, MAX_DOUBLINGS), 2 * roundTripNs);
        ask(
                cell,
                route.location().nodes(),
                new BarWord.Question(List.of(), List.of(), List.of()),
                priority,
                patienceNs,
                first -> {
                    List<Long> challenges =
                            first.values().stream().map(BarWord::challenge).toList();
                    ask(
                            cell,
                            first.keySet(),
                            new BarWord.Question(servers, challenges, List.of()),
                            priority,
                            patienceNs,
                            second -> {
                                var told = new BarWord.Question(servers, challenges, List.copyOf(second.values()));
                                ask(cell, second.keySet(), told, priority, patienceNs, third -> cells.remove(cell));
                            });
                });
        return true;
    }

    private void ask(
            long cell,
            Collection<Integer> nodes,
            BarWord.Question question,
            Priority priority,
            long patienceNs,
            Consumer<Map<Integer, BarWord>> done) {
        FanOut.Asker<BarWord> asker = (node, heard) ->
                rpc.about(cell, () -> rpc.ask(List.of(node), BarWord.METHOD, priority, question, patienceNs, heard));
        FanOut.ask(rpc, List.copyOf(nodes), asker, done);
    }
}

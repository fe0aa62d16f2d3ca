package dev.tidepool.driver;

import dev.tidepool.cell.Batch;
import dev.tidepool.consensus.BarWord;
import dev.tidepool.env.Scheduler;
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
    private static final long PATIENCE_NS = 300 * Scheduler.MS;

    private final Rpc rpc;
    private final Set<Long> cells = new HashSet<>();

    BarRelay(Rpc rpc) {
        this.rpc = rpc;
    }

    /** The proposer goes on meanwhile, and calls again if it is deferred again. */
    void start(Route route, Batch value, Priority priority) {
        long cell = route.cell();
        List<String> servers = BarWord.serversOf(value);
        if (servers.isEmpty() || !cells.add(cell)) {
            return;
        }
        ask(route.location().nodes(), new BarWord.Question(List.of(), List.of(), List.of()), priority, first -> {
            List<Long> challenges =
                    first.values().stream().map(BarWord::challenge).toList();
            ask(first.keySet(), new BarWord.Question(servers, challenges, List.of()), priority, second -> {
                var told = new BarWord.Question(servers, challenges, List.copyOf(second.values()));
                ask(second.keySet(), told, priority, third -> cells.remove(cell));
            });
        });
    }

    private void ask(
            Collection<Integer> nodes,
            BarWord.Question question,
            Priority priority,
            Consumer<Map<Integer, BarWord>> done) {
        FanOut.ask(rpc, List.copyOf(nodes), BarWord.METHOD, priority, question, PATIENCE_NS, done);
    }
}

package dev.tidepool.recovery;

import dev.tidepool.catalog.Page;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Seat;
import dev.tidepool.consensus.Vote;
import dev.tidepool.env.Scheduler;
import dev.tidepool.health.Health;
import dev.tidepool.health.NodeState;
import dev.tidepool.roster.NodeRole;
import dev.tidepool.roster.RosterView;
import dev.tidepool.rpc.Rpc;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Looks for one seat of each of some cells, on the nodes that should have one. It asks a single member first, then all
 * the others, and follows former members' pointers. It changes nothing, and remembers who did not answer.
 */
public final class SeatSearch {
    private static final long PATIENCE_NS = Scheduler.SECOND;

    private final RollCall nodes;
    private final Health health;

    /**
     * A cell in which no seat was found.
     *
     * @param silent the members that may still have one
     */
    public record Unseated(String name, List<Integer> silent) {
        /** Whether it would have no majority even with all of those. */
        public boolean isLost() {
            return silent.size() < Seat.MAJORITY;
        }
    }

    /**
     * What each node has of one cell.
     *
     * @param held by node, with its pending vote applied
     * @param generations by node that has its seat, of its decided state
     * @param newest of the decided states
     */
    public record Rows(
            Map<Integer, CellState> held,
            Map<Integer, Long> generations,
            @Nullable CellState newest,
            List<Integer> answered) {
        /** Whether the node knows the same members to be decided. */
        public boolean isLevelWith(CellState state, int node) {
            return generations.getOrDefault(node, -1L) == state.generation();
        }
    }

    public SeatSearch(Rpc rpc, RosterView roster, Health health) {
        this.nodes = new RollCall(rpc, roster, PATIENCE_NS);
        this.health = health;
    }

    /** Asks only the nodes that are up, as a wait for each node of a silent zone would outlast a survey. */
    public void search(List<Page.Volume> cells, Consumer<List<Unseated>> done) {
        IntPredicate worthAsking = node -> health.state(node) == NodeState.UP;
        askNext(cells.stream().map(cell -> new Trail(cell, worthAsking, false)).toList(), done);
    }

    /** Does not stop at the first seat. {@code done} runs later, with all that was found of each cell, by its id. */
    public void gather(List<Page.Volume> cells, IntPredicate worthAsking, Consumer<Map<Long, Wreck>> done) {
        exhaust(cells, worthAsking, trail -> trail.wreck, done);
    }

    /** The same, but it keeps the nodes' answers apart. */
    public void compare(List<Page.Volume> cells, IntPredicate worthAsking, Consumer<Map<Long, Rows>> done) {
        exhaust(
                cells,
                worthAsking,
                trail -> new Rows(trail.held, trail.generations, trail.wreck.newest(), trail.answered),
                done);
    }

    private <T> void exhaust(
            List<Page.Volume> cells, IntPredicate worthAsking, Function<Trail, T> view, Consumer<Map<Long, T>> done) {
        List<Trail> trails =
                cells.stream().map(cell -> new Trail(cell, worthAsking, true)).toList();
        var found = new TreeMap<Long, T>();
        trails.forEach(trail -> found.put(trail.wreck.cell(), view.apply(trail)));
        nodes.rpc.scheduler().soon(() -> askNext(trails, unseated -> done.accept(found)));
    }

    private void askNext(List<Trail> open, Consumer<List<Unseated>> done) {
        var byNode = new TreeMap<Integer, Map<Long, Trail>>();
        for (Trail trail : open) {
            for (int node : trail.next()) {
                byNode.computeIfAbsent(node, first -> new TreeMap<>()).put(trail.wreck.cell(), trail);
            }
        }
        if (byNode.isEmpty()) {
            done.accept(open.stream().map(Trail::unseated).toList());
            return;
        }
        nodes.over(
                List.copyOf(byNode.keySet()),
                (node, next) -> ask(node, byNode.getOrDefault(node, Map.of()), next),
                () -> askNext(open.stream().filter(Trail::isOpen).toList(), done));
    }

    private void ask(int node, Map<Long, Trail> trails, Runnable done) {
        Consumer<Remnant> found = remnant -> {
            Trail trail = trails.get(remnant.cell());
            if (trail != null) {
                trail.add(remnant);
            }
        };
        nodes.search(
                node, RemnantService.BY_CELL, new RemnantService.Search(List.copyOf(trails.keySet()), 0), found, () -> {
                    if (!nodes.isSilent(node)) {
                        trails.values().forEach(trail -> trail.answered.add(node));
                    }
                    done.run();
                });
    }

    private final class Trail {
        final Wreck wreck;
        final List<Integer> answered = new ArrayList<>();
        final Map<Integer, CellState> held = new TreeMap<>();
        final Map<Integer, Long> generations = new TreeMap<>();
        private final IntPredicate worthAsking;
        private final boolean exhaustive;
        private boolean begun;

        Trail(Page.Volume cell, IntPredicate worthAsking, boolean exhaustive) {
            this.worthAsking = worthAsking;
            this.exhaustive = exhaustive;
            wreck = new Wreck(cell.name(), cell.location());
        }

        void add(Remnant remnant) {
            wreck.add(remnant);
            CellState state = remnant.replica().state();
            Vote vote = remnant.vote();
            if (exhaustive && state != null) {
                if (remnant.replica().seat(remnant.node()) != null) {
                    generations.put(remnant.node(), state.generation());
                }
                held.put(remnant.node(), vote == null ? state : vote.value().applyTo(state));
            }
        }

        List<Integer> next() {
            int most = begun || exhaustive ? Seat.PER_CELL : 1;
            begun = true;
            return unheard().stream()
                    .filter(node -> worthAsking.test(node) && !nodes.isSilent(node))
                    .limit(most)
                    .toList();
        }

        boolean isOpen() {
            return exhaustive || (wreck.survivors() == 0 && !wreck.deleted());
        }

        Unseated unseated() {
            return new Unseated(wreck.name(), unheard());
        }

        private List<Integer> unheard() {
            return wreck.lastLocation().nodes().stream()
                    .filter(node -> !answered.contains(node) && nodes.roster.role(node) != NodeRole.REMOVED)
                    .toList();
        }
    }
}

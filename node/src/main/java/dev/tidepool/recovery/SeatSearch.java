package dev.tidepool.recovery;

import dev.tidepool.catalog.Page;
import dev.tidepool.cell.CellState;
import dev.tidepool.consensus.Vote;
import dev.tidepool.env.Timeouts;
import dev.tidepool.roster.NodeRole;
import dev.tidepool.roster.RosterView;
import dev.tidepool.rpc.BoundedWork;
import dev.tidepool.rpc.Rpc;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntPredicate;

/**
 * Asks the nodes that should have seats in some cells for their rows, and follows former members' pointers. It changes
 * nothing, and remembers who did not answer.
 */
public final class SeatSearch {

    private final RollCall nodes;
    private final Glances glances;

    public SeatSearch(Rpc rpc, RosterView roster) {
        nodes = new RollCall(rpc, roster, Timeouts.SHORT_NS);
        glances = new Glances(rpc);
    }

    /** Gives the cells in which no seat is found. It glances at a single member first, and then asks all. */
    public void findUnseated(List<Page.Volume> cells, IntPredicate worthAsking, Consumer<List<Rows>> done) {
        var open = new ArrayList<Rows>();
        BiConsumer<Page.Volume, Runnable> glance =
                (cell, next) -> glances.seekSeat(cell.location(), worthAsking, found -> {
                    if (!found) {
                        open.add(new Rows(cell, false));
                    }
                    next.run();
                });
        BoundedWork.over(cells, Math.max(1, cells.size()), glance, () -> askNext(open, worthAsking, done));
    }

    /** Does not stop at the first seat. Gives all that was found of each cell, by its id. */
    public void compare(List<Page.Volume> cells, IntPredicate worthAsking, Consumer<Map<Long, Rows>> done) {
        var found = new TreeMap<Long, Rows>();
        cells.forEach(cell -> found.put(cell.location().cell(), new Rows(cell, true)));
        askNext(List.copyOf(found.values()), worthAsking, all -> done.accept(found));
    }

    private void askNext(List<Rows> open, IntPredicate worthAsking, Consumer<List<Rows>> done) {
        var byNode = new TreeMap<Integer, Map<Long, Rows>>();
        for (Rows rows : open) {
            rows.unheard().stream()
                    .filter(node -> worthAsking.test(node) && !nodes.isSilent(node))
                    .forEach(node -> byNode.computeIfAbsent(node, first -> new TreeMap<>())
                            .put(rows.wreck.cell(), rows));
        }
        if (byNode.isEmpty()) {
            done.accept(open);
            return;
        }
        nodes.over(
                List.copyOf(byNode.keySet()),
                (node, next) -> ask(node, byNode.getOrDefault(node, Map.of()), next),
                () -> askNext(open.stream().filter(Rows::isOpen).toList(), worthAsking, done));
    }

    private void ask(int node, Map<Long, Rows> cells, Runnable done) {
        Consumer<Remnant> found = remnant -> {
            Rows rows = cells.get(remnant.cell());
            if (rows != null) {
                rows.add(remnant);
            }
        };
        var search = new RemnantService.Search(List.copyOf(cells.keySet()), 0);
        nodes.search(node, RemnantService.BY_CELL, search, found, () -> {
            if (!nodes.isSilent(node)) {
                cells.values().forEach(rows -> rows.answered.add(node));
            }
            done.run();
        });
    }

    /** What the nodes have shown of one cell. */
    public final class Rows {
        private final Wreck wreck;
        private final boolean exhaustive;
        private final List<Integer> answered = new ArrayList<>();
        private final Map<Integer, CellState> held = new TreeMap<>();
        private final Map<Integer, Long> generations = new TreeMap<>();

        private Rows(Page.Volume cell, boolean exhaustive) {
            this.exhaustive = exhaustive;
            wreck = new Wreck(cell.name(), cell.location());
        }

        /** All the answers put together. */
        public Wreck merged() {
            return wreck;
        }

        /** By node, with its pending vote applied. */
        public Map<Integer, CellState> held() {
            return held;
        }

        public boolean hasAnswerOf(int node) {
            return answered.contains(node);
        }

        /** Whether the node has its seat, and knows the same members to be decided. */
        public boolean isLevelWith(CellState state, int node) {
            return generations.getOrDefault(node, -1L) == state.generation();
        }

        /** The members that may have a seat which was not shown. */
        public List<Integer> unheard() {
            return wreck.lastLocation().nodes().stream()
                    .filter(node -> !answered.contains(node) && nodes.roster.role(node) != NodeRole.REMOVED)
                    .toList();
        }

        private void add(Remnant remnant) {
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

        private boolean isOpen() {
            return exhaustive || (wreck.survivors() == 0 && !wreck.deleted());
        }
    }
}

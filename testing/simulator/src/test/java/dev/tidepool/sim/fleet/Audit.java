package dev.tidepool.sim.fleet;

import dev.tidepool.cell.CatalogEntry;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Location;
import dev.tidepool.cell.Seat;
import dev.tidepool.consensus.Standing;
import dev.tidepool.member.Replica;
import dev.tidepool.member.Replicas;
import dev.tidepool.node.Node;
import dev.tidepool.sim.check.Chronicle;
import dev.tidepool.sim.world.Machine;
import dev.tidepool.sim.world.Violation;
import dev.tidepool.sim.world.World;
import dev.tidepool.store.Table;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Looks at every node's rows with the truth in hand: nothing is dropped early, and in the end all is in order. */
final class Audit {
    private final World world;
    private final Chronicle chronicle;

    /** Cells of which a current member dropped its seat. The catalog must never name one of them. */
    private final Set<Long> abandoned = new HashSet<>();

    /** By cell: seats given up before their first state came, as a creator can outlast the shortened retention. */
    private final Map<Long, Integer> givenUp = new HashMap<>();

    Audit(World world, Chronicle chronicle) {
        this.world = world;
        this.chronicle = chronicle;
    }

    void watch(Replicas replicas) {
        chronicle.watch(replicas);
        replicas.listen(new Replicas.Listener() {
            @Override
            public void learned(Replica before, Replica after) {}

            @Override
            public void dropped(long cell, Replica before) {
                checkDrop(replicas.node(), cell, before);
            }
        });
    }

    private void checkDrop(int node, long cell, Replica row) {
        CellState state = row.state();
        if (state == null) {
            world.reach("tidied: a seat that never got a state");
            givenUp.merge(cell, 1, Integer::sum);
            return;
        }
        Location listed = catalog().get(state.cell());
        if (listed == null && !state.isSystem()) {
            world.reach(state.deleted() ? "tidied: a deleted cell" : "tidied: a cell that lost its name");
            abandoned.add(state.cell());
            return;
        }
        world.reach("tidied: a forwarding pointer");
        Violation.unless(row.grants().isEmpty(), "dropped too early: node %d had a seat in %s", node, state);
        Violation.unless(
                listed == null || listed.generation() >= state.generation(),
                "dropped too early: the catalog still has %s, and node %d pointed on to %s",
                listed,
                node,
                state);
    }

    /** The locations that the catalog's shards have decided, by cell. */
    Map<Long, Location> catalog() {
        var listed = new LinkedHashMap<Long, Location>();
        for (CellState shard : chronicle.newestOfAll()) {
            if (shard.isSystem()) {
                shard.keys().forEach((name, value) -> {
                    Location location = CatalogEntry.decode(value).location();
                    if (location != null) {
                        Violation.unless(!abandoned.contains(location.cell()), "dropped too early: %s", name);
                        listed.put(location.cell(), location);
                    }
                });
            }
        }
        return listed;
    }

    /** The first thing that repair has yet to put right, or null. */
    @Nullable
    String flaw(Cluster cluster, Disasters disasters) {
        Map<Long, Location> catalog = catalog();
        for (CellState state : chronicle.newestOfAll()) {
            Location listed = catalog.get(state.cell());
            String flaw;
            if (!state.isSystem() && listed == null) {
                flaw = awaitsLostRival(cluster, state, catalog, disasters) ? null : leftOver(cluster, state);
            } else if (!canBeSaved(state, disasters)) {
                flaw = null;
            } else if (state.deleted()) {
                flaw = "it is deleted, but keeps its name";
            } else if (listed != null && listed.generation() != state.generation()) {
                flaw = "the catalog has generation " + listed.generation();
            } else {
                flaw = badSeat(cluster, disasters, state);
            }
            if (flaw != null) {
                return flaw + ", with seats " + standings(cluster, state) + ", in " + state;
            }
        }
        return null;
    }

    /** The newest states of the catalog's shards, and of the cells that they list. */
    List<CellState> namedCells() {
        Set<Long> named = catalog().keySet();
        return chronicle.newestOfAll().stream()
                .filter(state -> state.isSystem() || named.contains(state.cell()))
                .toList();
    }

    boolean isEveryCellWhole(Cluster cluster, Disasters disasters) {
        return namedCells().stream().allMatch(state -> badSeat(cluster, disasters, state) == null);
    }

    /**
     * A cell waits for someone to vouch only if under 4 seats are proven, and under 5 are known to witnesses. Unless the
     * witnesses may lack evidence, that takes three missing seats.
     */
    boolean needsOperator(Cluster cluster, boolean evidenceMayLack) {
        return namedCells().stream()
                .map(state -> standings(cluster, newestKnown(cluster, state)))
                .anyMatch(seats -> {
                    long proven = seats.stream().filter(Standing::isProven).count();
                    return Collections.frequency(seats, Standing.VOID)
                                    >= (evidenceMayLack ? 1 : Seat.PER_CELL - Seat.MAJORITY)
                            && proven < Seat.MAJORITY
                            && proven + Collections.frequency(seats, Standing.UNWITNESSED) <= Seat.MAJORITY;
                });
    }

    /** If a power cut erased all word of a swap, it is the seats before it that must find it again. */
    private static CellState newestKnown(Cluster cluster, CellState decided) {
        return cluster.machines.stream()
                .filter(Machine::isUp)
                .map(machine -> cluster.node(machine.id).replicas().state(decided.cell()))
                .filter(Objects::nonNull)
                .max(Comparator.comparingLong(CellState::slot))
                .orElse(decided);
    }

    private static List<Standing> standings(Cluster cluster, CellState state) {
        return state.membership().seats().stream()
                .map(seat -> cluster.machine(seat.node()).standing(state.cell(), seat))
                .toList();
    }

    /** A cell that was created while nodes were silent starts with fewer than 7 disks. */
    private boolean canBeSaved(CellState state, Disasters disasters) {
        return chronicle.states(state.cell()).get(0).membership().seats().stream()
                        .filter(seat -> seat.incarnation() == 0)
                        .count()
                <= Seat.PER_CELL - Seat.MAJORITY - disasters.lost.size() - givenUp.getOrDefault(state.cell(), 0);
    }

    /** A cell that lost the race for its name is kept for as long as the winner cannot answer. */
    private boolean awaitsLostRival(
            Cluster cluster, CellState state, Map<Long, Location> catalog, Disasters disasters) {
        return !state.deleted()
                && catalog.keySet().stream()
                        .map(chronicle::newest)
                        .filter(rival -> rival.name().equals(state.name()) && !canBeSaved(rival, disasters))
                        .anyMatch(rival -> badSeat(cluster, disasters, rival) != null);
    }

    private static @Nullable String leftOver(Cluster cluster, CellState state) {
        for (Machine machine : cluster.machines) {
            if (machine.isUp() && machine.store().get(Table.REPLICAS, state.cell()) != null) {
                return "node " + machine.id + " keeps a cell that has no name";
            }
        }
        return null;
    }

    private static @Nullable String badSeat(Cluster cluster, Disasters disasters, CellState state) {
        for (Seat seat : state.membership().seats()) {
            Node node = cluster.node(seat.node());
            Replica row = node == null ? null : node.replicas().get(state.cell());
            if (node == null) {
                return seat + " is on a dead node";
            } else if (disasters.draining.contains(seat.node())) {
                return seat + " is on a draining node";
            } else if (row == null || !seat.equals(row.seat(seat.node()))) {
                return seat + " is not held";
            } else if (!node.replicas()
                    .standing(node.replicas().row(state.cell()))
                    .isProven()) {
                return seat + " has not rejoined, and was not renewed";
            } else if (!state.isAnchored() && !node.replicas().fills().in(state).isEmpty()) {
                return seat + " knows of a refill that no swap has followed";
            }
        }
        return null;
    }
}

package dev.tidepool.inspect;

import dev.tidepool.catalog.Page;
import dev.tidepool.catalog.Shards;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Location;
import dev.tidepool.cell.Seat;
import dev.tidepool.cell.Transaction;
import dev.tidepool.consensus.Standing;
import dev.tidepool.driver.Driver;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.driver.Route;
import dev.tidepool.health.Health;
import dev.tidepool.health.NodeState;
import dev.tidepool.health.Prognosis;
import dev.tidepool.member.ReplicaRow;
import dev.tidepool.member.Replicas;
import dev.tidepool.recovery.SeatSearch;
import dev.tidepool.recovery.SeatSearch.Rows;
import dev.tidepool.roster.RosterView;
import dev.tidepool.rpc.Priority;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Finds the cells that one catalog shard lists and that no node holds, or finds that none holds the shard itself. */
final class ShardAudit {
    private final Replicas replicas;
    private final RosterView roster;
    private final Health health;
    private final Driver driver;
    private final SeatSearch seats;
    private final int shard;
    private final Location location;
    private final @Nullable CellState state;

    ShardAudit(
            Replicas replicas,
            RosterView roster,
            Health health,
            Driver driver,
            SeatSearch seats,
            int shard,
            Location location) {
        this.replicas = replicas;
        this.roster = roster;
        this.health = health;
        this.driver = driver;
        this.seats = seats;
        this.shard = shard;
        this.location = location;
        state = location.nodes().contains(self()) ? stateIfSeated(location.cell()) : null;
    }

    /** One node answers for each shard: its first fit member, or its first that is up, or else any node that is. */
    boolean isMine() {
        List<Integer> fit = state == null ? List.of() : fitMembers(state);
        for (int node : fit.isEmpty() ? location.nodes() : fit) {
            if (isUp(node)) {
                return node == self();
            }
        }
        List<Integer> all = roster.nodeIds();
        for (int i = 0; i < all.size(); i++) {
            int node = all.get((shard + i) % all.size());
            if (isUp(node)) {
                return node == self();
            }
        }
        return false;
    }

    /** If not, it can look for the shard, but not at its volumes. */
    boolean hasEntries() {
        return state != null;
    }

    /** What it costs, in bytes of entries. */
    int weight() {
        return ShardCounter.LEAST_WEIGHT + (state == null ? 0 : state.keys().sizeBytes());
    }

    /** Whether the shard has been written since this audit took its entries. */
    boolean isOvertaken() {
        CellState now = replicas.state(location.cell());
        return state != null && now != null && now.slot() > state.slot();
    }

    /** Looks only at the volumes in doubt. Gives null if it could not tell. */
    void run(Predicate<Page.Volume> inDoubt, Consumer<@Nullable List<Judgement>> done) {
        if (state == null) {
            seats.findUnseated(
                    List.of(new Page.Volume(Shards.cellName(shard), location)),
                    this::isUp,
                    found -> conclude(found, done));
            return;
        }
        CellState own = state;
        search(own, inDoubt, found -> {
            // Without a quorum, this member's word for the shard is the best there is.
            if (found.isEmpty() || fitMembers(own).size() < Seat.MAJORITY) {
                conclude(found, done);
            } else {
                confirm(own, found.stream().map(cell -> cell.merged().name()).collect(Collectors.toSet()), done);
            }
        });
    }

    /** This member may have missed a deletion, a move or a recovery. */
    private void confirm(CellState own, Set<String> names, Consumer<@Nullable List<Judgement>> done) {
        var read = new Request(Transaction.READ, Priority.BACKGROUND, Inspector.PATIENCE_NS);
        driver.submit(new Route(own), read, outcome -> {
            if (outcome instanceof Outcome.Answered fresh) {
                search(fresh.state(), volume -> names.contains(volume.name()), found -> conclude(found, done));
            } else {
                done.accept(null);
            }
        });
    }

    /** Asks only the nodes that are up, as a wait for each node of a silent zone would outlast a survey. */
    private void search(CellState listing, Predicate<Page.Volume> wanted, Consumer<List<Rows>> done) {
        seats.findUnseated(
                Page.allOf(listing.keys()).stream()
                        .filter(wanted)
                        .filter(volume -> stateIfSeated(volume.location().cell()) == null)
                        .toList(),
                this::isUp,
                done);
    }

    /** A node that is up and did not answer may just be busy. */
    private void conclude(List<Rows> found, Consumer<@Nullable List<Judgement>> done) {
        List<Judgement> cells = found.stream()
                .map(cell -> Judgement.ofUnseated(cell.merged().name(), cell.unheard()))
                .toList();
        boolean sure = cells.stream()
                .allMatch(cell -> cell.now().prognosis() == Prognosis.NEEDS_RECOVERY
                        || cell.nodes().stream().noneMatch(this::isUp));
        done.accept(sure ? cells : null);
    }

    private List<Integer> fitMembers(CellState cell) {
        return cell.membership().seats().stream()
                .filter(seat -> isUp(seat.node()) && health.incarnation(seat.node()) == seat.incarnation())
                .map(Seat::node)
                .toList();
    }

    private @Nullable CellState stateIfSeated(long cell) {
        CellState state = replicas.state(cell);
        ReplicaRow row = state == null ? null : replicas.row(cell);
        return row == null || replicas.standing(row) == Standing.VOID ? null : state;
    }

    private boolean isUp(int node) {
        return health.state(node) == NodeState.UP;
    }

    private int self() {
        return replicas.node();
    }
}

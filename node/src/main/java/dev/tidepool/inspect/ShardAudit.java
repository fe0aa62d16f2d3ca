package dev.tidepool.inspect;

import dev.tidepool.catalog.Page;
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
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the cells that one catalog shard lists and that no node holds, or finds that none holds the shard itself. */
record ShardAudit(Replicas replicas, RosterView roster, Health health, Driver driver, SeatSearch seats) {
    /** One node answers for each shard: its first fit member, or its first that is up, or else any node that is. */
    boolean isMine(int shard, Location location, @Nullable CellState own) {
        List<Integer> fit = own == null ? List.of() : fitMembers(own);
        List<Integer> all = roster.nodeIds();
        Stream<Integer> others = IntStream.range(shard, shard + all.size()).mapToObj(i -> all.get(i % all.size()));
        Stream<Integer> inOrder = Stream.concat((fit.isEmpty() ? location.nodes() : fit).stream(), others);
        return inOrder.filter(this::isUp).findFirst().equals(Optional.of(replicas.node()));
    }

    /** Looks for the volumes in doubt, or for the shard if this node has no seat in it. Gives null if it could not tell. */
    void run(
            Page.Volume shard,
            @Nullable CellState own,
            Predicate<Page.Volume> inDoubt,
            Consumer<@Nullable List<Judgement>> done) {
        if (own == null) {
            seats.findUnseated(List.of(shard), this::isUp, found -> conclude(found, done));
            return;
        }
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

    @Nullable
    CellState stateIfSeated(long cell) {
        CellState state = replicas.state(cell);
        ReplicaRow row = state == null ? null : replicas.row(cell);
        return row == null || replicas.standing(row) == Standing.VOID ? null : state;
    }

    private boolean isUp(int node) {
        return health.state(node) == NodeState.UP;
    }
}

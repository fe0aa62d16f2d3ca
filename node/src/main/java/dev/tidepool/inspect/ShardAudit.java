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
import dev.tidepool.env.Scheduler;
import dev.tidepool.env.Timeouts;
import dev.tidepool.health.Health;
import dev.tidepool.health.NodeState;
import dev.tidepool.health.Prognosis;
import dev.tidepool.member.ReplicaRow;
import dev.tidepool.member.Replicas;
import dev.tidepool.recovery.SeatSearch;
import dev.tidepool.recovery.SeatSearch.Rows;
import dev.tidepool.roster.RosterView;
import dev.tidepool.rpc.BoundedWork;
import dev.tidepool.rpc.Priority;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Finds the cells that catalog shards list and that no node holds, and the shards that none holds. */
record ShardAudit(
        Replicas replicas, RosterView roster, Health health, Driver driver, SeatSearch seats, Scheduler scheduler) {
    /** One node answers for each shard: its first fit member, or its first that is up, or else any node that is. */
    boolean isMine(int shard, Location location, @Nullable CellState own) {
        List<Integer> fit = own == null ? List.of() : fitMembers(own);
        for (int node : fit.isEmpty() ? location.nodes() : fit) {
            if (isUp(node)) {
                return node == replicas.node();
            }
        }
        List<Integer> all = roster.nodeIds();
        IntStream others = IntStream.range(shard, shard + all.size()).map(i -> all.get(i % all.size()));
        return others.filter(this::isUp).findFirst().orElse(0) == replicas.node();
    }

    /** One shard's part in an audit. Without a seat in it, the shard's own cell is what is sought. */
    record Part(int shard, @Nullable CellState own, List<Page.Volume> sought) {}

    /** The volumes that a shard lists, that are wanted, and that this node does not hold itself. */
    List<Page.Volume> toSeek(CellState listing, Predicate<Page.Volume> wanted) {
        return Page.allOf(listing.keys()).stream()
                .filter(wanted)
                .filter(volume -> rowIfSeated(volume.location().cell()) == null)
                .toList();
    }

    /**
     * Gives each part the cells that were not found, or null if it could not tell. The parts share their requests. Only
     * nodes that are up are asked, as a wait for each node of a silent zone would outlast a survey.
     */
    void run(List<Part> parts, BiConsumer<Part, @Nullable List<Judgement>> judged, Runnable done) {
        List<Page.Volume> all =
                parts.stream().flatMap(part -> part.sought().stream()).toList();
        seats.findUnseated(all, this::isUp, unseated -> {
            var byName = new HashMap<String, Rows>();
            unseated.forEach(cell -> byName.put(cell.merged().name(), cell));
            BiConsumer<Part, Runnable> work = (part, next) -> judge(part, byName, found -> {
                judged.accept(part, found);
                scheduler.soon(next);
            });
            BoundedWork.over(parts, 1, work, done);
        });
    }

    private void judge(Part part, Map<String, Rows> unseated, Consumer<@Nullable List<Judgement>> done) {
        List<Rows> found = part.sought().stream()
                .map(volume -> unseated.get(volume.name()))
                .filter(Objects::nonNull)
                .toList();
        CellState own = part.own();
        // Without a quorum, this member's word for the shard is the best there is.
        if (own == null || found.isEmpty() || fitMembers(own).size() < Seat.MAJORITY) {
            conclude(found, done);
        } else {
            confirm(own, unseated.keySet(), done);
        }
    }

    /** This member may have missed a deletion, a move or a recovery. */
    private void confirm(CellState own, Set<String> names, Consumer<@Nullable List<Judgement>> done) {
        var read = new Request(Transaction.READ, Priority.BACKGROUND, Timeouts.USUAL_NS);
        driver.submit(new Route(own), read, outcome -> {
            if (outcome instanceof Outcome.Answered fresh) {
                seats.findUnseated(
                        toSeek(fresh.state(), volume -> names.contains(volume.name())),
                        this::isUp,
                        found -> conclude(found, done));
            } else {
                done.accept(null);
            }
        });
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
    ReplicaRow rowIfSeated(long cell) {
        ReplicaRow row = replicas.quarantine().callOrNull(cell, () -> replicas.row(cell));
        return row == null || replicas.standing(row) == Standing.VOID ? null : row;
    }

    private boolean isUp(int node) {
        return health.state(node) == NodeState.UP;
    }
}

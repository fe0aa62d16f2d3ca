package dev.tidepool.inspect;

import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Seat;
import dev.tidepool.consensus.Fill;
import dev.tidepool.consensus.Standing;
import dev.tidepool.env.Deadline;
import dev.tidepool.env.Pauses;
import dev.tidepool.env.Scheduler;
import dev.tidepool.health.Health;
import dev.tidepool.health.NodeState;
import dev.tidepool.member.PassPace;
import dev.tidepool.member.Replica;
import dev.tidepool.member.ReplicaRow;
import dev.tidepool.member.Replicas;
import dev.tidepool.placement.Flaws;
import dev.tidepool.placement.Flaws.Flaw;
import dev.tidepool.repair.Repair;
import dev.tidepool.roster.RosterView;
import dev.tidepool.rpc.Nothing;
import dev.tidepool.store.Store;
import dev.tidepool.store.Trust;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.topology.Site;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a node counts in its own rows for vitals and metrics: seats of earlier incarnations, badly placed cells and volumes
 * with one copy. One pass finds all three. It runs only when somebody asks, so that a promote pays nothing.
 */
final class RowCensus implements Replicas.Listener {
    private static final int SLICE_ROWS = 128;

    final SingleCopies singleCopies;

    private final Replicas replicas;
    private final Trust trust;
    private final RosterView roster;
    private final Health health;
    private final Repair repair;
    private final Scheduler scheduler;
    private final SharedWork<Nothing, Nothing> passes = new SharedWork<>(1, this::count);
    private Map<Flaw, Long> flawed = Map.of();
    private long flawsCountedAt = -1;
    private Map<Integer, Long> seatsByIncarnation = Map.of();
    private long oldSeatsCountedAt = -1;
    private int countedIn;
    private @Nullable Long visitedNs;
    private boolean counting;

    /** Whether somebody waits for old seats, who cannot make do with the last count. */
    private boolean awaited;

    /** Rises when any cell's members change. Writes, promotes and attaches leave it alone. */
    private long reseatings;

    private long attaches;

    RowCensus(Replicas replicas, RosterView roster, Health health, Repair repair, Scheduler scheduler) {
        this.replicas = replicas;
        this.roster = roster;
        this.health = health;
        this.repair = repair;
        this.scheduler = scheduler;
        trust = replicas.trust();
        singleCopies = new SingleCopies(replicas, repair, scheduler.nowNs());
        replicas.listen(this);
        replicas.fills().listen((row, before, after) -> reseatings++);
        replicas.leftovers().onChange(cell -> reseatings++);
        health.onChange(node -> flawsCountedAt = -1);
    }

    @Override
    public void learned(Replica before, Replica after) {
        CellState old = before.state();
        CellState state = Objects.requireNonNull(after.state());
        if (old == null || old.generation() != state.generation() || state.deleted()) {
            reseatings++;
        } else if (old.record().epoch() != state.record().epoch()
                && state.record().secondary() != null) {
            attaches++;
        }
    }

    @Override
    public void dropped(long cell, Replica before) {
        reseatings++;
    }

    /** Rises with each change to a seat, a copy or the roster. */
    long changes() {
        return reseatings + attaches + roster.changes();
    }

    /** As of the last pass outside a storm or a repair. */
    Map<Flaw, Long> flawedCells() {
        return flawed;
    }

    /** While a pass runs, how old the last count is. */
    @Nullable
    Long lagSeconds() {
        return counting ? (scheduler.nowNs() - singleCopies.lookedNs()) / Scheduler.SECOND : null;
    }

    /** Whether a scraper was here lately. No other count will do for it, as nodes' shares add up only if counted together. */
    boolean noteVisit() {
        boolean regular = visitedNs != null && scheduler.nowNs() - visitedNs < 2 * Scheduler.MINUTE;
        visitedNs = scheduler.nowNs();
        return regular;
    }

    /** Counts again. After {@code waitNs}, or at once amid failovers, the last count has to do for all but the old seats. */
    void refresh(long waitNs, Consumer<List<OldSeats>> done) {
        long patienceNs = repair.pacer().isAtCrest() ? 0 : waitNs;
        passes.ask(
                Nothing.NOTHING, new Deadline<>(scheduler, patienceNs, Nothing.NOTHING, ended -> countOldSeats(done)));
    }

    /** New seats are all of the running incarnation, so once that is proven and there are no old ones, this never waits. */
    void countOldSeats(Consumer<List<OldSeats>> done) {
        if (oldSeatsCountedAt == reseatings
                || (countedIn == trust.incarnation() && oldSeats().isEmpty())) {
            done.accept(oldSeats());
        } else {
            awaited = true;
            passes.ask(Nothing.NOTHING, counted -> done.accept(oldSeats()));
        }
    }

    /** Reads only the rows' heads, unless a cell has an open vote. */
    private void count(Nothing unused, Consumer<Nothing> done) {
        long startedAt = reseatings;
        int provenIn = trust.grantsProvenSeats() ? trust.incarnation() : 0;
        var seats = new TreeMap<Integer, Long>();
        var flaws = new EnumMap<Flaw, Long>(Flaw.class);
        SingleCopies.Look copies = singleCopies.new Look(scheduler.nowNs());
        Consumer<ReplicaRow> visitor = copies.andThen(row -> countSeat(row, seats));
        // Places cost the most to judge, and mean little while repair is changing them.
        boolean judgesPlaces = flawsCountedAt != changes()
                && repair.cellsInNeed() == 0
                && !repair.pace().inStorm();
        if (judgesPlaces) {
            flawsCountedAt = changes();
            visitor = visitor.andThen(flawCounter(node -> health.state(node) == NodeState.UP, flaws));
        }
        counting = true;
        pass(
                row -> row.seat() != null,
                pace(Pauses.SLICE_NS).unless(() -> !awaited && repair.pacer().isAtCrest()),
                visitor,
                () -> {
                    copies.end();
                    flawed = judgesPlaces ? flaws : flawed;
                    countedIn = provenIn;
                    seatsByIncarnation = seats;
                    oldSeatsCountedAt = startedAt;
                    counting = false;
                    awaited = false;
                    done.accept(unused);
                });
    }

    /** A cell is counted by the first of its members that is up. */
    Consumer<ReplicaRow> flawCounter(IntPredicate up, Map<Flaw, Long> counts) {
        var flaws = new Flaws(roster.nodes());
        return row -> {
            List<Integer> ids = row.seats().stream().map(Seat::node).toList();
            if (!row.deleted() && ids.stream().filter(up::test).findFirst().orElse(0) == replicas.node()) {
                CellState state = Objects.requireNonNull(row.headOnly().state());
                List<NodeInfo> members =
                        ids.stream().map(roster::node).filter(Objects::nonNull).toList();
                List<Site> copies = Stream.of(
                                state.record().primary(), state.record().secondary())
                        .filter(server -> server != null && !state.isSystem())
                        .map(roster::server)
                        .filter(Objects::nonNull)
                        .toList();
                flaws.of(members, copies).forEach(flaw -> counts.merge(flaw, 1L, Long::sum));
            }
        };
    }

    /** A refilled seat is a lost one until it is swapped. But it is worth what the disk that now holds it is. */
    private void countSeat(ReplicaRow row, Map<Integer, Long> byIncarnation) {
        if (row.deleted()) {
            return;
        }
        byIncarnation.merge(Objects.requireNonNull(row.seat()).incarnation(), 1L, Long::sum);
        Fill fill = replicas.fills().in(row).of(replicas.node());
        if (fill.seated() && trust.standing(fill.holder()) != Standing.VOID) {
            byIncarnation.merge(fill.holder(), 1L, Long::sum);
        }
    }

    private List<OldSeats> oldSeats() {
        return seatsByIncarnation.entrySet().stream()
                .map(old -> new OldSeats(old.getKey(), standingOf(old.getKey()), old.getValue()))
                .filter(old -> old.incarnation() != trust.incarnation()
                        || !old.standing().isProven())
                .toList();
    }

    private Standing standingOf(int incarnation) {
        Standing ofDisk = trust.standing(incarnation);
        return trust.hasRejoined() ? ofDisk.rejoined() : ofDisk;
    }

    /** Between the slices the loop serves everything else. */
    PassPace pace(long pauseNs) {
        return PassPace.steady(scheduler, SLICE_ROWS, pauseNs);
    }

    /** Leaves out the rows that no volume uses, unless their cells are deleted. */
    void pass(Predicate<ReplicaRow> wanted, PassPace pace, Consumer<ReplicaRow> visitor, Runnable done) {
        Store.Visitor inUse = (cell, bytes) -> {
            ReplicaRow row = ReplicaRow.of(bytes, replicas.node());
            if (row != null
                    && wanted.test(row)
                    && (row.deleted() || !replicas.leftovers().has(cell))) {
                visitor.accept(row);
            }
        };
        replicas.pass(pace, inUse, done);
    }
}

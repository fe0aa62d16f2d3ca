package dev.tidepool.inspect;

import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Seat;
import dev.tidepool.consensus.Fill;
import dev.tidepool.consensus.Standing;
import dev.tidepool.consensus.Vote;
import dev.tidepool.env.Pauses;
import dev.tidepool.env.RetryHints;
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
import dev.tidepool.roster.NodeRole;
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
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The census of a node's rows, for surveys, vitals, metrics and the proof of a drain. It passes over them in slices,
 * between which the loop serves everything else.
 */
final class Scanner implements Replicas.Listener {
    private static final int SLICE_ROWS = 128;

    /** Different scenarios at once. Whoever brings another is told to come back. */
    private static final int MAX_SCANS = 2;

    private final Replicas replicas;
    private final Trust trust;
    private final RosterView roster;
    private final Supplier<Recheck> rechecks;
    private final Health health;
    private final Repair repair;
    private final Scheduler scheduler;
    private final SharedWork<Scenario, Impact> scans = new SharedWork<>(MAX_SCANS, this::scan);
    private final SharedWork<Nothing, List<OldSeats>> tallies = new SharedWork<>(1, this::tally);
    private Map<Flaw, Long> flawed = Map.of();
    private long flawsCountedAt = -1;
    private Map<Integer, Long> seatsByIncarnation = Map.of();
    private long oldSeatsCountedAt = -1;
    private int countedIn;
    private @Nullable Finished last;

    /** Rises when any cell's members change. Writes, promotes and attaches leave it alone. */
    private long reseatings;

    private long attaches;

    private record Finished(Scenario scenario, long changes, Impact impact) {}

    Scanner(
            Replicas replicas,
            RosterView roster,
            Supplier<Recheck> rechecks,
            Health health,
            Repair repair,
            Scheduler scheduler) {
        this.health = health;
        this.repair = repair;
        this.rechecks = rechecks;
        this.replicas = replicas;
        this.trust = replicas.trust();
        this.roster = roster;
        this.scheduler = scheduler;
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

    /** A status page asks the same again and again, which costs no pass while no seat and no node has changed. */
    void assess(Scenario scenario, Consumer<Impact> done, IntConsumer busy) {
        if (last != null && last.changes() == changes() && last.scenario().equals(scenario)) {
            done.accept(last.impact());
        } else if (!scans.ask(scenario, done)) {
            busy.accept(RetryHints.BUSY_MS);
        }
    }

    private void scan(Scenario scenario, Consumer<Impact> done) {
        long changes = changes();
        var world = new World(scenario, roster, replicas.fills());
        var share = new CellCount(world, rechecks.get());
        IntPredicate up = node -> world.answers(node) && roster.role(node) != NodeRole.REMOVED;
        Runnable end = () -> {
            if (share.restsOnSeatsAlone()) {
                last = new Finished(scenario, changes, share.impact);
            }
            done.accept(share.impact);
        };
        passOverSeats(
                flawCounter(up, share.impact.flawed).andThen(row -> share.visit(row.state())), () -> share.settle(end));
    }

    /** Starts the next count, if anything has changed. */
    Map<Flaw, Long> flawedCells() {
        if (flawsCountedAt != changes()
                && repair.cellsInNeed() == 0
                && !repair.pace().inStorm()) {
            tallies.ask(Nothing.NOTHING, oldSeats -> {});
        }
        return flawed;
    }

    /** A cell is counted by the first of its members that is up. */
    private Consumer<ReplicaRow> flawCounter(IntPredicate up, Map<Flaw, Long> counts) {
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

    private long changes() {
        return reseatings + attaches + roster.changes();
    }

    /** A granted promote may stay a vote for hours. Seats are left as decided, so that one member counts the cell. */
    static CellState asVotedFor(Replicas replicas, CellState decided) {
        Vote vote = replicas.pledge(decided).highestKnown();
        CellState voted = vote == null ? decided : vote.value().applyTo(decided);
        return voted.generation() == decided.generation() ? voted : decided;
    }

    /** New seats are all of the running incarnation, so once that is proven and there are no old ones, this never scans again. */
    void countOldSeats(Consumer<List<OldSeats>> done) {
        if (oldSeatsCountedAt == reseatings
                || (countedIn == trust.incarnation() && oldSeats().isEmpty())) {
            done.accept(oldSeats());
        } else {
            tallies.ask(Nothing.NOTHING, done);
        }
    }

    /** Reads only the rows' heads. */
    private void tally(Nothing unused, Consumer<List<OldSeats>> done) {
        long startedAt = reseatings;
        flawsCountedAt = changes();
        int provenIn = trust.grantsProvenSeats() ? trust.incarnation() : 0;
        var counts = new TreeMap<Integer, Long>();
        var flaws = new EnumMap<Flaw, Long>(Flaw.class);
        Consumer<ReplicaRow> judgePlace = flawCounter(node -> health.state(node) == NodeState.UP, flaws);
        passOverSeats(judgePlace.andThen(row -> count(row, counts)), () -> {
            flawed = flaws;
            countedIn = provenIn;
            seatsByIncarnation = counts;
            oldSeatsCountedAt = startedAt;
            done.accept(oldSeats());
        });
    }

    /** A refilled seat is a lost one until it is swapped. But it is worth what the disk that now holds it is. */
    private void count(ReplicaRow row, Map<Integer, Long> byIncarnation) {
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

    private void passOverSeats(Consumer<ReplicaRow> visitor, Runnable done) {
        pass(row -> row.seat() != null, Pauses.SLICE_NS, visitor, done);
    }

    /** Leaves out the rows that no volume uses, unless their cells are deleted. */
    void pass(Predicate<ReplicaRow> wanted, long pauseNs, Consumer<ReplicaRow> visitor, Runnable done) {
        Store.Visitor inUse = (cell, bytes) -> {
            ReplicaRow row = ReplicaRow.of(bytes, replicas.node());
            if (row != null
                    && wanted.test(row)
                    && (row.deleted() || !replicas.leftovers().has(cell))) {
                visitor.accept(row);
            }
        };
        replicas.pass(PassPace.steady(scheduler, SLICE_ROWS, pauseNs), inUse, done);
    }
}

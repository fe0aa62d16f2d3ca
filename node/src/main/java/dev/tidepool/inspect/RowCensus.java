package dev.tidepool.inspect;

import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Seat;
import dev.tidepool.env.Deadline;
import dev.tidepool.env.Pauses;
import dev.tidepool.env.RetryHints;
import dev.tidepool.env.Scheduler;
import dev.tidepool.health.Health;
import dev.tidepool.health.NodeState;
import dev.tidepool.member.PassPace;
import dev.tidepool.member.ReplicaRow;
import dev.tidepool.member.Replicas;
import dev.tidepool.member.RowIndex;
import dev.tidepool.member.Selection;
import dev.tidepool.placement.Flaws.Flaw;
import dev.tidepool.repair.Repair;
import dev.tidepool.roster.NodeRole;
import dev.tidepool.roster.RosterView;
import dev.tidepool.rpc.BoundedWork;
import dev.tidepool.rpc.Nothing;
import dev.tidepool.store.Store;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * All that a node counts in its own rows for status, what-if and the metrics. It starts from the {@link KeptCounts}, and
 * reads only the rows that name a node which is not well, have one copy, or are shards. See journal/kept-counts.md.
 */
final class RowCensus {
    /** About a tenth of a millisecond, as most rows are another member's to count. */
    private static final int SLICE_ROWS = 256;

    /** Different scenarios at once. Whoever brings another is told to come back. */
    private static final int MAX_SCANS = 2;

    final KeptCounts kept;
    final SingleCopies singleCopies;
    final ShardCounter shards;

    private final Replicas replicas;
    private final RosterView roster;
    private final Health health;
    private final Repair repair;
    private final Scheduler scheduler;
    private final Supplier<Recheck> rechecks;
    private final SharedWork<Nothing, Nothing> looks = new SharedWork<>(1, this::look);
    private final SharedWork<Scenario, Impact> scans = new SharedWork<>(MAX_SCANS, this::scan);
    private @Nullable Finished last;
    private Map<Flaw, Long> flawed = Map.of();
    private Impact flawCorrections = new Impact();
    private long flawsCountedAt = -1;
    private @Nullable Long visitedNs;

    /** Rises with each change to a row's seats or use, and with each attach. Writes and promotes leave it alone. */
    private long rowChanges;

    private record Finished(Scenario scenario, long changes, Impact corrections) {}

    RowCensus(
            Replicas replicas,
            Store store,
            RosterView roster,
            Health health,
            Repair repair,
            Scheduler scheduler,
            Supplier<Recheck> rechecks) {
        this.replicas = replicas;
        this.roster = roster;
        this.health = health;
        this.repair = repair;
        this.scheduler = scheduler;
        this.rechecks = rechecks;
        kept = new KeptCounts(replicas, store, roster, this::whenDue);
        singleCopies = new SingleCopies(replicas, repair, scheduler.nowNs());
        shards = new ShardCounter(store, replicas, roster, scheduler);
        replicas.index().watch((cell, before, after) -> {
            boolean isPromote = before != null && after != null && !after.hasSecondary() && before.hasSeatsOf(after);
            rowChanges += isPromote ? 0 : 1;
        });
        replicas.fills().listen((row, before, after) -> rowChanges++);
        replicas.leftovers().onChange(cell -> rowChanges++);
        health.onChange(node -> flawsCountedAt = -1);
    }

    private long changes() {
        return rowChanges + roster.changes();
    }

    /** As of the last look outside a storm or a repair. */
    Map<Flaw, Long> flawedCells() {
        return flawed;
    }

    /** During a look, how old the last count is. */
    @Nullable
    Long lagSeconds() {
        return looks.isBusy() ? (scheduler.nowNs() - singleCopies.lookedNs()) / Scheduler.SECOND : null;
    }

    /** Whether a scraper was here lately. No other count will do for it, as nodes' shares add up only if counted together. */
    boolean noteVisit() {
        boolean regular = visitedNs != null && scheduler.nowNs() - visitedNs < 2 * Scheduler.MINUTE;
        visitedNs = scheduler.nowNs();
        return regular;
    }

    /** Looks again for the vitals. After {@code waitNs}, or at once amid failovers, the last look has to do. */
    void refresh(long waitNs, Consumer<List<OldSeats>> done) {
        long patienceNs = repair.pacer().isAtCrest() ? 0 : waitNs;
        looks.ask(
                Nothing.NOTHING, new Deadline<>(scheduler, patienceNs, Nothing.NOTHING, ended -> kept.oldSeats(done)));
    }

    private void look(Nothing unused, Consumer<Nothing> done) {
        PassPace inLulls =
                PassPace.steady(scheduler, SLICE_ROWS, Pauses.SLICE_NS).unless(repair.pacer()::isAtCrest);
        List<Consumer<Runnable>> steps = List.of(
                kept::whenCurrent,
                next -> countFlaws(inLulls, next),
                shards::whenCurrent,
                next -> singleCopies.look(inLulls, scheduler.nowNs(), next));
        BoundedWork.over(steps, 1, Consumer::accept, () -> done.accept(unused));
    }

    /** Places mean little while repair is changing them. */
    private void countFlaws(PassPace pace, Runnable done) {
        if (repair.cellsInNeed() > 0 || repair.pace().inStorm()) {
            done.run();
            return;
        }
        Runnable end = () -> kept.with(flawCorrections, all -> {
            flawed = all.flawed;
            done.run();
        });
        if (flawsCountedAt == changes()) {
            end.run();
            return;
        }
        flawsCountedAt = changes();
        flawCorrections = new Impact();
        IntPredicate up = node -> health.state(node) == NodeState.UP;
        Selection rows = replicas.index().select().naming(replicas.index().nodesUnless(seat -> up.test(seat.node())));
        replicas.pass(
                rows, pace.afterAtOnce(PassPace.FEW_ROWS), seated(row -> kept.takeBack(row, up, flawCorrections)), end);
    }

    /** Judges this node's share of the cells. A status page asks the same again and again, which reads no row while nothing changes. */
    void assess(Scenario scenario, Consumer<Impact> done, IntConsumer busy) {
        Consumer<Impact> complete = corrections -> kept.with(corrections, done);
        if (last != null && last.changes() == changes() && last.scenario().equals(scenario)) {
            complete.accept(last.corrections());
        } else if (!scans.ask(scenario, complete)) {
            busy.accept(RetryHints.BUSY_MS);
        }
    }

    private void scan(Scenario scenario, Consumer<Impact> done) {
        long changes = changes();
        kept.whenCurrent(() -> {
            var world = new World(scenario, roster, replicas.fills());
            var share = new CellCount(world, rechecks.get());
            Collection<Integer> unwell = replicas.index().nodesUnless(world::isWell);
            IntPredicate up = node -> world.answers(node) && roster.role(node) != NodeRole.REMOVED;
            boolean stopsServers = scenario.stopping().stream().anyMatch(Scope::mayCoverServers);
            Consumer<ReplicaRow> visitor = row -> {
                // Another member counts such a cell. This one only makes sure that no harm or thin margin goes unsaid.
                boolean isAnothers = row.hasSeatBeforeOwn(node -> !unwell.contains(node));
                if (!isAnothers || stopsServers || (world.needsProof() && countIn(unwell, row) > 1)) {
                    if (!row.deleted()) {
                        kept.takeBack(row, up, share.impact);
                    }
                    share.visit(row.state());
                }
            };
            replicas.pass(
                    rowsToJudge(world, stopsServers).naming(unwell),
                    this::whenDue,
                    withSeat(visitor),
                    () -> share.settle(() -> {
                        last = share.restsOnSeatsAlone() ? new Finished(scenario, changes, share.impact) : last;
                        done.accept(share.impact);
                    }));
        });
    }

    private static int countIn(Collection<Integer> nodes, ReplicaRow row) {
        int count = 0;
        for (Seat seat : row.seats()) {
            count += nodes.contains(seat.node()) ? 1 : 0;
        }
        return count;
    }

    /** Beside those that name a node which is not well. A stop of storage servers concerns rows on any nodes. */
    private Selection rowsToJudge(World world, boolean stopsServers) {
        Selection rows = replicas.index().select();
        if (world.needsProof()) {
            rows.of(RowIndex.Kind.UNSEATED);
            replicas.quarantine().cells().forEach(rows::cell);
        }
        return stopsServers ? rows.all() : rows;
    }

    /** Between the slices the loop serves everything else. */
    private void whenDue(IntConsumer slice) {
        scheduler.after(repair.pacer().isInStorm() ? Pauses.SLICE_NS : 0, () -> slice.accept(SLICE_ROWS));
    }

    private Store.Visitor seated(Consumer<ReplicaRow> visitor) {
        return withSeat(row -> {
            if (!row.deleted()) {
                visitor.accept(row);
            }
        });
    }

    /** Leaves out the rows that no volume uses, unless their cells are deleted. */
    private Store.Visitor withSeat(Consumer<ReplicaRow> visitor) {
        return (cell, bytes) -> {
            ReplicaRow row = ReplicaRow.of(bytes, replicas.node());
            if (row != null
                    && row.seat() != null
                    && (row.deleted() || !replicas.leftovers().has(cell))) {
                visitor.accept(row);
            }
        };
    }

    /** A granted promote may stay a vote for hours. Seats are left as decided, so that one member counts the cell. */
    static CellState asVotedFor(Replicas replicas, CellState decided) {
        CellState voted = replicas.asVoted(decided);
        return voted.generation() == decided.generation() ? voted : decided;
    }
}

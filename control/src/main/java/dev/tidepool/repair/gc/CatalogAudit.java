package dev.tidepool.repair.gc;

import dev.tidepool.catalog.CatalogClient;
import dev.tidepool.catalog.Entries;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Location;
import dev.tidepool.creation.Abandonment;
import dev.tidepool.driver.Route;
import dev.tidepool.env.Scheduler;
import dev.tidepool.env.Timeouts;
import dev.tidepool.member.Leftovers;
import dev.tidepool.member.Replicas;
import dev.tidepool.repair.reconfigure.CellDriver;
import dev.tidepool.repair.reconfigure.LocationPublisher;
import dev.tidepool.repair.schedule.RepairQueue;
import dev.tidepool.repair.schedule.RepairTask;
import dev.tidepool.roster.RosterView;
import dev.tidepool.rpc.BoundedWork;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Compares a row with its entry in the catalog, or a shard's with the roster, and corrects whichever is behind. A row
 * whose cell will never be named joins the {@link Leftovers}. See journal/leftovers.md.
 */
public final class CatalogAudit {

    /** Doubts gather for this long, in which a creator that is not held up claims its cell. */
    private static final long DOUBT_NS = Scheduler.SECOND / 2;

    /** Those past it are raised again. */
    private static final int MAX_DOUBTS = 1_024;

    private static final int MOST_DOUBTS_AT_ONCE = 16;

    private final Replicas replicas;
    private final Leftovers leftovers;
    private final Rpc rpc;
    private final RosterView roster;
    private final CatalogClient catalog;
    private final CellDriver driver;
    private final LocationPublisher locations;
    private final RepairQueue queue;
    private final Set<Long> doubts = new LinkedHashSet<>();

    /** What the catalog makes of a cell. */
    public enum Use {
        NAMED,
        /** It will never be named again. */
        NONE,
        UNKNOWN
    }

    /** Why a row is checked, which decides what becomes of it if the catalog does not name its cell. */
    public enum Cause {
        /** The clean-up settles that later, as a creator may yet claim the cell. */
        ROUTINE(RepairTask.CHECK_ENTRY),
        /** The same, and slow enough to correct even an entry that has only missed a renewal. */
        SCRUB(RepairTask.CHECK_ENTRY),
        /** It is settled now. A creator that has yet to claim the cell has to make another. */
        TROUBLE(RepairTask.LOOK_UP),
        /** The same, and a majority is asked even if one member names the cell, as that may have missed a deletion. */
        DOUBT(RepairTask.LOOK_UP),
        /** Its creator or a member knows that no claim will come, so a majority's word is enough. */
        ABANDONED(RepairTask.ABANDONED);

        /** For another try, if the catalog is silent. */
        private final RepairTask task;

        Cause(RepairTask task) {
            this.task = task;
        }
    }

    public CatalogAudit(
            Replicas replicas,
            Rpc rpc,
            RosterView roster,
            CatalogClient catalog,
            CellDriver driver,
            LocationPublisher locations,
            RepairQueue queue) {
        this.replicas = replicas;
        this.rpc = rpc;
        this.roster = roster;
        this.catalog = catalog;
        this.driver = driver;
        this.locations = locations;
        this.queue = queue;
        leftovers = replicas.leftovers();
        leftovers.all().forEach(cell -> queue.add(RepairTask.RETIRE, cell));
        leftovers.onDoubt(cell -> {
            if (doubts.size() < MAX_DOUBTS && doubts.add(cell) && doubts.size() == 1) {
                rpc.scheduler().after(DOUBT_NS, () -> checkDoubts(1));
            }
        });
    }

    /** It goes on only while it finds leftovers. So an outage, which puts thousands of real cells in doubt, costs one look-up. */
    private void checkDoubts(int count) {
        List<Long> cells = doubts.stream().limit(count).toList();
        List<CellState> rows = cells.stream()
                .filter(cell -> !leftovers.has(cell))
                .map(replicas::state)
                .filter(Objects::nonNull)
                .toList();
        BoundedWork.over(rows, count, (row, next) -> check(row, Cause.DOUBT, unnamed -> next.run()), () -> {
            cells.forEach(doubts::remove);
            if (!doubts.isEmpty() && cells.stream().anyMatch(leftovers::has)) {
                checkDoubts(Math.min(2 * count, MOST_DOUBTS_AT_ONCE));
            } else {
                doubts.clear();
            }
        });
    }

    /** Only looks, so a cell that is not named now may yet be. A shard counts as named. */
    public void ask(CellState row, Consumer<Use> done) {
        if (row.isSystem()) {
            done.accept(Use.NAMED);
            return;
        }
        catalog.lookUp(List.of(row.name()), false, Priority.BACKGROUND, Timeouts.USUAL_NS, reply -> {
            Entries entries = reply.answer();
            Location listed = entries == null ? null : entries.first().location();
            done.accept(
                    entries == null
                            ? Use.UNKNOWN
                            : listed != null && listed.cell() == row.cell() ? Use.NAMED : Use.NONE);
        });
    }

    /** {@code done} hears, later, whether the catalog answered that it does not name the cell. */
    public void check(CellState row, Cause cause, Consumer<Boolean> done) {
        if (row.isSystem()) {
            Location listed = driver.listed(row);
            rpc.scheduler().soon(listed == null ? () -> done.accept(false) : () -> compare(row, listed, cause, done));
            return;
        }
        boolean fresh = cause == Cause.DOUBT || cause == Cause.ABANDONED || leftovers.has(row.cell());
        catalog.lookUp(List.of(row.name()), fresh, Priority.BACKGROUND, Timeouts.USUAL_NS, reply -> {
            Entries entries = reply.answer();
            if (entries != null) {
                compare(row, entries.first().location(), cause, done);
                return;
            }
            if (cause == Cause.ABANDONED) {
                queue.retry(cause.task, row.cell()); // Its first try has no delay.
            } else {
                queue.add(cause.task, row.cell());
            }
            done.accept(false);
        });
    }

    private void compare(CellState row, @Nullable Location listed, Cause cause, Consumer<Boolean> done) {
        if (listed != null && listed.cell() == row.cell()) {
            leftovers.takeBack(row.cell());
            level(row, listed, cause, () -> done.accept(false));
        } else if (cause == Cause.ROUTINE || cause == Cause.SCRUB) {
            queue.add(RepairTask.RETIRE, row.cell());
            done.accept(true);
        } else if (cause == Cause.ABANDONED && !row.isSystem()) {
            setAside(row);
            done.accept(true);
        } else if (leftovers.has(row.cell())) {
            tellMembers(row);
            done.accept(true);
        } else {
            settle(row, use -> {
                if (use == Use.NONE) {
                    setAside(row);
                    tellMembers(row);
                } else if (use == Use.UNKNOWN) {
                    queue.add(RepairTask.LOOK_UP, row.cell());
                }
                done.accept(true);
            });
        }
    }

    private void level(CellState row, Location listed, Cause cause, Runnable done) {
        if (listed.generation() > row.generation()) {
            driver.read(new Route(row.name(), listed, null), newest -> {
                if (newest == null) {
                    queue.add(RepairTask.LOOK_UP, row.cell());
                }
                done.run();
            });
            return;
        }
        if (listed.generation() < row.generation()
                && (cause == Cause.SCRUB
                        || !listed.nodes().containsAll(row.membership().nodes()))) {
            locations.announce(row);
        }
        done.run();
    }

    private void setAside(CellState row) {
        if (replicas.get(row.cell()) != null) {
            leftovers.add(row.cell(), replicas.maySaveNames(roster.protocol()));
            queue.add(RepairTask.RETIRE, row.cell());
        }
    }

    /** They would count the cell as short of members, since this one no longer mends it. */
    private void tellMembers(CellState row) {
        rpc.tell(row.membership().nodes(), Abandonment.METHOD, Priority.BACKGROUND, new Abandonment(row.cell()));
    }

    /** It defeats a creator that has yet to claim the cell. {@code done} runs later. */
    void settle(CellState state, Consumer<Use> done) {
        if (state.isSystem()) {
            Location listed = driver.listed(state);
            if (listed != null && listed.cell() != state.cell() && listed.generation() > state.generation()) {
                askRival(state, listed, done);
            } else {
                rpc.scheduler().soon(() -> done.accept(Use.NAMED));
            }
            return;
        }
        catalog.settle(state, Priority.BACKGROUND, Timeouts.USUAL_NS, (fate, named) -> {
            switch (fate) {
                case DISOWNED -> done.accept(Use.NONE);
                case RIVALLED -> askRival(state, Objects.requireNonNull(named), done);
                case UNKNOWN -> done.accept(Use.UNKNOWN);
                case NAMED -> done.accept(Use.NAMED);
            }
        });
    }

    /**
     * A recovery seals a cell before it builds the replacement, and may claim the name any time later. So only a rival
     * that still answers shows that this cell is nobody's replacement. A sealed cell, too, stays until its own answers.
     */
    private void askRival(CellState state, Location rival, Consumer<Use> done) {
        driver.read(
                new Route(state.name(), rival, null), answer -> done.accept(answer == null ? Use.UNKNOWN : Use.NONE));
    }
}

package dev.tidepool.repair;

import dev.tidepool.catalog.Entries;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Location;
import dev.tidepool.cell.Seat;
import dev.tidepool.consensus.Install.Holding;
import dev.tidepool.env.Scheduler;
import dev.tidepool.member.Replica;
import dev.tidepool.rpc.Priority;
import dev.tidepool.store.Standing;
import dev.tidepool.store.Table;
import dev.tidepool.topology.NodeInfo;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Slowly visits every cell, to find what no event announced: an open slot, a member behind or gone, a stale catalog. */
final class Scrub {
    /** A visit wakes seven nodes, so a long period is also taken in fewer ticks: one in 6 s for 6 hours. */
    private static final long TICKS_PER_PERIOD = 3_600;

    private static final long MIN_TICK_NS = Scheduler.SECOND;
    private static final long CATALOG_NS = 2 * Scheduler.SECOND;

    /** As a node drives one row in seven, even a small one scrubs about a cell a tick. */
    private static final int MIN_ROWS_PER_TICK = Seat.PER_CELL;

    /** The other members scrub a cell this much less often, in case its first driver has no row for it. */
    private static final int OTHERS_ONE_IN = 16;

    /** While this many wait, as during a storm, the scrub does not go on. */
    private static final int MAX_WAITING = 256;

    /** Whatever else the power cut broke is mended first. */
    private static final long RENEW_AFTER_NS = 600 * Scheduler.SECOND;

    private final Parts parts;
    private final long startedNs;
    private final Steps steps;
    private final Mender mender;
    private final Outlook outlook;
    private final Agenda agenda;
    private Consumer<String> alarm = message -> {};
    private long divergent;
    private long cursor;
    private long passes;

    Scrub(Parts parts, Steps steps, Mender mender, Outlook outlook, Agenda agenda) {
        this.parts = parts;
        startedNs = parts.rpc().scheduler().nowNs();
        this.steps = steps;
        this.mender = mender;
        this.outlook = outlook;
        this.agenda = agenda;
    }

    void start(long periodNs) {
        long tickNs = Math.max(MIN_TICK_NS, periodNs / TICKS_PER_PERIOD);
        parts.rpc().scheduler().after(tickNs, () -> start(periodNs));
        if (agenda.count(chore -> chore == Chore.SCRUB) >= MAX_WAITING) {
            return;
        }
        long rows = Math.max(MIN_ROWS_PER_TICK, 1 + parts.store().size(Table.REPLICAS) * tickNs / periodNs);
        cursor = parts.store().scan(Table.REPLICAS, cursor, (int) rows, this::consider);
        passes += cursor == 0 ? 1 : 0;
    }

    void onDivergence(Consumer<String> listener) {
        alarm = listener;
    }

    long divergent() {
        return divergent;
    }

    private void consider(long cell, byte[] row) {
        Replica replica = Replica.decode(row);
        CellState state = replica.state();
        int self = parts.replicas().node();
        Seat seat = replica.seat(self);
        if (state == null || seat == null) {
            agenda.add(Chore.RETIRE, cell);
        } else if (lacksShortcuts(seat)) {
            agenda.add(Chore.RENEW, cell);
        } else if (new Checkup(state, outlook.now()).turnOf(self) == 0
                || Math.floorMod(cell + self + passes, OTHERS_ONE_IN) == 0) {
            agenda.add(Chore.SCRUB, cell);
        }
    }

    /** A seat that may have lost a promise in a power cut counts in full, but its writes take a round more. */
    private boolean lacksShortcuts(Seat seat) {
        return parts.rpc().scheduler().nowNs() - startedNs >= RENEW_AFTER_NS
                && parts.replicas().trust().standing(seat.incarnation(), seat.serial()) == Standing.INTACT;
    }

    boolean visit(CellState known, Runnable done) {
        if (known.isSystem()) {
            level(known, done);
            return true;
        }
        parts.catalog().client().lookUp(List.of(known.name()), false, Priority.BACKGROUND, CATALOG_NS, reply -> {
            Entries entries = reply.answer();
            Location listed = entries == null ? null : entries.first().location();
            if (entries != null && (known.deleted() || listed == null || listed.cell() != known.cell())) {
                agenda.add(Chore.RETIRE, known.cell());
                done.run();
                return;
            }
            if (listed != null && listed.generation() < known.generation()) {
                mender.publish(known, published -> {});
            }
            level(known, done);
        });
        return true;
    }

    private void level(CellState known, Runnable done) {
        steps.read(known, newest -> {
            // Without a quorum, a decided state still does good: members that missed their first one may make it up.
            CellState state = newest == null ? known : newest;
            var checkup = new Checkup(state, outlook.now());
            if (checkup.answering().isEmpty()) {
                done.run();
                return;
            }
            if (checkup.need() != null) {
                agenda.add(Chore.MEND_IN_DOUBT, state.cell());
            } else if (checkup.turnOf(parts.replicas().node()) == 0) {
                agenda.add(Chore.FOLLOW, state.cell());
            }
            steps.install(
                    state, checkup.answering(), (node, holding) -> judge(state, node, holding), synced -> done.run());
        });
    }

    private void judge(CellState state, int node, @Nullable Holding holding) {
        if (holding == Holding.DIVERGED) {
            divergent++;
            NodeInfo other = parts.roster().view().node(node);
            alarm.accept("node " + (other == null ? Integer.toString(node) : other.name())
                    + " holds another state for slot " + state.slot() + " of cell " + Long.toHexString(state.cell())
                    + " (" + state.name().replace("\0", "") + ")");
        } else if ((holding == Holding.ABSENT || holding == Holding.UNSEATED) && !state.deleted()) {
            agenda.add(Chore.RENEW, state.cell());
        }
    }
}

package dev.tidepool.repair.sync;

import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Seat;
import dev.tidepool.consensus.Install.Holding;
import dev.tidepool.env.Scheduler;
import dev.tidepool.member.PassPace;
import dev.tidepool.member.Replica;
import dev.tidepool.member.Replicas;
import dev.tidepool.repair.batch.Links;
import dev.tidepool.repair.detect.ClusterViewTracker;
import dev.tidepool.repair.detect.RepairNeed;
import dev.tidepool.repair.gc.CatalogAudit;
import dev.tidepool.repair.gc.CatalogAudit.Cause;
import dev.tidepool.repair.reconfigure.CellDriver;
import dev.tidepool.repair.schedule.RepairQueue;
import dev.tidepool.repair.schedule.RepairTask;
import dev.tidepool.roster.RosterView;
import dev.tidepool.store.Store;
import dev.tidepool.store.Table;
import dev.tidepool.topology.NodeInfo;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Slowly visits every cell, to find what no event announced: an open slot, a member behind or gone, a stale catalog. */
public final class Scrub {
    /** A visit wakes seven nodes, so a long period is also taken in fewer ticks: one in 6 s for 6 hours. */
    private static final long TICKS_PER_PERIOD = 3_600;

    private static final long MIN_TICK_NS = Scheduler.SECOND;

    /** As a node drives one row in seven, even a small one scrubs about a cell a tick. */
    private static final int MIN_ROWS_PER_TICK = Seat.PER_CELL;

    /** The other members scrub a cell this much less often, in case its first driver has no row for it. */
    private static final int OTHERS_ONE_IN = 16;

    /** While this many wait, as on a loaded node, the scrub does not go on. */
    private static final int MAX_WAITING = 256;

    private final Store store;
    private final Replicas replicas;
    private final Scheduler scheduler;
    private final RosterView roster;
    private final CatalogAudit audit;
    private final CellDriver driver;
    private final Links links;
    private final ClusterViewTracker cluster;
    private final RepairQueue queue;
    private Consumer<String> alarm = message -> {};
    private final Set<Long> lackedARow = new HashSet<>(0);
    private long divergent;
    private long passes;

    public Scrub(
            Store store,
            Replicas replicas,
            Scheduler scheduler,
            RosterView roster,
            CatalogAudit audit,
            CellDriver driver,
            Links links,
            ClusterViewTracker cluster,
            RepairQueue queue) {
        this.store = store;
        this.replicas = replicas;
        this.scheduler = scheduler;
        this.roster = roster;
        this.audit = audit;
        this.driver = driver;
        this.links = links;
        this.cluster = cluster;
        this.queue = queue;
    }

    public void start(long periodNs) {
        long tickNs = Math.max(MIN_TICK_NS, periodNs / TICKS_PER_PERIOD);
        PassPace ticks = slice -> scheduler.after(tickNs, () -> {
            long rows = 1 + store.size(Table.REPLICAS) * tickNs / periodNs;
            slice.accept((int) Math.max(MIN_ROWS_PER_TICK, rows));
        });
        replicas.pass(ticks.unless(() -> queue.count(RepairTask.SCRUB::equals) >= MAX_WAITING), this::consider, () -> {
            passes++;
            start(periodNs);
        });
    }

    public void onDivergence(Consumer<String> listener) {
        alarm = listener;
    }

    public long divergent() {
        return divergent;
    }

    private void consider(long cell, byte[] row) {
        Replica replica = Replica.decode(row);
        CellState state = replica.state();
        int self = replicas.node();
        Seat seat = replica.seat(self);
        if (state == null || seat == null || state.deleted()) {
            queue.add(RepairTask.RETIRE, cell);
        } else if (cluster.needsOf(state).turnOf(self) == 0
                || Math.floorMod(cell + self + passes, OTHERS_ONE_IN) == 0) {
            queue.add(RepairTask.SCRUB, cell);
        }
    }

    public boolean visit(CellState known, Runnable done) {
        if (links.hasSwampedMember(known) && awaitsMending(known)) {
            queue.retry(RepairTask.SCRUB, known.cell()); // Its swap needs that member's time more.
            return false;
        }
        // A swamped member that falls behind in a shard is sent all of it, so no shard is written needlessly.
        audit.check(known, links.hasSwampedMember(known) ? Cause.ROUTINE : Cause.SCRUB, unnamed -> {
            if (unnamed) {
                done.run();
            } else {
                level(known, done);
            }
        });
        return true;
    }

    /** A cell that never got its name must stay unused, or a recovery would take it for a rival. */
    public boolean anchor(CellState known, Runnable done) {
        Consumer<@Nullable CellState> ended = state -> {
            if (state == null) {
                queue.add(RepairTask.ANCHOR, known.cell());
            }
            done.run();
        };
        audit.ask(known, use -> {
            switch (use) {
                case NAMED -> driver.anchor(known, ended);
                case NONE -> ended.accept(known);
                case UNKNOWN -> ended.accept(null);
            }
        });
        return true;
    }

    private boolean awaitsMending(CellState state) {
        RepairTask need = cluster.needsOf(state).task();
        return need != null && need.urgent();
    }

    private void level(CellState known, Runnable done) {
        driver.read(known, newest -> {
            // Without a quorum, a decided state still does good: members that missed their first one may make it up.
            CellState state = newest == null ? known : newest;
            RepairNeed needs = cluster.needsOf(state);
            if (needs.answering().isEmpty()) {
                done.run();
                return;
            }
            if (needs.task() != null) {
                queue.add(RepairTask.MEND_IN_DOUBT, state.cell());
            } else if (needs.turnOf(replicas.node()) == 0) {
                queue.add(RepairTask.FOLLOW, state.cell());
            }
            boolean wasAbsent = lackedARow.remove(state.cell());
            links.install(
                    state,
                    needs.answering(),
                    (node, holding) -> judge(state, node, holding, wasAbsent),
                    synced -> done.run());
        });
    }

    private void judge(CellState state, int node, Holding holding, boolean wasAbsent) {
        if (holding == Holding.DIVERGED) {
            divergent++;
            NodeInfo other = roster.node(node);
            alarm.accept("node " + (other == null ? Integer.toString(node) : other.name())
                    + " holds another state for slot " + state.slot() + " of cell " + Long.toHexString(state.cell())
                    + " (" + state.name().replace("\0", "") + ")");
        } else if ((holding == Holding.ABSENT || holding == Holding.UNSEATED)
                && !state.deleted()
                && !cluster.needsOf(state).wiped().contains(node)) {
            if (wasAbsent || !state.isAnchored()) {
                queue.add(RepairTask.RENEW, state.cell());
            } else if (lackedARow.add(state.cell())) {
                queue.retry(RepairTask.SCRUB, state.cell()); // The member may have been wiped just now, and refill.
            }
        }
    }
}

package dev.tidepool.repair.detect;

import dev.tidepool.env.Alarm;
import dev.tidepool.env.Scheduler;
import dev.tidepool.health.Pacer;
import dev.tidepool.member.ReplicaRow;
import dev.tidepool.member.Replicas;
import dev.tidepool.member.RowSet;
import dev.tidepool.member.Selection;
import dev.tidepool.repair.schedule.RepairQueue;
import dev.tidepool.repair.schedule.RepairTask;
import dev.tidepool.store.Store;
import dev.tidepool.store.Table;
import java.util.HashSet;
import java.util.Set;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the cells that placement would put elsewhere. A new node may be due a seat in any cell, so it takes a pass over
 * all rows. A node that returns is due only seats in cells that were placed while it was away, and one that leaves takes
 * no pass. What that overlooks, such as a shift in the racks' shares, is left to the scrub. See journal/row-index.md.
 */
public final class MoveSearch {

    private final Replicas replicas;
    private final Store store;
    private final Scheduler scheduler;
    private final ClusterViewTracker cluster;
    private final Pacer pacer;
    private final Planner planner;
    private final RepairQueue queue;

    /** The nodes that have been offered a seat in every cell, but for those that were placed lately. */
    private final Set<Integer> weighed = new HashSet<>();

    private final Set<Integer> returned = new HashSet<>();
    private final Alarm aging = new Alarm(this::age);
    private RowSet placedLately;
    private RowSet placedBefore;
    private boolean passing;
    private boolean wanted;

    public MoveSearch(
            Replicas replicas,
            Store store,
            Scheduler scheduler,
            ClusterViewTracker cluster,
            Pacer pacer,
            Planner planner,
            RepairQueue queue) {
        this.replicas = replicas;
        this.store = store;
        this.scheduler = scheduler;
        this.cluster = cluster;
        this.pacer = pacer;
        this.planner = planner;
        this.queue = queue;
        placedLately = new RowSet(store);
        placedBefore = new RowSet(store);
        replicas.index().watch(this::rowChanged);
        cluster.onChange(this::nodesChanged);
    }

    /** The next search reads all rows. */
    public void doubtAll() {
        weighed.clear();
    }

    private void rowChanged(long cell, @Nullable ReplicaRow before, @Nullable ReplicaRow after) {
        boolean isPlaced = after != null && (before == null || after.hasSecondary() || !before.hasSeatsOf(after));
        if (isPlaced && !weighed.isEmpty()) {
            placedLately.add(cell);
            aging.after(scheduler, DetectTimes.PLACED_LATELY_NS);
        }
    }

    /** A cell may have been placed by a party that had found a node silent before this one did, so none is dropped at once. */
    private void age() {
        if (placedLately.size() > 2L * store.size(Table.REPLICAS)) {
            weighed.removeIf(node -> !cluster.now().isUsable(node));
        }
        if (returned.isEmpty() && weighed.stream().allMatch(cluster.now()::isUsable)) {
            placedBefore = placedLately;
            placedLately = new RowSet(store);
            if (placedBefore.size() > 0) {
                aging.after(scheduler, DetectTimes.PLACED_LATELY_NS);
            }
        }
    }

    private void nodesChanged(ClusterView before, ClusterView after) {
        if (after.isLaidOutOtherThan(before)) {
            doubtAll();
        }
        for (int node : after.usableChangesSince(before)) {
            if (after.isUsable(node)) {
                returned.add(node);
            } else if (passing || queue.count(RepairTask.REBALANCE::equals) > 0) {
                weighed.remove(node); // Cells that were to go to it will now stay.
            }
        }
    }

    /** Searches, if anything since the last search may call for moves. */
    public void request() {
        wanted = passing;
        ClusterView view = cluster.now();
        Set<Integer> usable = view.usableNodes();
        boolean all = !weighed.containsAll(usable);
        if (passing || (!all && returned.isEmpty())) {
            return;
        }
        // A cell does not move while a member beside its copies is held.
        Selection rows =
                replicas.index().select().of(placedLately).of(placedBefore).naming(returned);
        returned.clear();
        if (all) {
            rows.all();
            weighed.clear();
            weighed.addAll(usable);
        }
        passing = true;
        var needs = new SharedNeeds(replicas.node(), view);
        replicas.pass(rows, this::whenDue, (cell, bytes) -> visit(cell, bytes, needs), () -> {
            passing = false;
            aging.after(scheduler, DetectTimes.PLACED_LATELY_NS);
            if (wanted) {
                request();
            }
        });
    }

    private void whenDue(IntConsumer slice) {
        pacer.whenFree(Pacer.Rank.CHORE, () -> pacer.inBackground().whenDue(slice));
    }

    private void visit(long cell, byte[] bytes, SharedNeeds needs) {
        ReplicaRow row = ReplicaRow.of(bytes, replicas.node());
        if (row != null
                && row.isSeated()
                && !replicas.leftovers().has(cell)
                && needs.of(cell, row, replicas.fills().in(row)).turnOf(replicas.node()) == 0
                && planner.move(row.state(), cluster.now()) != null) {
            queue.add(RepairTask.REBALANCE, cell);
        }
    }
}

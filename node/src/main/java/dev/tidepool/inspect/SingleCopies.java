package dev.tidepool.inspect;

import dev.tidepool.cell.CellState;
import dev.tidepool.env.Scheduler;
import dev.tidepool.member.PassPace;
import dev.tidepool.member.ReplicaRow;
import dev.tidepool.member.Replicas;
import dev.tidepool.member.RowIndex;
import dev.tidepool.member.Selection;
import dev.tidepool.repair.Repair;
import dev.tidepool.repair.detect.ClusterView;
import dev.tidepool.store.Store;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * This node's share of the volumes that have no secondary. A record holds no time, so an age counts from the first look
 * that found that epoch.
 */
final class SingleCopies {
    /** A member that missed an attach would count the volume for hours, so it asks the others once it has for this long. */
    private static final long DOUBT_AFTER_NS = 60 * Scheduler.SECOND;

    /** Past so many notes, the next look reads all single copies. */
    private static final int MOST_CHANGES = 16_384;

    private final Replicas replicas;
    private final Repair repair;

    /** The oldest first. */
    private final Map<Long, Found> found = new LinkedHashMap<>();

    private final ArrayDeque<Found> undoubted = new ArrayDeque<>();
    private Set<Long> changed = new HashSet<>();

    /** The view by which the rows that have not changed were judged, or null if they must be judged again. */
    private @Nullable ClusterView judgedBy;

    private long lookedNs;

    private record Found(long cell, long epoch, long sinceNs) {}

    SingleCopies(Replicas replicas, Repair repair, long nowNs) {
        this.replicas = replicas;
        this.repair = repair;
        lookedNs = nowNs;
        replicas.index().watch((cell, before, after) -> note(cell, after));
        replicas.fills().listen((row, before, after) -> note(row.cell(), row));
        replicas.leftovers().onChange(cell -> judgedBy = null);
    }

    long count() {
        return found.size();
    }

    long oldestSeconds() {
        return found.isEmpty()
                ? 0
                : Math.max(0, lookedNs - found.values().iterator().next().sinceNs()) / Scheduler.SECOND;
    }

    long lookedNs() {
        return lookedNs;
    }

    private void note(long cell, @Nullable ReplicaRow row) {
        boolean isSingle = row != null && !row.hasSecondary();
        if (found.containsKey(cell) || (isSingle && judgedBy != null && changed.size() < MOST_CHANGES)) {
            changed.add(cell);
        } else if (isSingle) {
            judgedBy = null;
        }
    }

    /** Reads the rows that have changed since the last look, and those with a vote, which may be a granted promote. */
    void look(PassPace pace, long nowNs, Runnable done) {
        Selection rows = replicas.index().select();
        if (!repair.view().equals(judgedBy)) {
            rows.of(RowIndex.Kind.ONE_COPY);
        }
        judgedBy = repair.view();
        Set<Long> unseen = changed;
        changed = new HashSet<>();
        unseen.forEach(rows::cell);
        Store.Visitor visitor = (cell, bytes) -> {
            recount(cell, ReplicaRow.of(bytes, replicas.node()), nowNs);
            unseen.remove(cell);
        };
        replicas.passWithPledged(rows, pace, visitor, () -> {
            unseen.forEach(found::remove);
            lookedNs = nowNs;
            while (!undoubted.isEmpty() && nowNs - undoubted.peek().sinceNs() >= DOUBT_AFTER_NS) {
                Found old = undoubted.remove();
                if (old.equals(found.get(old.cell()))) {
                    repair.scrub(old.cell());
                }
            }
            done.run();
        });
    }

    private void recount(long cell, @Nullable ReplicaRow row, long nowNs) {
        CellState state = row == null || row.isSystem() || !row.isSeated()
                ? null
                : row.headOnly().state();
        boolean counts = state != null && repair.counts(state);
        if (row != null && replicas.pledge(cell, row.slot() + 1).vote() != null && counts) {
            state = RowCensus.asVotedFor(replicas, row.state());
            changed.add(cell); // The vote may lose, which changes no row.
        }
        Found before = found.get(cell);
        if (state == null || !counts || state.deleted() || state.record().secondary() != null) {
            found.remove(cell);
        } else if (before == null || before.epoch() != state.record().epoch()) {
            var single = new Found(cell, state.record().epoch(), nowNs);
            found.remove(cell);
            found.put(cell, single);
            undoubted.add(single);
        }
    }
}

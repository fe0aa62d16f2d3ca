package dev.tidepool.member;

import dev.tidepool.consensus.Fills;
import dev.tidepool.env.Invariant;
import dev.tidepool.store.Store;
import dev.tidepool.store.Table;
import java.util.Objects;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps counts of the rows in which the node has a seat and that a volume uses. A row that changes is counted out and in
 * again. Rows are judged by a view, and a new view takes only a pass over the rows that it judges differently. During
 * that pass, those before its cursor count by the new view and the others by the old. See journal/row-index.md.
 */
public final class RowSum<V> {
    /** Counts a row in with a weight of 1, or out again with -1. The rest of its arguments alone must decide how. */
    public interface Counter<V> {
        void count(ReplicaRow row, Fills fills, V view, int weight);
    }

    private final Replicas replicas;
    private final Store store;
    private final Counter<V> counter;

    private @Nullable V view;
    private @Nullable V next;
    private long cursor;

    /** @param alike whether the counter makes the same of two forms of a row */
    public RowSum(Replicas replicas, Store store, Counter<V> counter, BiPredicate<ReplicaRow, ReplicaRow> alike) {
        this.replicas = replicas;
        this.store = store;
        this.counter = counter;
        Leftovers leftovers = replicas.leftovers();
        replicas.index().watch((cell, before, after) -> {
            if (!leftovers.has(cell) && (before == null || after == null || !alike.test(before, after))) {
                changed(cell, before, fillsIn(before), after);
            }
        });
        replicas.fills().listen((row, before, after) -> {
            if (!leftovers.has(row.cell())) {
                changed(row.cell(), row, before, row);
            }
        });
        leftovers.onChange(cell -> {
            ReplicaRow row = rowOf(cell);
            changed(cell, leftovers.has(cell) ? row : null, fillsIn(row), leftovers.has(cell) ? null : row);
        });
    }

    /** The view of the last whole pass, or null before that. */
    public @Nullable V view() {
        return view;
    }

    /**
     * Goes over to another view, one at a time. The visitor sees each row after it is counted.
     *
     * @param differing must hold each row that the two views judge differently
     */
    public void pass(V wanted, Selection differing, PassPace pace, Store.Visitor visitor, Runnable done) {
        Invariant.check(next == null, "two passes count at once");
        next = wanted;
        cursor = 0;
        step(view == null ? differing.all() : differing, pace, visitor, done);
    }

    private void step(Selection rows, PassPace pace, Store.Visitor visitor, Runnable done) {
        pace.whenDue(count -> {
            cursor = replicas.scan(rows, cursor, count, (cell, bytes) -> {
                recount(cell, bytes);
                visitor.visit(cell, bytes);
            });
            if (cursor != 0) {
                step(rows, pace, visitor, done);
            } else {
                view = next;
                next = null;
                done.run();
            }
        });
    }

    private void recount(long cell, byte[] bytes) {
        if (!replicas.leftovers().has(cell) && !Objects.equals(view, next)) {
            ReplicaRow row = ReplicaRow.ifReadable(bytes, replicas.node());
            Fills fills = fillsIn(row);
            add(cell, row, fills, view, -1);
            add(cell, row, fills, next, 1);
        }
    }

    private void changed(long cell, @Nullable ReplicaRow before, Fills filledBefore, @Nullable ReplicaRow after) {
        V by = viewOf(cell);
        add(cell, before, filledBefore, by, -1);
        add(cell, after, fillsIn(after), by, 1);
    }

    private void add(long cell, @Nullable ReplicaRow row, Fills fills, @Nullable V by, int weight) {
        if (row != null && by != null && row.isSeated()) {
            try {
                counter.count(row, fills, by, weight);
            } catch (RuntimeException | AssertionError fault) {
                replicas.quarantine().add(cell, fault);
            }
        }
    }

    private @Nullable V viewOf(long cell) {
        return next != null && store.placeOf(Table.REPLICAS, cell) < cursor ? next : view;
    }

    private @Nullable ReplicaRow rowOf(long cell) {
        return ReplicaRow.ifReadable(store.get(Table.REPLICAS, cell), replicas.node());
    }

    private Fills fillsIn(@Nullable ReplicaRow row) {
        return row == null ? Fills.NONE : replicas.fills().in(row);
    }
}

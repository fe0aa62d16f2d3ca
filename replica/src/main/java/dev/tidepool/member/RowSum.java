package dev.tidepool.member;

import dev.tidepool.consensus.Fills;
import dev.tidepool.env.Invariant;
import dev.tidepool.store.Store;
import dev.tidepool.store.Table;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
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

    /** How a row is counted. With no row or no view, it is not. */
    private record Counted<V>(
            @Nullable ReplicaRow row, Fills fills, @Nullable V view) {}

    private final Replicas replicas;
    private final Store store;
    private final Counter<V> counter;

    /** The rows whose changes are not counted yet. */
    private final Map<Long, Counted<V>> deferred = new LinkedHashMap<>(0);

    private BooleanSupplier defers = () -> false;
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

    /** While the condition holds, changes are only noted. Whoever it says yes to must see to {@link #settle}. */
    public void deferWhile(BooleanSupplier condition) {
        defers = condition;
    }

    /** The view of the last whole pass, or null before that. */
    public @Nullable V view() {
        return view;
    }

    public boolean isDeferred(long cell) {
        return !deferred.isEmpty() && deferred.containsKey(cell);
    }

    public boolean hasDeferred() {
        return !deferred.isEmpty();
    }

    /** Counts up to so many of the changes that were deferred. The listener hears of each one's cell. */
    public void settle(int most, LongConsumer listener) {
        for (long cell : deferred.keySet().stream().limit(most).toList()) {
            add(cell, deferred.remove(cell), -1);
            ReplicaRow row = replicas.leftovers().has(cell) ? null : rowOf(cell);
            add(cell, new Counted<>(row, fillsIn(row), viewOf(cell)), 1);
            listener.accept(cell);
        }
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
        boolean isCounted = !replicas.leftovers().has(cell) && !isDeferred(cell);
        if (isCounted && !Objects.equals(view, next)) {
            ReplicaRow row = ReplicaRow.ifReadable(bytes, replicas.node());
            Fills fills = fillsIn(row);
            add(cell, new Counted<>(row, fills, view), -1);
            add(cell, new Counted<>(row, fills, next), 1);
        }
    }

    private void changed(long cell, @Nullable ReplicaRow before, Fills filledBefore, @Nullable ReplicaRow after) {
        if (isDeferred(cell)) {
            return;
        }
        var counted = new Counted<>(before, filledBefore, viewOf(cell));
        if (defers.getAsBoolean()) {
            deferred.put(cell, counted);
        } else {
            add(cell, counted, -1);
            add(cell, new Counted<>(after, fillsIn(after), counted.view()), 1);
        }
    }

    private void add(long cell, @Nullable Counted<V> counted, int weight) {
        if (counted != null && counted.row != null && counted.view != null && counted.row.isSeated()) {
            try {
                counter.count(counted.row, counted.fills, counted.view, weight);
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

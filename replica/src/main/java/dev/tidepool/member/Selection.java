package dev.tidepool.member;

import dev.tidepool.store.Store;
import dev.tidepool.store.Table;
import dev.tidepool.wire.Bytes;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Some of a node's rows, for {@link Replicas#pass}. Each call adds rows to it. It follows the {@link RowIndex}, so a pass
 * visits once each row that belongs to it when its place comes. It may visit others too, so the visitor must check.
 */
public final class Selection {
    private final RowIndex index;
    private final Store store;
    private final Set<Integer> nodes = new LinkedHashSet<>();
    private final Set<Integer> servers = new LinkedHashSet<>();
    private final Set<Places> others = new LinkedHashSet<>();
    private final RowSet single;
    private boolean all;

    Selection(RowIndex index, Store store) {
        this.index = index;
        this.store = store;
        single = new RowSet(store);
    }

    public Selection all() {
        all = true;
        return this;
    }

    /** The rows whose states give the node a seat. For the index's own node that is all of them. */
    public Selection naming(int node) {
        nodes.add(node);
        return node == index.self() ? all() : this;
    }

    public Selection naming(Collection<Integer> any) {
        any.forEach(this::naming);
        return this;
    }

    /** The rows whose decided states have a copy on the server. */
    public Selection ofServer(Bytes server) {
        byte[] name = server.toArray();
        servers.add(ReplicaRow.hashOf(name, 0, name.length));
        return this;
    }

    public Selection of(RowIndex.Kind kind) {
        others.add(index.rowsOf(kind));
        return this;
    }

    public Selection of(RowSet rows) {
        others.add(rows.places);
        return this;
    }

    public Selection cell(long cell) {
        single.add(cell);
        return of(single);
    }

    /** About how many rows a pass would visit. */
    public long size() {
        return sizeOf(lists());
    }

    private long sizeOf(List<Places> lists) {
        long rows = store.size(Table.REPLICAS);
        return all
                ? rows
                : Math.min(rows, lists.stream().mapToLong(Places::size).sum());
    }

    private List<Places> lists() {
        var lists = new ArrayList<>(others);
        nodes.forEach(node -> addTo(lists, index.rowsOf(node)));
        servers.forEach(server -> addTo(lists, index.rowsOfServer(server)));
        return lists;
    }

    private static void addTo(List<Places> lists, @Nullable Places rows) {
        if (rows != null) {
            lists.add(rows);
        }
    }

    /** As {@link Store#scan}. The cursor is the first place that has yet to be visited. */
    long scan(long cursor, int count, Store.Visitor visitor) {
        if (cursor < 0 || cursor >= Store.PLACES) {
            return 0; // It came in a request.
        }
        List<Places> lists = lists();
        long size = sizeOf(lists);
        long width = Math.max(1, Math.max(1, count) * Store.PLACES / Math.max(1, size));
        long end = Math.min(Store.PLACES, cursor + width);
        if (size == store.size(Table.REPLICAS)) {
            store.visit(Table.REPLICAS, (int) cursor, end, visitor);
        } else {
            IntStream.Builder places = IntStream.builder();
            lists.forEach(list -> list.forEachIn((int) cursor, end, places));
            int last = -1;
            for (int place : places.build().sorted().toArray()) {
                if (place != last) {
                    store.visit(Table.REPLICAS, place, place + 1L, visitor);
                }
                last = place;
            }
        }
        return end % Store.PLACES;
    }
}

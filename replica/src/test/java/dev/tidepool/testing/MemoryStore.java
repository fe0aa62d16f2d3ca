package dev.tidepool.testing;

import dev.tidepool.consensus.Standing;
import dev.tidepool.store.Store;
import dev.tidepool.store.Table;
import java.util.EnumMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A store whose every change is durable at once. Handing it to a new run of a node is a clean restart. */
public final class MemoryStore implements Store {
    private final Map<Table, TreeMap<Long, byte[]>> tables = new EnumMap<>(Table.class);
    private final int incarnation;
    private Standing earlier = Standing.VOID;
    private @Nullable String fault;
    private long syncLagNs;
    private long heapBytes;
    private boolean syncsHang;
    private int hungSyncs;

    public MemoryStore(int incarnation) {
        this.incarnation = incarnation;
    }

    /** A copy of the tables as they are now, opened in a new incarnation that trusts the earlier ones this far. */
    public MemoryStore reopened(int newIncarnation, Standing standing) {
        var copy = new MemoryStore(newIncarnation);
        tables.forEach((table, rows) -> copy.rows(table).putAll(rows));
        copy.earlier = standing;
        copy.heapBytes = heapBytes;
        return copy;
    }

    public void reportFault(@Nullable String why) {
        fault = why;
    }

    /** From now on nothing becomes durable. */
    public void hangSyncs() {
        syncsHang = true;
    }

    public int hungSyncs() {
        return hungSyncs;
    }

    public void reportSyncLag(long lagNs) {
        syncLagNs = lagNs;
    }

    @Override
    public byte @Nullable [] get(Table table, long key) {
        return rows(table).get(key);
    }

    @Override
    public void put(Table table, long key, byte[] value) {
        remove(table, key);
        rows(table).put(key, value);
        heapBytes += value.length;
    }

    @Override
    public void remove(Table table, long key) {
        byte[] old = rows(table).remove(key);
        heapBytes -= old == null ? 0 : old.length;
    }

    @Override
    public long heapBytes() {
        return heapBytes;
    }

    @Override
    public int size(Table table) {
        return rows(table).size();
    }

    /** The cursor is the next key, in unsigned order. */
    @Override
    public long scan(Table table, long cursor, int count, Visitor visitor) {
        int visited = 0;
        for (Map.Entry<Long, byte[]> row : rows(table).tailMap(cursor).entrySet()) {
            if (visited++ >= Math.max(1, count)) {
                return row.getKey();
            }
            visitor.visit(row.getKey(), row.getValue());
        }
        return 0;
    }

    @Override
    public int placeOf(Table table, long key) {
        return (int) (key >>> 33);
    }

    @Override
    public void visit(Table table, int fromPlace, long toPlace, Visitor visitor) {
        rows(table)
                .subMap((long) fromPlace << 33, true, (toPlace << 33) - 1, true)
                .forEach(visitor::visit);
    }

    @Override
    public void expose() {}

    @Override
    public long position() {
        return syncsHang ? 1 : 0;
    }

    @Override
    public boolean isDurable(long position) {
        return position == 0;
    }

    @Override
    public void whenDurable(Runnable task) {
        if (syncsHang) {
            hungSyncs++;
        } else {
            task.run();
        }
    }

    @Override
    public long syncLagNs() {
        return syncLagNs;
    }

    @Override
    public @Nullable String fault() {
        return fault;
    }

    @Override
    public int incarnation() {
        return incarnation;
    }

    @Override
    public Standing standing(int asked) {
        return asked == incarnation ? Standing.CURRENT : earlier;
    }

    @Override
    public void vouch() {}

    private NavigableMap<Long, byte[]> rows(Table table) {
        return tables.computeIfAbsent(table, unused -> new TreeMap<>(Long::compareUnsigned));
    }
}

package dev.tidepool.member;

import dev.tidepool.cell.Location;
import dev.tidepool.cell.Seat;
import dev.tidepool.consensus.Fill;
import dev.tidepool.env.LongMap;
import dev.tidepool.store.Store;
import dev.tidepool.store.Table;
import dev.tidepool.topology.Names;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds a node's rows by the partners and the storage servers that they name. It is built at the start, and follows each
 * write of a row. It takes about 40 bytes a row. See journal/row-index.md.
 */
public final class RowIndex {
    /** Servers share so many lists. So a search reads a row in 4,000, and a small node needs no list for each server. */
    private static final int SERVER_LISTS = 8_192;

    /** A multiple of each number of shards that a founding gives. With any other, no sum matches its shard's. */
    private static final int SHARD_KEYS = 16_384;

    /** The rows that are few, and that some work needs all of. */
    public enum Kind {
        /** It has no state, or one that cannot be read. It may concern anything, so it is in every selection. */
        BLANK,
        SHARD,
        /** The node has no seat in the cell, or the cell is deleted. */
        UNSEATED,
        /** A volume that has no secondary. */
        ONE_COPY,
        /** The cell is anchored, and the node has its last seat. */
        ANCHOR
    }

    /** Hears of each change to a row's seats, copies or use, on the path of client requests. Null is a blank row, or none. */
    public interface Watcher {
        void changed(long cell, @Nullable ReplicaRow before, @Nullable ReplicaRow after);
    }

    private final int self;
    private final Store store;
    private final KnownFills fills;
    private final LongMap<Member> members = new LongMap<>();
    private final @Nullable Places[] byServer = new Places[SERVER_LISTS];
    private final Map<Kind, Places> byKind = new EnumMap<>(Kind.class);

    /** By the shard key of their names: the digests of the cells in which this node has the first seat, added up. */
    private final LongMap<long[]> firstSeats = new LongMap<>();

    private final Set<Integer> filledNodes = new TreeSet<>();
    private final List<Watcher> watchers = new ArrayList<>();
    private final long[] oldHolders = new long[Seat.PER_CELL];
    private final long[] newHolders = new long[Seat.PER_CELL];

    /** A node that some row names. This node's own list stays empty, as it would hold nearly all rows. */
    private static final class Member {
        final int node;
        final Places rows = new Places();

        /** In pairs: an incarnation, and how many rows name it. */
        int[] counts = {};

        Member(int node) {
            this.node = node;
        }

        void addHoldersTo(List<Seat> holders) {
            for (int at = 0; at < counts.length; at += 2) {
                holders.add(new Seat(node, counts[at], 0));
            }
        }

        void count(int incarnation, int weight) {
            int at = 0;
            while (at < counts.length && counts[at] != incarnation) {
                at += 2;
            }
            if (at == counts.length) {
                counts = Arrays.copyOf(counts, at + 2);
                counts[at] = incarnation;
            }
            counts[at + 1] += weight;
            if (counts[at + 1] <= 0) {
                System.arraycopy(counts, counts.length - 2, counts, at, 2);
                counts = Arrays.copyOf(counts, counts.length - 2);
            }
        }
    }

    RowIndex(int self, Store store, KnownFills fills) {
        this.self = self;
        this.store = store;
        this.fills = fills;
        store.scan(Table.REPLICAS, 0, Integer.MAX_VALUE, (cell, row) -> written(cell, null, row));
        store.scan(Table.FILLS, 0, Integer.MAX_VALUE, (cell, row) -> note(KnownFills.allIn(row)));
        fills.listen((row, before, after) -> note(after.all()));
    }

    public void watch(Watcher watcher) {
        watchers.add(watcher);
    }

    /** An empty selection, but for the blank rows. */
    public Selection select() {
        return new Selection(this, store).of(Kind.BLANK);
    }

    /** The sum of the {@linkplain Location#digestOf digests} of one shard's volumes in which this node has the first seat. */
    public long firstSeatsIn(int shard, int shards) {
        long sum = 0;
        for (int key = shard; shards > 0 && key < SHARD_KEYS; key += shards) {
            long[] part = firstSeats.get(key);
            sum += part == null ? 0 : part[0];
        }
        return sum;
    }

    /** The other nodes that its rows name. */
    public List<Integer> partners() {
        return members.values().stream()
                .map(member -> member.node)
                .filter(node -> node != self)
                .toList();
    }

    public int countNaming(int partner) {
        Places rows = rowsOf(partner);
        return rows == null ? 0 : rows.size();
    }

    /** A seat with no serial for each node and incarnation that a state names, this node's too. Fills are left out. */
    public List<Seat> holders() {
        var holders = new ArrayList<Seat>(members.size());
        members.values().forEach(member -> member.addHoldersTo(holders));
        return holders;
    }

    public List<Seat> holdersOn(int node) {
        var holders = new ArrayList<Seat>(1);
        Member member = members.get(node);
        if (member != null) {
            member.addHoldersTo(holders);
        }
        return holders;
    }

    /** The nodes that have a holder which fails the test, or may have a fill. Rows that name none of them are all alike. */
    public Collection<Integer> nodesUnless(Predicate<Seat> isPlain) {
        if (fills.isEmpty()) {
            filledNodes.clear();
        }
        var nodes = new TreeSet<>(filledNodes);
        holders().stream().filter(isPlain.negate()).forEach(holder -> nodes.add(holder.node()));
        return nodes;
    }

    int self() {
        return self;
    }

    @Nullable
    Places rowsOf(int partner) {
        Member member = members.get(partner);
        return member == null ? null : member.rows;
    }

    Places rowsOf(Kind kind) {
        return byKind.computeIfAbsent(kind, first -> new Places());
    }

    @Nullable
    Places rowsOfServer(int nameHash) {
        return byServer[Math.floorMod(nameHash, SERVER_LISTS)];
    }

    private void note(Collection<Fill> known) {
        for (Fill fill : known) {
            filledNodes.add(fill.node());
        }
    }

    /** Null is no row. */
    void written(long cell, byte @Nullable [] old, byte @Nullable [] now) {
        ReplicaRow before = readable(old, oldHolders);
        ReplicaRow after = readable(now, newHolders);
        boolean bothRead = before != null && after != null;
        boolean sameSeats = before != null && after != null && before.hasSeatsOf(after);
        if (sameSeats && before != null && after != null && before.hasCopiesOf(after)) {
            return;
        }
        int place = store.placeOf(Table.REPLICAS, cell);
        if (!sameSeats) {
            for (int i = 0; i < Seat.PER_CELL; i++) {
                // Members mostly keep their positions, and a renewal changes only their incarnations.
                boolean moves = !bothRead || nodeOf(oldHolders[i]) != nodeOf(newHolders[i]);
                if (after != null) {
                    count(newHolders[i], place, moves, 1);
                }
                if (before != null) {
                    count(oldHolders[i], place, moves, -1);
                }
            }
        }
        if (after != null && !sameSeats) {
            note(fills.in(after).all()); // A new generation may bring its fills with it.
        }
        if (old != null) {
            list(before, place, -1);
        }
        if (now != null) {
            list(after, place, 1);
        }
        for (int i = 0; i < watchers.size(); i++) {
            watchers.get(i).changed(cell, before, after);
        }
    }

    /** Null unless the row's head can be read. Whoever reads a damaged one next quarantines it. */
    private @Nullable ReplicaRow readable(byte @Nullable [] bytes, long[] holders) {
        ReplicaRow row = ReplicaRow.ifReadable(bytes, self);
        return row != null && row.copyHolders(holders) ? row : null;
    }

    private static int nodeOf(long holder) {
        return (int) (holder >> Integer.SIZE);
    }

    private void count(long holder, int place, boolean moves, int weight) {
        int node = nodeOf(holder);
        Member member = members.get(node);
        if (member == null) {
            member = new Member(node);
            members.put(node, member);
        }
        member.count((int) holder, weight);
        if (moves && node != self) {
            change(member.rows, place, weight);
        }
        if (member.counts.length == 0) {
            members.remove(node);
        }
    }

    private void list(@Nullable ReplicaRow row, int place, int weight) {
        if (row == null) {
            change(rowsOf(Kind.BLANK), place, weight);
            return;
        }
        if (!row.isSeated()) {
            change(rowsOf(Kind.UNSEATED), place, weight);
        }
        if (row.isAnchored() && row.anchor().node() == self) {
            change(rowsOf(Kind.ANCHOR), place, weight);
        }
        if (row.isSystem()) {
            change(rowsOf(Kind.SHARD), place, weight);
            return;
        }
        if (row.isSeated() && row.firstNode() == self) {
            int key = Names.shardKey(row.name()) % SHARD_KEYS;
            long[] sum = Objects.requireNonNullElseGet(firstSeats.get(key), () -> new long[1]);
            sum[0] += weight * Location.digestOf(row.cell(), row.generation());
            firstSeats.put(key, sum);
        }
        change(listOfServer(row.primaryHash()), place, weight);
        change(row.hasSecondary() ? listOfServer(row.secondaryHash()) : rowsOf(Kind.ONE_COPY), place, weight);
    }

    private Places listOfServer(int nameHash) {
        Places rows = rowsOfServer(nameHash);
        if (rows == null) {
            rows = new Places();
            byServer[Math.floorMod(nameHash, SERVER_LISTS)] = rows;
        }
        return rows;
    }

    private static void change(Places rows, int place, int weight) {
        if (weight > 0) {
            rows.add(place);
        } else {
            rows.remove(place);
        }
    }
}

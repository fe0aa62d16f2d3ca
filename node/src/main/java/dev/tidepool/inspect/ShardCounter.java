package dev.tidepool.inspect;

import dev.tidepool.catalog.Shards;
import dev.tidepool.cell.Amend;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Folding;
import dev.tidepool.cell.Location;
import dev.tidepool.cell.Seat;
import dev.tidepool.env.Pauses;
import dev.tidepool.env.RetryHints;
import dev.tidepool.env.Scheduler;
import dev.tidepool.inspect.InspectMethods.NodeIds;
import dev.tidepool.inspect.ShardSizes.Size;
import dev.tidepool.member.PassPace;
import dev.tidepool.member.ReplicaRow;
import dev.tidepool.member.Replicas;
import dev.tidepool.member.RowIndex;
import dev.tidepool.roster.RosterView;
import dev.tidepool.rpc.Nothing;
import dev.tidepool.rpc.Responder;
import dev.tidepool.store.Store;
import dev.tidepool.store.Table;
import dev.tidepool.wire.WireReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Counts the volumes that this node's catalog shards list, and how full the shards are. */
final class ShardCounter {
    /** In bytes of entries, about a millisecond of the loop. */
    private static final int SLICE_WEIGHT = 200_000;

    private static final int SLICE_SHARDS = 8;

    /** Reading an empty shard costs about as much as this many bytes do. A small cluster has thousands of them. */
    static final int LEAST_WEIGHT = 1_000;

    private final Store store;
    private final Replicas replicas;
    private final Scheduler scheduler;
    private final RosterView roster;
    private final SharedWork<Nothing, ShardSizes> totals = new SharedWork<>(1, this::countAll);
    private final SharedWork<List<Integer>, ShardSizes> reach = new SharedWork<>(1, this::countOutOfReach);
    private Map<Long, Counted> byCell = Map.of();
    private int weight;
    private long volumesCounted;

    private record Counted(long slot, long generation, int pledgeHash, Size size, int bytesInUse) {}

    ShardCounter(Store store, Replicas replicas, RosterView roster, Scheduler scheduler) {
        this.store = store;
        this.replicas = replicas;
        this.scheduler = scheduler;
        this.roster = roster;
    }

    /** As last counted, how much of its room this node's fullest shard uses, but for tombstones that can be folded. */
    int fullestPercent() {
        int most = byCell.values().stream().mapToInt(Counted::bytesInUse).reduce(0, Math::max);
        return Math.round(100f * most / Amend.roomBytes(true));
    }

    long volumesCounted() {
        return volumesCounted;
    }

    void whenCurrent(Runnable task) {
        count(sizes -> task.run());
    }

    void count(Consumer<ShardSizes> done) {
        totals.ask(Nothing.NOTHING, done);
    }

    /**
     * Counts only the volumes that are listed on too few of the nodes that a survey can ask. A survey's totals cannot show
     * those that no member counted, since a cell that never won its name is counted in their place.
     */
    void serveOutOfReach(NodeIds present, Responder<ShardSizes> responder) {
        if (!reach.ask(present.nodes(), responder::answer)) {
            responder.busy(RetryHints.BUSY_MS);
        }
    }

    private void countOutOfReach(List<Integer> nodes, Consumer<ShardSizes> done) {
        var present = new HashSet<>(nodes);
        var sizes = new ArrayList<Size>();
        Predicate<WireReader> tooFew = listed -> listed.list(WireReader::int32).stream()
                        .filter(present::contains)
                        .count()
                < Seat.MAJORITY;
        pass((shard, row) -> sizes.add(Size.of(shard, read(row), tooFew)), () -> done.accept(new ShardSizes(sizes)));
    }

    private void countAll(Nothing unused, Consumer<ShardSizes> done) {
        var counted = new LinkedHashMap<Long, Counted>();
        pass((shard, row) -> counted.put(row.cell(), total(shard, row)), () -> {
            byCell = counted;
            done.accept(
                    new ShardSizes(counted.values().stream().map(Counted::size).toList()));
        });
    }

    /** Visits the shards that the roster has on this node. */
    private void pass(BiConsumer<Integer, ReplicaRow> visitor, Runnable done) {
        PassPace pace = slice -> {
            long pauseNs = weight < SLICE_WEIGHT ? 0 : Pauses.SLICE_NS;
            weight = weight < SLICE_WEIGHT ? weight : 0;
            scheduler.after(pauseNs, () -> slice.accept(SLICE_SHARDS));
        };
        Store.Visitor ifListed = (cell, bytes) -> {
            ReplicaRow row = replicas.quarantine().holds(cell) ? null : ReplicaRow.of(bytes, replicas.node());
            int shard = row != null && row.isSystem()
                    ? Shards.numberOf(Objects.requireNonNull(row.headOnly().state()))
                    : -1;
            Location listed = shard < 0 ? null : roster.shard(shard);
            if (row != null
                    && listed != null
                    && listed.cell() == cell
                    && listed.nodes().contains(replicas.node())) {
                visitor.accept(shard, row);
            }
        };
        replicas.pass(
                replicas.index().select().of(RowIndex.Kind.SHARD), pace.afterAtOnce(SLICE_SHARDS), ifListed, done);
    }

    /** Reads the shard again only after a vote or a decision in it. */
    private Counted total(int shard, ReplicaRow row) {
        Counted known = byCell.get(row.cell());
        int pledgeHash = Arrays.hashCode(store.get(Table.PLEDGES, row.cell()));
        if (known != null
                && known.slot() == row.slot()
                && known.generation() == row.generation()
                && known.pledgeHash() == pledgeHash) {
            return known;
        }
        CellState state = read(row);
        int bytesInUse = state.keys().sizeBytes() - Folding.tombstoneBytes(state.keys());
        Size size = Size.of(shard, state, entry -> true);
        volumesCounted += size.volumes();
        return new Counted(row.slot(), row.generation(), pledgeHash, size, bytesInUse);
    }

    private CellState read(ReplicaRow row) {
        CellState decided = row.state();
        weight += LEAST_WEIGHT + decided.keys().sizeBytes();
        return RowCensus.asVotedFor(replicas, decided);
    }
}

package dev.tidepool.inspect;

import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Seat;
import dev.tidepool.consensus.Fill;
import dev.tidepool.consensus.Fills;
import dev.tidepool.consensus.Standing;
import dev.tidepool.env.Invariant;
import dev.tidepool.inspect.Impact.Count;
import dev.tidepool.member.PassPace;
import dev.tidepool.member.ReplicaRow;
import dev.tidepool.member.Replicas;
import dev.tidepool.member.RowSum;
import dev.tidepool.placement.Flaws;
import dev.tidepool.roster.RosterListener;
import dev.tidepool.roster.RosterView;
import dev.tidepool.rpc.Nothing;
import dev.tidepool.store.Store;
import dev.tidepool.store.Table;
import dev.tidepool.store.Trust;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.topology.Site;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/**
 * What a node would count if all nodes were well, kept from change to change. Each cell then falls to its first seat, and
 * is whole. A count for any other state of the nodes starts from this, and corrects it by the rows that name those that
 * are not well. All rows are read only for the first count, and after labels have changed.
 */
final class KeptCounts {
    private final Replicas replicas;
    private final RosterView roster;
    private final PassPace pace;
    private final RowSum<Share> sum;
    private final SharedWork<Nothing, Nothing> passes = new SharedWork<>(1, this::countAll);
    private final Map<Integer, Long> seatsByGranter = new TreeMap<>();
    private final Map<Integer, Long> seatsByRefiller = new TreeMap<>();
    private boolean relabelled = true;

    /** The cells that fall to this node, judged by the labels of one time. Once those change, it is of no more use. */
    private record Share(Flaws flaws, Impact impact) {}

    KeptCounts(Replicas replicas, Store store, RosterView roster, PassPace pace) {
        this.replicas = replicas;
        this.roster = roster;
        this.pace = pace;
        sum = new RowSum<>(
                replicas,
                store,
                this::count,
                (before, after) -> before.hasSeatsOf(after) && (!isFirst(after) || before.hasCopiesOf(after)));
        roster.listen(new RosterListener() {
            @Override
            public void nodeChanged(NodeInfo node) {
                relabelled = true;
            }

            @Override
            public void serversChanged() {
                relabelled = true;
            }
        });
    }

    /** Runs the task at once, unless all rows must be read first. Labels that change meanwhile are left for the next call. */
    void whenCurrent(Runnable task) {
        passes.ask(Nothing.NOTHING, counted -> task.run());
    }

    private void countAll(Nothing unused, Consumer<Nothing> done) {
        if (relabelled) {
            relabelled = false;
            var share = new Share(new Flaws(roster.nodes()), new Impact());
            sum.pass(share, replicas.index().select().all(), pace, (cell, row) -> {}, () -> done.accept(unused));
        } else {
            done.accept(unused);
        }
    }

    /** The seats of earlier incarnations, and those of this one if it is in doubt. It waits only for the first count. */
    void oldSeats(Consumer<List<OldSeats>> done) {
        if (sum.view() == null) {
            whenCurrent(() -> oldSeats(done));
            return;
        }
        Trust trust = replicas.trust();
        // A refilled seat is worth what the disk that now holds it is. Unless its cell is anchored, it is also a lost
        // one.
        var seats = new TreeMap<>(seatsByRefiller);
        seats.keySet().removeIf(holder -> trust.standing(holder) == Standing.VOID);
        seatsByGranter.forEach((incarnation, count) -> seats.merge(incarnation, count, Long::sum));
        done.accept(seats.entrySet().stream()
                .map(old -> new OldSeats(old.getKey(), standingOf(old.getKey()), old.getValue()))
                .filter(old -> old.incarnation() != trust.incarnation()
                        || !old.standing().isProven())
                .toList());
    }

    private Standing standingOf(int incarnation) {
        Standing ofDisk = replicas.trust().standing(incarnation);
        return replicas.trust().hasRejoined() ? ofDisk.rejoined() : ofDisk;
    }

    /** The kept counts with these corrections. Amid a count of all rows they are in flux, so it waits for that. */
    void with(Impact corrections, Consumer<Impact> done) {
        whenCurrent(() -> {
            var all = new Impact();
            all.add(share().impact());
            all.add(corrections);
            done.accept(all.withoutDeficits());
        });
    }

    /** Takes back what the kept counts say of the row. If this node is its first that is up, its flaws count all the same. */
    void takeBack(ReplicaRow row, IntPredicate up, Impact corrections) {
        boolean fallsHere =
                row.seats().stream().mapToInt(Seat::node).filter(up).findFirst().orElse(0) == replicas.node();
        if (isFirst(row)) {
            countWhole(row, corrections, -1);
        }
        if (isFirst(row) != fallsHere) {
            countFlaws(row, share().flaws(), corrections, fallsHere ? 1 : -1);
        }
    }

    /** Counts all rows anew, at once. The kept counts must be the same, if they are current. */
    void check() {
        if (relabelled || passes.isBusy()) {
            return;
        }
        var anew = new Impact();
        var seats = new TreeMap<Integer, Long>();
        replicas.scan(Table.REPLICAS, 0, Integer.MAX_VALUE, (cell, bytes) -> {
            ReplicaRow row = ReplicaRow.ifReadable(bytes, replicas.node());
            if (row != null && row.isSeated() && !replicas.leftovers().has(cell)) {
                countGranted(row, replicas.fills().in(row), seats, 1);
                countIfFirst(row, new Share(new Flaws(roster.nodes()), anew), 1);
            }
        });
        Invariant.check(
                seats.equals(seatsByGranter) && anew.hasCountsOf(share().impact()),
                "the kept counts of status are wrong");
    }

    private Share share() {
        return Objects.requireNonNull(sum.view());
    }

    private boolean isFirst(ReplicaRow row) {
        return row.firstNode() == replicas.node();
    }

    private void count(ReplicaRow row, Fills fills, Share share, int weight) {
        countGranted(row, fills, seatsByGranter, weight);
        Fill fill = fills.of(replicas.node());
        if (fill.seated()) {
            add(seatsByRefiller, fill.holder(), weight);
        }
        countIfFirst(row, share, weight);
    }

    private void countGranted(ReplicaRow row, Fills fills, Map<Integer, Long> seats, int weight) {
        if (!row.isAnchored() || !fills.of(replicas.node()).seated()) {
            add(seats, Objects.requireNonNull(row.seat()).incarnation(), weight);
        }
    }

    private void countIfFirst(ReplicaRow row, Share share, int weight) {
        if (isFirst(row)) {
            countWhole(row, share.impact(), weight);
            countFlaws(row, share.flaws(), share.impact(), weight);
        }
    }

    private static void add(Map<Integer, Long> counts, int key, long weight) {
        counts.merge(key, weight, (count, more) -> count + more == 0 ? null : count + more);
    }

    private static void countWhole(ReplicaRow row, Impact impact, int weight) {
        impact.count(Count.SLACK_3, weight);
        impact.count(Count.VOLUMES, row.isSystem() ? 0 : weight);
    }

    private void countFlaws(ReplicaRow row, Flaws flaws, Impact impact, long weight) {
        CellState state = Objects.requireNonNull(row.headOnly().state());
        List<NodeInfo> members = state.membership().nodes().stream()
                .map(roster::node)
                .filter(Objects::nonNull)
                .toList();
        List<Site> copies = Stream.of(state.record().primary(), state.record().secondary())
                .filter(server -> server != null && !state.isSystem())
                .map(roster::server)
                .filter(Objects::nonNull)
                .toList();
        flaws.of(members, copies).forEach(flaw -> impact.flawed.merge(flaw, weight, Long::sum));
    }
}

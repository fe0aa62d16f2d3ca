package dev.tidepool.roster;

import dev.tidepool.cell.Seat;
import dev.tidepool.env.Timeouts;
import dev.tidepool.gossip.Entry;
import dev.tidepool.gossip.Pull;
import dev.tidepool.rpc.BoundedWork;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.topology.NodeInfo;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Makes an operator's changes. One is confirmed when 4 nodes have synced it, and gossip takes it from there. A change
 * is not atomic: one that is not confirmed may have been made in part, and can safely be made again.
 */
public final class RosterEditor {
    /** How many nodes a bar may miss. Any one more include a node that has it, and so does any quorum of a cell. */
    public static final int MOST_MISSED = Seat.MAJORITY - 1;

    /** A change is sent again, with higher versions, if a node knows a later one. Only a rival makes that repeat. */
    private static final int MAX_ROUNDS = 5;

    private static final String CONTESTED = "someone else keeps changing the same entries of the roster";

    /** A dead zone of the largest cluster then costs two timeouts. */
    private static final int NODES_AT_ONCE = 512;

    private final Rpc rpc;
    private final RosterReader reader;
    private final Consumer<NodeInfo> addressBook;

    /** The network must know the addresses of the seeds. {@code addressBook} hears of the other nodes. */
    public RosterEditor(Rpc rpc, List<Integer> seeds, Consumer<NodeInfo> addressBook) {
        this.rpc = rpc;
        this.reader = new RosterReader(rpc, seeds);
        this.addressBook = addressBook;
        reader.view().followNodes(addressBook);
    }

    /** The editor's copy, which holds its confirmed changes. */
    public RosterReader reader() {
        return reader;
    }

    /**
     * How a change ended.
     *
     * @param problem why it is not confirmed, or null
     * @param unreached the nodes that may lack what they are to {@linkplain RosterChange#enforce enforce}, until gossip
     *     brings it
     */
    public record Applied(@Nullable String problem, Set<Integer> unreached) {}

    /** Changes the roster of a founded cluster. {@code done} hears null, or why the change is not confirmed. */
    public void apply(RosterChange change, Consumer<@Nullable String> done) {
        applyAndReport(change, applied -> done.accept(applied.problem()));
    }

    public void applyAndReport(RosterChange change, Consumer<Applied> done) {
        reader.fetch(Timeouts.PATIENT_NS, fetched -> {
            if (!fetched) {
                done.accept(new Applied(
                        "no node gave its roster: the nodes are unreachable, or the cluster is not founded yet",
                        Set.of()));
                return;
            }
            writeEverywhere(change, change.enforcedKeys(reader.view()), 1, done);
        });
    }

    /**
     * {@code done} hears whether every later {@link RosterReader#fetchFresh} will find the reservation. If so, the
     * editor's copy also has each change that had reached all but three nodes when the reservation was saved.
     */
    public void reserve(Reservation reservation, Consumer<Boolean> done) {
        Upload upload = toKeepers(List.of(reservation.entry(false)));
        upload.start(() -> BoundedWork.over(
                upload.savedOn(),
                Upload.COPIES,
                (node, next) -> reader.fetchFrom(node, result -> next.run()),
                () -> done.accept(
                        upload.shortfall() == null && upload.savedOn().stream().noneMatch(reader::lastFetchFailed))));
    }

    /** Notes that an unbar has succeeded, so that a repeat leaves the volumes' epochs alone. */
    public void finish(List<Reservation> finished, Runnable done) {
        toKeepers(finished.stream().map(each -> each.entry(true)).toList()).start(done);
    }

    private Upload toKeepers(List<Entry> entries) {
        var keepers = new ArrayList<>(Keepers.of(reader.view().nodes()));
        keepers.sort(Comparator.comparing(reader::lastFetchFailed));
        return new Upload(rpc, entries, false, keepers).onlyToKnownNodes();
    }

    /**
     * Has each node save its own removal, and tells {@code done} which did not. It must come before anyone else hears: bars
     * pass over a removed node, which must by then have stopped answering for them.
     */
    public void dismiss(List<Integer> nodes, Consumer<Set<Integer>> done) {
        saveOnEach(
                nodes, node -> List.of(RosterChange.removalEntry(node)), (unreached, newer) -> done.accept(unreached));
    }

    private void writeEverywhere(RosterChange change, Set<Long> enforced, int round, Consumer<Applied> done) {
        write(change, false, 1, problem -> {
            if (problem != null || enforced.isEmpty()) {
                done.accept(new Applied(problem, Set.of()));
                return;
            }
            saveOnEveryNode(enforced, (unreached, newer) -> {
                // An earlier change that the first four nodes have not heard of would undo this one.
                reader.view().ledger.merge(newer);
                if (newer.isEmpty()) {
                    done.accept(new Applied(null, unreached));
                } else if (round < MAX_ROUNDS) {
                    writeEverywhere(change, enforced, round + 1, done);
                } else {
                    done.accept(new Applied(CONTESTED, Set.of()));
                }
            });
        });
    }

    /** {@code done} hears of the nodes that were not reached, and of the entries that others preferred. */
    private void saveOnEveryNode(Set<Long> keys, BiConsumer<Set<Integer>, List<Entry>> done) {
        RosterView view = reader.view();
        List<Entry> entries = keys.stream()
                .sorted()
                .map(key -> Objects.requireNonNull(view.ledger.get(key)))
                .toList();
        saveOnEach(view.nodeIds(), node -> entries, done);
    }

    private void saveOnEach(
            List<Integer> nodes, IntFunction<List<Entry>> entries, BiConsumer<Set<Integer>, List<Entry>> done) {
        var unreached = new TreeSet<Integer>();
        var newer = new ArrayList<Entry>();
        BiConsumer<Integer, Runnable> save = (node, next) -> {
            var upload = new Upload(rpc, entries.apply(node), false, List.of(node));
            upload.start(() -> {
                if (upload.shortfall() != null) {
                    unreached.add(node);
                }
                newer.addAll(upload.newer());
                next.run();
            });
        };
        BoundedWork.over(nodes, NODES_AT_ONCE, save, () -> done.accept(unreached, newer));
    }

    /**
     * Gives a new cluster its first roster, which makes its nodes ready. If a seed has a roster already, this is just
     * {@link #apply}.
     *
     * @param protocol the level that a new cluster starts at, which all its nodes must have
     */
    public void found(RosterChange change, int protocol, Consumer<@Nullable String> done) {
        foundUnlessFounded(0, change, protocol, done);
    }

    private void foundUnlessFounded(int seed, RosterChange change, int protocol, Consumer<@Nullable String> done) {
        if (seed == reader.seeds().size()) {
            write(change.raiseProtocol(protocol), true, 1, done);
            return;
        }
        reader.fetchFrom(reader.seeds().get(seed), result -> {
            if (result == Pull.Result.LEVEL) {
                write(change, false, 1, done);
            } else {
                foundUnlessFounded(seed + 1, change, protocol, done);
            }
        });
    }

    private void write(RosterChange change, boolean founds, int round, Consumer<@Nullable String> done) {
        RosterView view = reader.view();
        String refusal = change.refusal(view);
        if (refusal != null) {
            done.accept(refusal);
            return;
        }
        change.nodes().stream().filter(node -> view.node(node.id()) == null).forEach(addressBook);
        List<Entry> entries = change.entries(view);
        var upload = new Upload(rpc, entries, founds, holders(change));
        upload.start(() -> {
            view.ledger.merge(upload.newer());
            if (upload.shortfall() != null) {
                done.accept(upload.shortfall());
            } else if (upload.newer().stream().allMatch(entry -> Kind.of(entry) == Kind.SHARD)) {
                view.ledger.merge(entries);
                done.accept(null);
            } else if (round < MAX_ROUNDS) {
                write(change, false, round + 1, done);
            } else {
                done.accept(CONTESTED);
            }
        });
    }

    private List<Integer> holders(RosterChange change) {
        var nodes = new ArrayList<>(reader.view().nodes());
        nodes.addAll(change.nodes());
        return Upload.order(reader.remainingSeeds(), nodes);
    }
}

package dev.tidepool.inventory;

import dev.tidepool.catalog.Contacts;
import dev.tidepool.cell.Seat;
import dev.tidepool.env.Deadline;
import dev.tidepool.env.Scheduler;
import dev.tidepool.env.Timeouts;
import dev.tidepool.roster.RosterEditor;
import dev.tidepool.roster.RosterView;
import dev.tidepool.roster.ServerAddress;
import dev.tidepool.rpc.Nothing;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.rpc.TimeOfDay;
import dev.tidepool.topology.Names;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.volumes.Volumes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Lists volumes and storage servers, for any party, and has a node bar and remove servers. Each callback runs once, later.
 */
public class Inventory {
    private static final long AWAIT_NODES_NS = 5 * Scheduler.MS;

    final Rpc rpc;
    final RosterEditor editor;
    final Volumes volumes;
    private final Supplier<List<NodeInfo>> nodes;
    private final List<Integer> seeds;
    private final Set<Integer> silent = new TreeSet<>();

    /** What can be done to a server. */
    public enum Change {
        BAR,
        UNBAR,
        REMOVE
    }

    /** The constructor of one kind of inventory. */
    public interface Maker {
        Inventory make(
                Rpc rpc,
                Contacts contacts,
                Supplier<List<NodeInfo>> nodes,
                List<Integer> seeds,
                Consumer<NodeInfo> addressBook);
    }

    /** {@code nodes} is empty until the party knows them. {@code addressBook} hears of those that the roster names. */
    public Inventory(
            Rpc rpc,
            Contacts contacts,
            Supplier<List<NodeInfo>> nodes,
            List<Integer> seeds,
            Consumer<NodeInfo> addressBook) {
        this(rpc, new Volumes(rpc, contacts, 0), nodes, seeds, addressBook);
    }

    /** The volumes are its own, or a listing would push out the routes that failovers need. */
    Inventory(
            Rpc rpc,
            Volumes volumes,
            Supplier<List<NodeInfo>> nodes,
            List<Integer> seeds,
            Consumer<NodeInfo> addressBook) {
        this.rpc = rpc;
        this.volumes = volumes;
        this.nodes = nodes;
        this.seeds = seeds;
        this.editor = new RosterEditor(rpc, seeds, addressBook);
        editor.reader().alsoAsk(() -> nodes.get().stream().map(NodeInfo::id).toList());
    }

    /** A volume that meets the query from the first page to the last is on one of them, if all are complete. */
    public void list(VolumeQuery query, long timeoutNs, Consumer<VolumePage> done) {
        list(query, timeoutNs, UnaryOperator.identity(), done);
    }

    /** As {@link #list}, for one who reads each name anyway. The page has no records, and may have further names. */
    public void listNames(VolumeQuery query, long timeoutNs, Consumer<VolumePage> done) {
        list(query, timeoutNs, Listing::withoutReads, done);
    }

    private void list(VolumeQuery query, long timeoutNs, UnaryOperator<Listing> kind, Consumer<VolumePage> done) {
        List<NodeInfo> known = nodes.get();
        if (!known.isEmpty()) {
            kind.apply(new Listing(rpc, volumes, known, silent, query, timeoutNs, done))
                    .start();
        } else if (timeoutNs > AWAIT_NODES_NS) {
            rpc.scheduler().after(AWAIT_NODES_NS, () -> list(query, timeoutNs - AWAIT_NODES_NS, kind, done));
        } else {
            rpc.scheduler().soon(() -> done.accept(VolumePage.UNANSWERED));
        }
    }

    public List<NodeInfo> nodes() {
        return nodes.get();
    }

    public Rpc rpc() {
        return rpc;
    }

    /** They keep no routes. */
    public Volumes volumes() {
        return volumes;
    }

    /**
     * Finds out whether each cell under the prefix has a quorum without these nodes. {@code doubtful} hears of the volumes
     * that some member still knows with too many of them.
     */
    public void canDoWithout(Set<Integer> missed, String prefix, Consumer<String> doubtful, Consumer<Boolean> done) {
        VolumeQuery none = VolumeQuery.ALL.withPrefix(prefix).onServer(Names.standInFor(""));
        Listing.QuorumCheck others = (read, timeoutNs, ended) -> ended.accept(
                read.membership().nodes().stream().filter(missed::contains).count() < Seat.MAJORITY);
        new Listing(
                        rpc,
                        volumes,
                        nodes(),
                        new TreeSet<>(missed),
                        none,
                        Timeouts.PATIENT_NS,
                        page -> done.accept(page.complete()))
                .discounting(missed, List.of(), others)
                .onPassedOver((name, read) -> doubtful.accept(name))
                .start();
    }

    /** {@code done} hears the empty text if the server has no address, and null if no node answers. */
    public void address(String server, long timeoutNs, Consumer<@Nullable String> done) {
        var asked = new ArrayList<>(
                nodes().isEmpty() ? seeds : nodes().stream().map(NodeInfo::id).toList());
        Collections.rotate(asked, rpc.random().nextInt(asked.size()));
        var query = new ServerAddress.Query(server, null);
        rpc.ask(
                asked,
                ServerAddress.METHOD,
                Priority.CLIENT,
                query,
                timeoutNs,
                found -> done.accept(found == null ? null : found.address()));
    }

    /** Start with the empty name. */
    public void servers(String after, long timeoutNs, Consumer<ServerPage> done) {
        fetch(timeoutNs, fetched -> done.accept(fetched ? ServerPage.of(roster(), after) : ServerPage.UNANSWERED));
    }

    /**
     * It begins only in time, and while its caller {@code waits}. Once it has begun it runs on.
     *
     * @param version the server's, as its caller saw it. The change is {@link ServerChange#STALE} if it would undo one
     *     that was made since. Null stands for the version that it first reads
     */
    public void make(
            Change change,
            String server,
            @Nullable String version,
            BooleanSupplier waits,
            long timeoutNs,
            Consumer<ServerChange> done) {
        long deadlineNs = rpc.scheduler().nowNs() + timeoutNs;
        fetch(timeoutNs, fetched -> {
            if (!fetched) {
                done.accept(ServerChange.UNANSWERED);
                return;
            }
            long leftNs = Math.max(0, deadlineNs - rpc.scheduler().nowNs());
            begin(change, server, version, waits, new Deadline<>(rpc.scheduler(), leftNs, ServerChange.LATE, done));
        });
    }

    /** One node gets the order, as two would be rivals. The version keeps a late copy from undoing a later change. */
    void begin(
            Change change,
            String server,
            @Nullable String version,
            BooleanSupplier waits,
            Deadline<ServerChange> done) {
        editor.reader().fetchFresh(Scheduler.SECOND, fresh -> {
            String seen = Objects.requireNonNullElse(version, roster().serverVersion(server));
            List<Integer> few = TimeOfDay.fewOf(roster().nodeIds(), rpc.random());
            rpc.askWhoever(few, TimeOfDay.METHOD, Priority.CLIENT, Nothing.NOTHING, done.leftNs(), (node, time) -> {
                if (time == null || !waits.getAsBoolean() || done.leftNs() <= 0) {
                    done.accept(ServerChange.LATE);
                    return;
                }
                var order = new ServerOrder(rpc.random().nextLong(), change, server, seen, done.leftNs());
                rpc.ask(
                        List.of(node),
                        ServerOrder.METHOD,
                        Priority.CLIENT,
                        order,
                        done.leftNs(),
                        ended -> done.accept(ended == null ? ServerChange.LATE : ended.change()));
            });
        });
    }

    void fetch(long timeoutNs, Consumer<Boolean> done) {
        editor.reader()
                .fetch(
                        Math.min(timeoutNs, Timeouts.PATIENT_NS),
                        new Deadline<>(rpc.scheduler(), timeoutNs, false, done));
    }

    RosterView roster() {
        return editor.reader().view();
    }
}

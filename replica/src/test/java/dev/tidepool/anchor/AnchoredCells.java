package dev.tidepool.anchor;

import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.Batch;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Command;
import dev.tidepool.cell.Seat;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.consensus.Asker;
import dev.tidepool.consensus.Consensus;
import dev.tidepool.consensus.Offer;
import dev.tidepool.driver.Driver;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.driver.Route;
import dev.tidepool.driver.Shortcut;
import dev.tidepool.env.Claims;
import dev.tidepool.member.Acceptor;
import dev.tidepool.member.AcceptorService;
import dev.tidepool.member.Pledge;
import dev.tidepool.member.Replicas;
import dev.tidepool.member.Seating;
import dev.tidepool.retry.DroppedReceipts;
import dev.tidepool.roster.Protocol;
import dev.tidepool.rpc.Denial;
import dev.tidepool.rpc.Dispatcher;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.store.LogStore;
import dev.tidepool.testing.Leaders;
import dev.tidepool.testing.SimHost;
import dev.tidepool.testing.SimStorage;
import dev.tidepool.testing.SimWorld;
import dev.tidepool.topology.Site;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Volumes with primary "east" and secondary "west" on nodes 1 to 7, with real logs. Nodes 1 and 2 share east's rack, and 3
 * and 4 west's. Node 7 is the anchor.
 */
public final class AnchoredCells extends SimWorld implements Anchor.Surroundings {
    public static final long CELL = 1;
    public static final int ANCHOR = 7;
    public static final Action WEST_PROMOTES = new Action.Promote("west", 1);
    public static final Action EAST_PROMOTES = new Action.Promote("east", 1);
    public static final List<Integer> NODES = List.of(1, 2, 3, 4, 5, 6, 7);

    public final List<String> alarms = new ArrayList<>();

    private final Map<Integer, SimStorage> disks = new HashMap<>();
    private final Map<Integer, Member> members = new HashMap<>();
    private int lastClient = 100;

    /** One run of a node. */
    public final class Member {
        public final SimHost host;
        final LogStore store;
        public final Replicas replicas;
        final Acceptor acceptor;
        final Seating seating;
        public final Dispatcher dispatcher;
        final Anchor anchor;
        private final Rpc rpc;
        public final Set<Claims> revoked = new HashSet<>();

        private Member(int node) {
            host = network.start(node);
            store = disk(node).open(host);
            replicas = new Replicas(node, store);
            replicas.quarantine().containWith((consequence, fault) -> alarms.add(consequence), host);
            acceptor = new Acceptor(store, replicas);
            seating = new Seating(store, replicas);
            dispatcher = new Dispatcher(host, host, random.split());
            dispatcher.checkCredentialsWith(claims -> revoked.contains(claims) ? Denial.REVOKED : null);
            new AcceptorService(acceptor, replicas).serve(dispatcher);
            seating.serve(dispatcher);
            rpc = rpc(host);
            anchor = new Anchor(replicas, acceptor, rpc, dispatcher, AnchoredCells.this);
            var receipts = new DroppedReceipts(replicas, store, () -> Protocol.LATEST);
            receipts.serve(dispatcher);
            Leaders.serve(replicas, acceptor, anchor, receipts, rpc, dispatcher);
        }

        /** As a node does that has rounds under way. */
        public void sendBundles() {
            rpc.tell(NODES, Bundle.METHOD, Priority.CLIENT, new Bundle(replicas.node(), null, List.of()));
        }

        public CellState state() {
            return replicas.state(CELL);
        }

        public Pledge pledge() {
            return replicas.pledge(state());
        }
    }

    /** How a lean round has gone so far. */
    static final class Ending implements Shortcut.Listener {
        boolean began;
        boolean twoPhases;

        @Nullable
        CellState decided;

        @Override
        public void decided(CellState state) {
            decided = state;
        }

        @Override
        public void useTwoPhases() {
            twoPhases = true;
        }

        boolean isOver() {
            return !began || twoPhases || decided != null;
        }
    }

    AnchoredCells(long seed) {
        this(seed, 1, true);
    }

    public AnchoredCells(long seed, int cells, boolean anchored) {
        super(seed);
        NODES.forEach(this::start);
        List<Long> ids = LongStream.range(CELL, CELL + cells).boxed().toList();
        Rpc operator = rpc(++lastClient);
        List<Offer.Granted> grants = NODES.stream()
                .map(node -> this.<Offer.Granted>await(done -> operator.ask(
                        List.of(node), Consensus.OFFER, Priority.CLIENT, new Offer(ids, List.of()), SECOND, done)))
                .toList();
        for (int i = 0; i < cells; i++) {
            int at = i;
            List<Seat> seats = grants.stream()
                    .map(granted -> granted.seats().get(at).orElseThrow())
                    .toList();
            CellState first = CellState.first(ids.get(i), seats, "v" + i, new VolumeRecord(1, "east", "west"));
            NODES.forEach(node -> member(node).seating.install(anchored ? first.anchored() : first));
        }
        NODES.forEach(node -> member(node).store.whenDurable(() -> {}));
        clock.runFor(100 * MS);
    }

    public Member member(int node) {
        return members.get(node);
    }

    public SimStorage disk(int node) {
        return disks.computeIfAbsent(node, unused -> new SimStorage(1, node, random));
    }

    /** Kills the node's process, if it has one. */
    public void start(int node) {
        members.put(node, new Member(node));
    }

    public void reboot(int... nodes) {
        for (int node : nodes) {
            kill(node);
            disk(node).losePower();
            start(node);
        }
    }

    public void kill(int... nodes) {
        IntStream.of(nodes).forEach(node -> member(node).host.kill());
    }

    Batch valueOf(Action action) {
        return new Batch(List.of(new Command(random.nextLong() | 1, 1_000_000 + clock.nowNs(), action)));
    }

    Ending propose(Action action) {
        return propose(ANCHOR, CELL, action, Asker.NODE);
    }

    Ending propose(int node, long cell, Action action, Asker asker) {
        var ending = new Ending();
        Member member = member(node);
        Priority priority = action instanceof Action.Promote ? Priority.FAILOVER : Priority.CLIENT;
        ending.began =
                member.anchor.decide(member.replicas.state(cell), valueOf(action), List.of(asker), priority, ending);
        return ending;
    }

    Ending read(int node) {
        var ending = new Ending();
        ending.began = member(node).anchor.confirm(member(node).state(), false, List.of(), Priority.CLIENT, ending);
        return ending;
    }

    Ending finish(Ending ending) {
        clock.runUntil(ending::isOver, 10 * SECOND);
        return ending;
    }

    /** Has a caller with the cluster key run two phases. */
    public Outcome.Answered drive(Action action) {
        return (Outcome.Answered) this.<Outcome>await(done -> submit(rpc(++lastClient), action, done));
    }

    void submit(Rpc rpc, Action action, Consumer<Outcome> done) {
        CellState state = member(ANCHOR).state();
        new Driver(rpc, (route, priority) -> {})
                .submit(new Route("v0", state.location(), state.record()), Request.of(action, 10 * SECOND), done);
    }

    public List<Integer> voters() {
        return NODES.stream()
                .filter(node -> member(node).pledge().vote() != null)
                .toList();
    }

    public <T> T await(Consumer<Consumer<T>> start) {
        return answersWithin(20 * SECOND, start).get(0);
    }

    @Override
    public Site siteOfNode(int node) {
        return new Site("zone", node <= 2 ? "east" : node <= 4 ? "west" : "rack-" + node);
    }

    @Override
    public Site siteOfServer(String server) {
        return new Site("zone", server);
    }
}

package dev.tidepool.driver;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Location;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.consensus.Consensus;
import dev.tidepool.consensus.Install;
import dev.tidepool.consensus.Offer;
import dev.tidepool.env.Scheduler;
import dev.tidepool.member.Acceptor;
import dev.tidepool.member.AcceptorService;
import dev.tidepool.member.Replicas;
import dev.tidepool.member.Seating;
import dev.tidepool.rpc.Dispatcher;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.testing.Callers;
import dev.tidepool.testing.Leaders;
import dev.tidepool.testing.MemoryStore;
import dev.tidepool.testing.SimWorld;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Many clients, and seven slow nodes that hold every cell and each anchor a seventh. A refusal costs a node as much as an answer. */
final class Crowd extends SimWorld {
    static final int CELLS = 4_000;
    static final long TIMEOUT_NS = 10 * Scheduler.SECOND;
    private static final long READ_NS = 60_000;
    private static final long SEND_NS = 140_000;

    /** A read is one packet in and one out at its leader. The seven serve 170% of this if their rounds share many packets. */
    static final int CAPACITY_PER_SECOND = 15_000;

    /** The same for writes. */
    static final int WRITES_PER_SECOND = 7_000;

    /** The reads that one node can answer, even with no round. */
    static final int OF_ONE_NODE = (int) (Scheduler.SECOND / (READ_NS + SEND_NS));

    static final List<Integer> NODES = List.of(1, 2, 3, 4, 5, 6, 7);

    /** The members of any cell from {@link #CELLS} up, which nobody can reach. */
    private static final List<Integer> CUT_OFF = List.of(11, 12, 13, 14, 15, 16, 17);

    private static final VolumeRecord FIRST = new VolumeRecord(1, "east", "west");

    final List<BusyLoop> loops = new ArrayList<>();
    final List<Dispatcher> dispatchers = new ArrayList<>();
    final List<MemoryStore> disks = new ArrayList<>();
    long timeoutNs = TIMEOUT_NS;
    private final List<Submitter> drivers = new ArrayList<>();
    private final long originNs;
    private boolean retrying;
    private long lateNs;

    /** How one operation ended. Times count from the end of the set-up. */
    record Ended(long startNs, long endNs, Outcome outcome) {
        boolean answered() {
            return outcome instanceof Outcome.Answered;
        }

        long waitNs() {
            return answered() ? endNs - startNs : Long.MAX_VALUE;
        }
    }

    Crowd(long seed, int clients) {
        super(seed);
        for (int node : NODES) {
            var loop = new BusyLoop(network.start(node), READ_NS, SEND_NS);
            var disk = new MemoryStore(node);
            var dispatcher = new Dispatcher(loop, loop, random.split());
            var replicas = new Replicas(node, disk);
            var acceptor = new Acceptor(disk, replicas);
            new AcceptorService(acceptor, replicas).serve(dispatcher);
            Leaders.serveWithAnchor(replicas, acceptor, disk, new Rpc(loop, loop, random.split()), dispatcher);
            new Seating(disk, replicas).serve(dispatcher);
            loops.add(loop);
            dispatchers.add(dispatcher);
            disks.add(disk);
        }
        for (int client = 0; client < clients; client++) {
            drivers.add(Callers.on(rpc(100 + client)));
        }
        createCells(rpc(99));
        loops.forEach(loop -> loop.received = 0);
        originNs = clock.nowNs();
    }

    private void createCells(Rpc rpc) {
        var offer = new Offer(LongStream.range(0, CELLS).boxed().toList(), List.of());
        var granted = new ArrayList<Offer.Granted>();
        for (int node : NODES) {
            rpc.ask(List.of(node), Consensus.OFFER, Priority.BACKGROUND, offer, TIMEOUT_NS, granted::add);
            clock.runFor(20 * Scheduler.MS);
        }
        var install = new Install(IntStream.range(0, CELLS)
                .mapToObj(cell -> CellState.first(
                        cell,
                        membersOf(cell).stream()
                                .map(node ->
                                        granted.get(node - 1).seats().get(cell).orElseThrow())
                                .toList(),
                        "v",
                        FIRST))
                .map(CellState::anchored)
                .toList());
        rpc.tell(NODES, Consensus.INSTALL, Priority.BACKGROUND, install);
        clock.runFor(20 * Scheduler.MS);
    }

    private List<Integer> membersOf(int cell) {
        var members = new ArrayList<>(NODES);
        Collections.rotate(members, cell);
        return members;
    }

    int anyClient() {
        return random.nextInt(drivers.size());
    }

    int anyCell() {
        return random.nextInt(CELLS);
    }

    /** Starts operations at random times between two moments. The list fills as they end. */
    List<Ended> stream(int fromMs, int toMs, int count, IntSupplier client, IntSupplier cell, Supplier<Action> action) {
        var ended = new ArrayList<Ended>();
        for (int i = 0; i < count; i++) {
            long startNs = random.nextLong(fromMs * Scheduler.MS, toMs * Scheduler.MS + 1);
            clock.after(startNs, () -> {
                Submitter driver = drivers.get(client.getAsInt());
                int id = cell.getAsInt();
                var route = new Route("v", new Location(id, 0, id < CELLS ? membersOf(id) : CUT_OFF), FIRST);
                submit(
                        driver,
                        route,
                        Request.of(action.get(), timeoutNs),
                        outcome -> ended.add(new Ended(startNs, clock.nowNs() - originNs, outcome)));
            });
        }
        return ended;
    }

    /** One client asks again as soon as it is answered, until that time. */
    List<Ended> oneAfterAnother(int toMs, int client, int cell, Supplier<Action> action) {
        var ended = new ArrayList<Ended>();
        var route = new Route("v", new Location(cell, 0, membersOf(cell)), FIRST);
        new Object() {
            void next() {
                long startNs = clock.nowNs() - originNs;
                if (startNs < toMs * Scheduler.MS) {
                    drivers.get(client).submit(route, Request.of(action.get(), timeoutNs), outcome -> {
                        ended.add(new Ended(startNs, clock.nowNs() - originNs, outcome));
                        next();
                    });
                }
            }
        }.next();
        return ended;
    }

    /** From now on, whoever is refused asks again when the hint says, however often that takes. */
    void retryAsHinted() {
        retryWithin(0);
    }

    /** As {@link #retryAsHinted}, but each caller is late by up to so much, so that retries seldom share a round. */
    void retryWithin(long lateNs) {
        this.lateNs = lateNs;
        retrying = true;
    }

    private void submit(Submitter driver, Route route, Request request, Consumer<Outcome> done) {
        driver.submit(route, request, outcome -> {
            if (retrying && outcome instanceof Outcome.NotApplied refused && refused.retryAfterNs() > 0) {
                long waitNs = refused.retryAfterNs() + (lateNs == 0 ? 0 : random.nextLong(lateNs));
                clock.after(waitNs, () -> submit(driver, route, request, done));
            } else {
                done.accept(outcome);
            }
        });
    }

    void run() {
        clock.runUntil(clock::idle, 6 * TIMEOUT_NS);
    }

    /** Answers a second, over the first seconds. */
    static long goodput(List<Ended> ended, int seconds) {
        return ended.stream()
                        .filter(each -> each.answered() && each.endNs() < seconds * Scheduler.SECOND)
                        .count()
                / seconds;
    }

    static long percentileMs(List<Ended> ended, int percent) {
        long[] waitsNs = ended.stream().mapToLong(Ended::waitNs).sorted().toArray();
        return waitsNs[(waitsNs.length - 1) * percent / 100] / Scheduler.MS;
    }
}

package dev.tidepool.antientropy;

import dev.tidepool.antientropy.SyncRequest.Known;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Seat;
import dev.tidepool.env.Scheduler;
import dev.tidepool.health.Health;
import dev.tidepool.health.NodeState;
import dev.tidepool.health.Returns;
import dev.tidepool.member.Replica;
import dev.tidepool.member.ReplicaRow;
import dev.tidepool.member.Replicas;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.store.Store;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Takes what is newer from the other members of a node's cells, in bulk by partner. A partner that is silent is not
 * waited for, and is asked when it returns.
 */
public final class PartnerSync {
    /** About a millisecond of the loop. */
    private static final int SLICE_ROWS = 1_024;

    /** The pass over the table waits while this many questions do, at some 40 bytes each. */
    private static final int MOST_QUEUED = 128 * 1024;

    private static final long FIRST_ANSWER_NS = 800 * Scheduler.MS;

    /** A partner that has answered is busy, and not dead. */
    private static final long LATER_ANSWER_NS = 3 * Scheduler.SECOND;

    private static final long PROBE_NS = 200 * Scheduler.MS;
    private static final long PROBE_EVERY_NS = Scheduler.SECOND;

    /** Each round for partners that are back costs a pass, and those of a zone return one after another. */
    private static final int PAUSE_PER_PASS = 10;

    /** A node that returns is asked by all that missed it, who must not come at once. */
    private static final long PAUSE_NS_PER_PARTNER = 5 * Scheduler.MS;

    private static final long LONGEST_PAUSE_NS = 15 * Scheduler.SECOND;
    private static final int MOST_REQUESTS = 32;
    private static final long PLACE_NS = 40 * Scheduler.MS;
    private static final int ALLOWANCE_PER_LATENESS = 4;

    private final Store store;
    private final Replicas replicas;
    private final Health health;
    private final Scheduler scheduler;
    private final Mode mode;
    private final RequestWindow window;

    /** Those of the pass under way. */
    private final Map<Integer, Partner> partners = new LinkedHashMap<>();

    /** Partners that were silent. They are caught up with when they return, whether or not the node votes by then. */
    private final Set<Integer> missed = new LinkedHashSet<>();

    private final ArrayDeque<Runnable> waiting = new ArrayDeque<>();
    private LongConsumer onOpenSlot = cell -> {};
    private IntPredicate wanted = node -> true;
    private Scheduler.Timer nextRound = () -> {};
    private @Nullable Runnable heldSlice;
    private long passNs;
    private int mostPartners;
    private int queued;
    private int probes;
    private boolean begun;
    private boolean scanned;
    private boolean firstSlice;
    private boolean stopped;

    /** Whom a round asks, for what, and how fast. */
    public interface Mode {
        List<Integer> partnersAmong(List<Seat> seats);

        /** {@code done} hears null if the node does not answer in time. */
        void ask(int node, List<Known> cells, long patienceNs, Consumer<SyncRequest.@Nullable Reply> done);

        /** How many may be under way. */
        default int mostRequests() {
            return MOST_REQUESTS;
        }

        void pause(Runnable nextSlice);
    }

    public PartnerSync(Store store, Replicas replicas, Health health, Scheduler scheduler, Mode mode) {
        this.store = store;
        this.replicas = replicas;
        this.health = health;
        this.scheduler = scheduler;
        this.mode = mode;
        window = new RequestWindow(scheduler, mode.mostRequests());
    }

    /** Takes every partner's states, promises and votes, at full speed. Whatever an old disk has lost was also on three of them. */
    public static Mode everything(Rpc rpc) {
        return new Mode() {
            @Override
            public List<Integer> partnersAmong(List<Seat> seats) {
                var nodes = new ArrayList<Integer>(seats.size());
                seats.forEach(seat -> nodes.add(seat.node()));
                return nodes;
            }

            @Override
            public void ask(int node, List<Known> cells, long patienceNs, Consumer<SyncRequest.@Nullable Reply> done) {
                // A probe goes to a node that may be swamped, so it is not soon repeated.
                Priority priority = cells.isEmpty() ? Priority.BACKGROUND : Priority.CLIENT;
                rpc.ask(List.of(node), SyncRequest.METHOD, priority, new SyncRequest(cells), patienceNs, done);
            }

            @Override
            public void pause(Runnable nextSlice) {
                rpc.scheduler().after(0, nextSlice);
            }
        };
    }

    public void onOpenSlot(LongConsumer listener) {
        onOpenSlot = listener;
    }

    /** {@code done} runs once the node has synced all that it can learn from the partners that answer from now on. */
    public void catchUp(Runnable done) {
        waiting.add(done);
        if (waiting.size() == 1) {
            beginRound();
        }
    }

    /** As {@link #catchUp}, but the partners that earlier rounds heard are asked again too. */
    public void catchUpAfresh(Runnable done) {
        begun = false;
        catchUp(done);
    }

    /** A missed partner that is fit again is asked without the pause, unless it is one of a rack or zone that returns. */
    public void healthChanged(int node) {
        boolean few = missed.size() <= MOST_REQUESTS && health.returns() != Returns.UNDER_WAY;
        if (few && missed.contains(node) && mayBeBack(node) && waiting.size() <= 1 && !stopped) {
            catchUp(() -> {});
        }
    }

    public void stop() {
        stopped = true;
    }

    private void beginRound() {
        nextRound.cancel();
        passNs = 0;
        scanned = false;
        if (!begun) {
            begun = true;
            wanted = node -> true;
            missed.clear();
            scheduler.soon(this::scan);
            return;
        }
        // A pass over the table is made only for partners that are back.
        var back = new HashSet<Integer>();
        wanted = back::contains;
        List<Integer> asked = missed.stream().filter(this::mayBeBack).toList();
        probes = asked.size();
        for (int node : asked) {
            ask(node, List::of, PROBE_NS, reply -> {
                if (reply != null) {
                    back.add(node);
                    missed.remove(node);
                }
                if (--probes == 0 && back.isEmpty()) {
                    endRound();
                } else if (probes == 0) {
                    scan();
                }
            });
        }
        if (asked.isEmpty()) {
            endRound();
        }
    }

    private boolean mayBeBack(int node) {
        return health.state(node) != NodeState.DOWN && !health.diagnosis(node).silent();
    }

    private void ask(
            int node, Supplier<List<Known>> cells, long patienceNs, Consumer<SyncRequest.@Nullable Reply> done) {
        window.add(
                () -> PLACE_NS + allowanceNs(node),
                ended -> mode.ask(node, cells.get(), patienceNs + allowanceNs(node) + queueNs(node), reply -> {
                    ended.run();
                    done.accept(reply);
                }));
    }

    /** A partner that is given less time than its queue takes would be missed, and asked again, for ever. */
    private long queueNs(int node) {
        return 2 * health.reportedWaitNs(node);
    }

    /** On a late loop every answer seems late. */
    private long allowanceNs(int node) {
        return health.diagnosis(node).silent()
                ? 0
                : ALLOWANCE_PER_LATENESS * health.load().lateNs();
    }

    private void endRound() {
        mostPartners = Math.max(mostPartners, partners.size());
        partners.clear();
        store.whenDurable(() -> scheduler.soon(() -> {
            Runnable done = waiting.remove();
            if (!waiting.isEmpty()) {
                beginRound();
            } else if (!missed.isEmpty() && !stopped) {
                long wantedNs = Math.max(PAUSE_PER_PASS * passNs, mostPartners * PAUSE_NS_PER_PARTNER);
                long pauseNs = Math.max(PROBE_EVERY_NS, Math.min(wantedNs, LONGEST_PAUSE_NS));
                nextRound = scheduler.after(pauseNs, () -> catchUp(() -> {}));
            }
            done.run();
        }));
    }

    private void scan() {
        firstSlice = true;
        long fromNs = scheduler.nowNs();
        replicas.pass(this::whenSliceIsDue, this::visit, () -> {
            passNs = scheduler.nowNs() - fromNs;
            endScan();
        });
    }

    private void whenSliceIsDue(IntConsumer slice) {
        Runnable next = () -> slice.accept(SLICE_ROWS);
        if (firstSlice) {
            firstSlice = false;
            next.run();
        } else if (stopped) {
            endScan();
        } else {
            if (queued >= MOST_QUEUED) {
                heldSlice = next;
            } else {
                mode.pause(next);
            }
            goOn();
        }
    }

    private void visit(long cell, byte[] bytes) {
        ReplicaRow row = ReplicaRow.of(bytes, replicas.node());
        if (row != null) {
            var known = new Known(cell, row.slot());
            for (int node : mode.partnersAmong(row.seats())) {
                if (node != replicas.node() && wanted.test(node)) {
                    enqueue(node, known);
                }
            }
        }
    }

    private void endScan() {
        scanned = true;
        goOn();
    }

    private Partner enqueue(int node, Known known) {
        Partner partner = partners.computeIfAbsent(node, Partner::new);
        if (!partner.silent) {
            partner.questions.add(known);
            queued++;
        }
        return partner;
    }

    private void goOn() {
        List.copyOf(partners.values()).forEach(Partner::askIfWorthIt);
        finishIfDone();
    }

    private void finishIfDone() {
        if (heldSlice != null && queued < MOST_QUEUED / 2) {
            mode.pause(heldSlice);
            heldSlice = null;
        } else if (scanned && queued == 0) {
            endRound();
        }
    }

    private void take(SyncRequest.News news) {
        CellState before = replicas.state(news.cell());
        Replica replica = replicas.catchUp(news.cell(), news.state());
        CellState state = replica == null ? null : replica.state();
        if (before == null || replica == null || state == null || replica.seat(replicas.node()) == null) {
            return;
        }
        if (news.pledge() != null && replicas.overhear(state, news.pledge())) {
            onOpenSlot.accept(state.cell());
        }
        // The cell's new members may know more.
        if (state.generation() > before.generation()) {
            List<Integer> asked = mode.partnersAmong(before.membership().seats());
            for (int node : mode.partnersAmong(state.membership().seats())) {
                if (node != replicas.node() && !asked.contains(node)) {
                    enqueue(node, new Known(state.cell(), state.slot())).askIfWorthIt();
                }
            }
        }
    }

    private final class Partner {
        private final int node;
        private final ArrayDeque<Known> questions = new ArrayDeque<>();
        private boolean asked;
        private boolean heard;
        private boolean silent;

        Partner(int node) {
            this.node = node;
        }

        /** The first request does not wait for the pass, so that silent partners are waited for meanwhile. */
        void askIfWorthIt() {
            boolean worthIt = !heard || scanned || heldSlice != null || questions.size() >= SyncRequest.MAX_CELLS;
            if (asked || questions.isEmpty() || !worthIt) {
                return;
            }
            asked = true;
            Supplier<List<Known>> cells =
                    () -> questions.stream().limit(SyncRequest.MAX_CELLS).toList();
            ask(node, cells, heard ? LATER_ANSWER_NS : FIRST_ANSWER_NS, this::answered);
        }

        private void answered(SyncRequest.@Nullable Reply reply) {
            heard = true;
            silent = reply == null || reply.compared() == 0;
            if (silent) {
                missed.add(node);
            }
            for (int left = silent || reply == null ? questions.size() : reply.compared(); left > 0; left--) {
                queued -= questions.poll() == null ? 0 : 1;
            }
            if (reply != null) {
                reply.news().forEach(PartnerSync.this::take);
            }
            asked = false;
            askIfWorthIt();
            finishIfDone();
        }
    }
}

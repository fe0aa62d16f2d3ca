package dev.tidepool.driver;

import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Seat;
import dev.tidepool.consensus.AcceptorState;
import dev.tidepool.env.Scheduler;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.Pacing;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.wire.Writable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One phase's exchange with a cell's members: asks them all, asks again, and carries state to those behind. */
final class QuorumCall<Q extends Writable> implements Rpc.Listener<AcceptorState> {
    /** After this many sends, silence may mean that the cell has moved, and a reply heard long ago is asked again. */
    private static final int PATIENCE = 3;

    /** A request is taken for lost only after this many times the delay that its nodes report, which may be growing. */
    private static final int QUEUE_MARGIN = 2;

    /** Loss rarely takes nearly all replies, but the queues of a burst do, and asking again only lengthens them. */
    private static final int FEW_REPLIES = 3;

    private static final long SILENCE_NS = 250 * Scheduler.MS;

    /** Client work waits as much longer each time, up to this many times as long. It may be behind a crowd. */
    private static final int MAX_SILENCES = 4;

    /** Client work with no reply at all is repeated to only this many members, in turn, until one of them is heard. */
    private static final int PROBED = 2;

    /** What a poll reports. */
    interface Owner {
        void heard(AcceptorState status);

        void hinted(long retryAfterNs);

        void repeated();

        /** The members may not be where the route says. */
        void lost();
    }

    private final Rpc rpc;
    private final Route route;
    private final Priority priority;
    private final Owner owner;
    private final Function<@Nullable CellState, Q> question;
    private final Rpc.Exchange<Q, AcceptorState> exchange;
    private final Map<Integer, AcceptorState> replies = new HashMap<>();
    private final Map<Integer, Long> carriedSlot = new HashMap<>();
    private final Map<Integer, Long> quietUntilNs = new HashMap<>();
    private final long startNs;
    private List<Integer> asked = List.of();
    private List<Integer> spared = List.of();
    private Scheduler.Timer timer = () -> {};
    private long sentNs;
    private int sends;
    private int strangers;
    private boolean probing;

    /** The question is built from the state to carry, if any. */
    QuorumCall(
            Rpc rpc,
            Route route,
            Method<Q, AcceptorState> method,
            Priority priority,
            Function<@Nullable CellState, Q> question,
            Owner owner) {
        this.rpc = rpc;
        this.route = route;
        this.priority = priority;
        this.owner = owner;
        this.question = question;
        this.exchange = rpc.open(method, priority, this);
        this.startNs = rpc.scheduler().nowNs();
        if (priority == Priority.BACKGROUND) {
            exchange.spareSilentNodes();
        }
    }

    /** A thrifty poll of crowded members asks a bare majority, and the others only if that is not enough. */
    void start(boolean thrifty) {
        asked = route.location().nodes();
        spared = thrifty ? rpc.congestion().spare(asked, Seat.MAJORITY, rpc.random()) : List.of();
        exchange.send(spared.isEmpty() ? asked : without(asked, spared), question.apply(null));
        awaitReplies();
    }

    void close() {
        spared = List.of();
        timer.cancel();
        exchange.close();
    }

    long ageNs() {
        return rpc.scheduler().nowNs() - startNs;
    }

    int silentAmong(List<Integer> nodes) {
        int silent = 0;
        for (Integer node : nodes) {
            silent += awaits(node) ? 1 : 0;
        }
        return silent;
    }

    private boolean awaits(Integer node) {
        return asked.contains(node) && !spared.contains(node) && !replies.containsKey(node);
    }

    Tally tally(CellState state) {
        return new Tally(state, replies);
    }

    /** Asks the members that a redirect has brought in, and any that were spared. */
    void askNewcomers() {
        List<Integer> before = without(asked, spared);
        asked = route.location().nodes();
        spared = List.of();
        exchange.send(without(asked, before), question.apply(null));
    }

    private static List<Integer> without(List<Integer> nodes, List<Integer> others) {
        return nodes.stream().filter(node -> !others.contains(node)).toList();
    }

    /** Asks those that are behind again, with the state, once for each slot. */
    void carryState() {
        for (int node : asked) {
            if (isBehind(node) && carriedSlot.getOrDefault(node, -1L) < route.slot()) {
                carriedSlot.put(node, route.slot());
                exchange.send(List.of(node), question.apply(route.state()));
            }
        }
    }

    @Override
    public void answered(int node, AcceptorState status) {
        if (!route.admits(status)) {
            return;
        }
        AcceptorState earlier = replies.get(node);
        if (earlier != null && earlier.unwitnessed() && earlier.asSuspect().equals(status)) {
            return;
        }
        if (earlier == null || earlier.slot() <= status.slot()) {
            replies.put(node, status);
        }
        if (earlier == null && status.slot() < 0 && ++strangers == Seat.MAJORITY) {
            owner.lost();
        }
        if (probing) {
            probing = false;
            if (delayNs(node) == 0) {
                repeatTo(asked, false); // They were lost, and not queued.
            }
        }
        owner.heard(status);
        if (!spared.isEmpty() && replies.size() >= Seat.MAJORITY) {
            askNewcomers();
        }
    }

    @Override
    public void busy(int node, long retryAfterNs) {
        quietUntilNs.put(node, rpc.scheduler().nowNs() + retryAfterNs);
        owner.hinted(retryAfterNs);
        if (!spared.isEmpty()) {
            askNewcomers();
        }
    }

    private void awaitReplies() {
        sentNs = rpc.scheduler().nowNs();
        timer = rpc.scheduler()
                .after(
                        Pacing.pauseNs(
                                ++sends + (priority == Priority.FAILOVER ? 0 : Pacing.UNHURRIED_DOUBLINGS),
                                rpc.random()),
                        this::askAgain);
    }

    private void askAgain() {
        long nowNs = rpc.scheduler().nowNs();
        long dueNs = Math.max(QUEUE_MARGIN * likelyDelayNs(), patienceNs());
        long earlyNs = dueNs - (nowNs - sentNs);
        if (earlyNs > 0) {
            timer = rpc.scheduler().after(Math.min(earlyNs, Pacing.pauseNs(PATIENCE, rpc.random())), this::askAgain);
            return;
        }
        probing = priority == Priority.CLIENT && replies.isEmpty() && spared.isEmpty();
        spared = List.of();
        boolean impatient = sends >= PATIENCE;
        repeatTo(probing ? nextToProbe() : asked, impatient);
        awaitReplies();
        owner.repeated();
        if (strangers > 0 || (impatient && quietUntilNs.isEmpty() && likelyDelayNs() == 0)) {
            owner.lost();
        }
    }

    private List<Integer> nextToProbe() {
        int first = Math.floorMod(route.cell(), asked.size()) + PROBED * sends;
        return IntStream.range(first, first + PROBED)
                .mapToObj(place -> asked.get(place % asked.size()))
                .toList();
    }

    private void repeatTo(List<Integer> nodes, boolean evenIfHeard) {
        long nowNs = rpc.scheduler().nowNs();
        for (int node : nodes) {
            boolean wanted = evenIfHeard || !replies.containsKey(node) || isBehind(node);
            if (wanted && quietUntilNs.getOrDefault(node, nowNs) - nowNs <= 0) {
                exchange.send(List.of(node), question.apply(isBehind(node) ? route.state() : null));
            }
        }
    }

    private long patienceNs() {
        int silences = priority == Priority.CLIENT ? Math.min(sends, MAX_SILENCES) : 1;
        return replies.size() < FEW_REPLIES ? silences * SILENCE_NS : 0;
    }

    /** The longest queue among the members that have yet to reply. A shorter one may be that of a dead node. */
    private long likelyDelayNs() {
        long longestNs = 0;
        for (int node : asked) {
            if (awaits(node)) {
                longestNs = Math.max(longestNs, delayNs(node));
            }
        }
        return longestNs;
    }

    private long delayNs(int node) {
        return priority == Priority.CLIENT
                ? rpc.congestion().guessNs(node)
                : rpc.congestion().delayNs(node, priority);
    }

    /** A new cell's member that missed the install has no state at all, and may still hold its seat. */
    private boolean isBehind(int node) {
        AcceptorState status = replies.get(node);
        return status != null && status.slot() < route.slot();
    }
}

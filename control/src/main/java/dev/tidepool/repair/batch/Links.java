package dev.tidepool.repair.batch;

import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Membership;
import dev.tidepool.cell.Seat;
import dev.tidepool.consensus.Install;
import dev.tidepool.env.Scheduler;
import dev.tidepool.health.Diagnosis;
import dev.tidepool.health.Health;
import dev.tidepool.health.NodeState;
import dev.tidepool.member.Replicas;
import dev.tidepool.roster.RosterListener;
import dev.tidepool.roster.RosterView;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.rpc.WaveGauge;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A driver's links to all nodes. They send together, and the next steps are held until the answers that any cell needs
 * are in. So a group of cells stays in step, and costs each node one message for each phase.
 */
public final class Links {
    /** A fraction of a millisecond, after which the loop serves clients again. */
    private static final int SENDS_PER_TURN = 16;

    /** Once half of the nodes have answered, the rest get this many times as long again. */
    private static final int GRACE = 2;

    /** A cell that cannot begin its swap asks again well within this, and a link gives its node up. */
    private static final long RELAY_FOR_NS = 2 * Scheduler.SECOND;

    /** A batch costs its node about as much as ten steps, so a group grows with the nodes that share its steps. */
    private static final int NODES_PER_SCALE = 16;

    /** The driver takes a step for every cell of its group, and their promises must not expire meanwhile. */
    private static final int MOST_SCALE = 8;

    final Rpc rpc;
    final Health health;
    final Replicas replicas;
    final WaveGauge waves;
    final StepService own;
    private final RosterView roster;
    private final Scheduler scheduler;
    private final Map<Integer, Link> byNode = new HashMap<>();
    private final Set<Link> ready = new LinkedHashSet<>();
    private final Set<Link> awaited = new HashSet<>();
    private Scheduler.@Nullable Timer grace;
    private long relayUntilNs;
    private long sentNs;
    private int sent;
    private boolean sending;
    private int corks;

    /** Hears what one node holds. */
    public interface InstallListener {
        void reported(int node, Install.Holding holding);
    }

    public Links(Rpc rpc, RosterView roster, Health health, Replicas replicas, WaveGauge waves, StepService own) {
        this.own = own;
        this.rpc = rpc;
        this.health = health;
        this.replicas = replicas;
        scheduler = rpc.scheduler();
        relayUntilNs = scheduler.nowNs();
        this.waves = waves;
        this.roster = roster;
        health.onChange(node -> {
            Link link = byNode.get(node);
            if (link != null) {
                scheduler.soon(link::healthChanged);
            }
        });
        roster.listen(new RosterListener() {
            @Override
            public void incarnationChanged(int node) {
                Link link = byNode.get(node);
                if (link != null) {
                    link.reset();
                }
            }
        });
    }

    public int self() {
        return replicas.node();
    }

    public RivalSwaps rivals() {
        return own.rivals;
    }

    /** Returns how many of the nodes took the call. The others are silent, or far behind with their steps. */
    public int send(Collection<Integer> nodes, StepCall call) {
        int taken = 0;
        for (int node : nodes) {
            taken +=
                    byNode.computeIfAbsent(node, first -> new Link(first, this)).add(call) ? 1 : 0;
        }
        return taken;
    }

    /**
     * Hands the state to the nodes, and later to those that miss it now. {@code done} hears true as soon as a majority
     * of its members has synced it.
     */
    public void install(CellState state, Collection<Integer> nodes, InstallListener listener, Consumer<Boolean> done) {
        install(state, nodes, null, false, listener, done);
    }

    /** The same, where the nodes can mostly work the state out, if it follows from a swap of the given seats. */
    public void install(
            CellState state,
            Collection<Integer> nodes,
            @Nullable Membership before,
            boolean urgent,
            InstallListener listener,
            Consumer<Boolean> done) {
        var progress = new InstallProgress(state, listener, done);
        var call = new StepCall(new Step.InstallState(state), urgent, progress);
        progress.onSynced = call::stopAwaiting;
        progress.unheard = send(nodes, before == null ? call : call.inBrief(Step.InstallChange.of(before, state)));
        if (progress.unheard == 0) {
            scheduler.soon(() -> done.accept(false));
        }
    }

    /**
     * So many of the nodes. Among equals each driver has an order of its own, which begins with itself, so that its cells share
     * messages and all drivers together spread the load.
     */
    public List<Integer> quickest(List<Integer> nodes, int count) {
        return nodes.stream()
                .sorted(Comparator.<Integer, Boolean>comparing(this::isSlow)
                        .thenComparingLong(node -> rpc.congestion().delayNs(node, Priority.BACKGROUND))
                        .thenComparingLong(node -> Integer.toUnsignedLong(node ^ replicas.node())))
                .limit(count)
                .toList();
    }

    /** Whether a new swap that needs the node would get an answer, if perhaps late. */
    public boolean haveRoomFor(int node, boolean urgent) {
        Link link = byNode.get(node);
        return link == null || link.hasRoom(urgent);
    }

    /** Whether the node has missed its last batch, or is being left alone for longer than a swap should take. */
    public boolean isSlow(int node) {
        Link link = byNode.get(node);
        return link != null && (!link.hasRoom(false) || link.isSlow());
    }

    /** Whether the node's last or present batch has taken longer than a prompt answer. */
    public boolean isLate(int node) {
        Link link = byNode.get(node);
        return link != null && link.isLate();
    }

    /** Whether the node is slow, but does answer. */
    public boolean isRested(int node) {
        return isSlow(node) && !isOutOfReach(node);
    }

    /** Whether the node is up, and yet has missed batch after batch. */
    public boolean isOutOfReach(int node) {
        Link link = byNode.get(node);
        return link != null && link.hasGivenUp() && isUp(node);
    }

    /** Whether it is another node that is up, and one more request would not add to its overload. */
    public boolean isCalm(int node) {
        return node != replicas.node() && isUp(node) && !rpc.congestion().isSwamped(node);
    }

    public boolean hasSwampedMember(CellState state) {
        return state.membership().nodes().stream().anyMatch(rpc.congestion()::isSwamped);
    }

    /** For mending, steps go through third nodes if they must. Other work waits for the cut to end. */
    public void relayForAWhile() {
        relayUntilNs = scheduler.nowNs() + RELAY_FOR_NS;
    }

    boolean mayRelay() {
        return relayUntilNs - scheduler.nowNs() > 0;
    }

    /** Any node that may pass a request on to the partner. */
    public @Nullable Integer thirdNodeFor(int partner) {
        List<Integer> others = roster.nodeIds().stream()
                .filter(node -> node != partner && isCalm(node) && !isSlow(node))
                .toList();
        return others.isEmpty() ? null : others.get(rpc.random().nextInt(others.size()));
    }

    public long slowNodes() {
        return byNode.entrySet().stream()
                .filter(link -> link.getValue().isSlow() && isUp(link.getKey()))
                .count();
    }

    /** Whether no steps are being gathered, or are on their way to nodes that are not slow. */
    public boolean areIdle() {
        return corks == 0 && !sending && awaited.isEmpty();
    }

    public int groupScale() {
        return Math.max(1, Math.min(roster.nodeIds().size() / NODES_PER_SCALE, MOST_SCALE));
    }

    /** Holds all steps until {@link #uncork}. */
    public void cork() {
        corks++;
    }

    /** The steps of a hurried group do not wait for the answers to earlier ones. */
    public void uncork(boolean hurried) {
        corks--;
        if (hurried) {
            awaited.clear();
        }
        sendIfAllAreIn();
    }

    /** An outdated node passes for dead, but it runs, and must hear that it has lost its seats. */
    public boolean isUp(int node) {
        return health.state(node) == NodeState.UP
                || (roster.outdated(node) && health.diagnosis(node) == Diagnosis.FIT && !health.cutOff());
    }

    void ready(Link link) {
        ready.add(link);
        sendIfAllAreIn();
    }

    /** The link's batch was answered, or missed. */
    void ended(Link link, boolean hasTheRestToSend) {
        if (hasTheRestToSend && awaited.contains(link) && link.send()) {
            return;
        }
        boolean urgentStepsWait = ready.stream().anyMatch(Link::hasUrgentSteps);
        awaited.removeIf(each -> each == link || !each.holdsUpACell(urgentStepsWait));
        if (!sending && grace == null && !awaited.isEmpty() && awaited.size() <= sent / 2) {
            grace = scheduler.after(GRACE * (scheduler.nowNs() - sentNs), () -> {
                awaited.clear();
                sendIfAllAreIn();
            });
        }
        sendIfAllAreIn();
    }

    private void sendIfAllAreIn() {
        if (!areIdle()) {
            return;
        }
        if (grace != null) {
            grace.cancel();
            grace = null;
        }
        if (!ready.isEmpty()) {
            sending = true;
            scheduler.soon(() -> {
                sent = 0;
                sentNs = scheduler.nowNs();
                var links = new ArrayDeque<>(ready);
                ready.clear();
                sendSome(links);
            });
        }
    }

    private void sendSome(ArrayDeque<Link> links) {
        for (int left = health.pacer().perTurn(SENDS_PER_TURN); left > 0 && !links.isEmpty(); left--) {
            Link link = links.remove();
            if (link.send()) {
                awaited.add(link);
                sent++;
            }
        }
        if (links.isEmpty()) {
            sending = false;
            sendIfAllAreIn();
        } else {
            scheduler.after(0, () -> sendSome(links));
        }
    }

    private static final class InstallProgress implements StepCall.Listener {
        private final CellState state;
        private final InstallListener listener;
        private final Consumer<Boolean> done;
        private Runnable onSynced = () -> {};
        private int unheard;
        private int synced;

        InstallProgress(CellState state, InstallListener listener, Consumer<Boolean> done) {
            this.state = state;
            this.listener = listener;
            this.done = done;
        }

        @Override
        public void heard(int node, Step.@Nullable Answer answer) {
            unheard--;
            Install.Holding holding = answer == null ? null : answer.holding();
            if (holding != null) {
                listener.reported(node, holding);
            }
            boolean holds = holding != null && holding.isUpToDate();
            if (holds && state.membership().seatOf(node) != null && ++synced == Seat.MAJORITY) {
                onSynced.run();
                done.accept(true);
            } else if (unheard == 0 && synced < Seat.MAJORITY) {
                done.accept(false);
            }
        }
    }
}

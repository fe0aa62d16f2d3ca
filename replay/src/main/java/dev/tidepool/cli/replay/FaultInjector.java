package dev.tidepool.cli.replay;

import dev.tidepool.cli.local.TestCluster;
import dev.tidepool.cli.local.TestNode;
import dev.tidepool.roster.NodeRole;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.server.faults.FaultBoard;
import dev.tidepool.workload.format.Fault;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Carries out fault events. One thread hands them in and never waits: slow work runs in lanes, one for each node, one
 * for the fault board and one for the roster, and each lane keeps the order of the file.
 */
final class FaultInjector implements AutoCloseable {
    /** How long a node's next fault waits for a drain that cannot be confirmed yet. */
    private static final long DRAIN_PATIENCE_MS = 2_000;

    private static final long DRAIN_RETRY_MS = 200;

    private final TestCluster cluster;
    private final Links links;
    private final StorageServers servers;
    private final ReplayClock clock;
    private final List<Lane> nodeLanes = new ArrayList<>();
    private final Lane boardLane = new Lane();
    private final Lane rosterLane = new Lane();
    private final List<Pending> begun = new ArrayList<>();

    /** At most one thread for each lane is ever busy. */
    private final ExecutorService workers = Executors.newCachedThreadPool();

    /**
     * When a fault held for the last of its targets.
     *
     * @param heldUs null if it never did
     */
    record Held(Fault fault, @Nullable Long heldUs, String problem) {}

    private record Pending(Fault fault, CompletableFuture<Long> heldUs) {}

    private interface Step {
        void run() throws IOException, InterruptedException;
    }

    private interface NodeStep {
        void run(TestNode node) throws IOException;
    }

    FaultInjector(TestCluster cluster, Links links, StorageServers servers, ReplayClock clock) {
        this.cluster = cluster;
        this.links = links;
        this.servers = servers;
        this.clock = clock;
        cluster.topology().forEach(node -> nodeLanes.add(new Lane()));
    }

    void begin(Fault fault) {
        FaultBoard board = cluster.board();
        CompletableFuture<?> done = switch (fault.action()) {
            case KILL -> onEachNode(fault, TestNode::kill);
            case POWER_LOSS -> onEachNode(fault, TestNode::cutPower);
            case RESTART -> onEachNode(fault, TestNode::start);
            case SNAPSHOT -> onEachNode(fault, TestNode::snapshot);
            case RESTART_OLD -> onEachNode(fault, TestNode::startOnSnapshot);
            case RESTART_EMPTY -> onEachNode(fault, TestNode::startEmpty);
            case PAUSE -> onEachNode(fault, TestNode::pause);
            case RESUME -> onEachNode(fault, TestNode::resume);
            case SLOW_DISK ->
                boardLane.add(() -> fault.target().nodes().stream()
                        .forEach(node -> board.setExtraSyncMs(idOf(node), (int) Math.ceil(fault.amount()))));
            case DRAIN -> setRole(fault, NodeRole.DRAINING);
            case UNDRAIN -> setRole(fault, NodeRole.ACTIVE);
            case CUT, DELAY -> {
                List<Fault> rules = links.add(fault);
                yield boardLane.add(() -> damageNodeLinks(fault, rules));
            }
            case HEAL -> {
                links.heal();
                yield boardLane.add(board::heal);
            }
            case FREEZE_DISCOVERY -> boardLane.add(() -> board.setDiscoveryFrozen(true));
            case THAW_DISCOVERY -> boardLane.add(() -> board.setDiscoveryFrozen(false));
            case STOP_CONTROL -> boardLane.add(() -> board.setControlStopped(true));
            case START_CONTROL -> boardLane.add(() -> board.setControlStopped(false));
            case FORGET -> servers.forget(fault.target().servers());
        };
        begun.add(new Pending(fault, done.thenApply(held -> clock.nowUs())));
    }

    /** Waits for the faults that are still under way, all together for at most this long. */
    List<Held> finish(Duration patience) throws InterruptedException {
        long deadlineNs = System.nanoTime() + patience.toNanos();
        var all = new ArrayList<Held>();
        for (Pending pending : begun) {
            try {
                long heldUs = pending.heldUs().get(deadlineNs - System.nanoTime(), TimeUnit.NANOSECONDS);
                all.add(new Held(pending.fault(), heldUs, ""));
            } catch (ExecutionException e) {
                all.add(new Held(pending.fault(), null, String.valueOf(e.getCause())));
            } catch (TimeoutException e) {
                all.add(new Held(pending.fault(), null, "still under way when the replay ended"));
            }
        }
        return all;
    }

    @Override
    public void close() {
        workers.shutdownNow();
    }

    private CompletableFuture<?> onEachNode(Fault fault, NodeStep step) {
        return CompletableFuture.allOf(fault.target().nodes().stream()
                .mapToObj(node -> nodeLanes.get(node).add(() -> step.run(cluster.node(node))))
                .toArray(CompletableFuture<?>[]::new));
    }

    private void damageNodeLinks(Fault added, List<Fault> rules) {
        int[] receivers = added.peer().nodes().stream().toArray();
        added.target().nodes().stream().forEach(from -> {
            for (int to : receivers) {
                Links.Damage damage = Links.damage(rules, new Links.End(true, from), new Links.End(true, to));
                int dropPercent = (int) Math.round(damage.dropPercent());
                cluster.board().setLink(idOf(from), idOf(to), dropPercent, damage.delayMs());
            }
        });
    }

    /** The operator stands outside every cut, and asks until the change is confirmed. */
    private CompletableFuture<?> setRole(Fault fault, NodeRole role) {
        var change = new RosterChange();
        fault.target().nodes().stream()
                .forEach(node -> change.setRole(cluster.topology().get(node).name(), role));
        rosterLane.waitFor(onEachNode(fault, earlierFaultsAreDone -> {}));
        CompletableFuture<?> confirmed = rosterLane.add(() -> {
            while (cluster.operator().tryChange(change) != null) {
                Thread.sleep(DRAIN_RETRY_MS);
            }
        });
        var confirmedOrLate = confirmed.copy().orTimeout(DRAIN_PATIENCE_MS, TimeUnit.MILLISECONDS);
        fault.target().nodes().stream().forEach(node -> nodeLanes.get(node).waitFor(confirmedOrLate));
        return confirmed;
    }

    private int idOf(int nodeIndex) {
        return cluster.topology().get(nodeIndex).id();
    }

    /** Steps that run one after another. One that fails does not stop the next. */
    private final class Lane {
        private CompletableFuture<?> last = CompletableFuture.completedFuture(null);

        void waitFor(CompletableFuture<?> other) {
            last = CompletableFuture.allOf(last, other);
        }

        CompletableFuture<?> add(Step step) {
            last = last.handleAsync((result, earlierFailure) -> run(step), workers);
            return last;
        }

        private boolean run(Step step) {
            try {
                step.run();
                return true;
            } catch (IOException | InterruptedException e) {
                throw new CompletionException(e);
            }
        }
    }
}

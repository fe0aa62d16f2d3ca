package dev.tidepool.cli.replay;

import dev.tidepool.catalog.CatalogClient;
import dev.tidepool.catalog.Contacts;
import dev.tidepool.catalog.Page;
import dev.tidepool.cli.admin.Operator;
import dev.tidepool.cli.console.CommandFailure;
import dev.tidepool.cli.console.Console;
import dev.tidepool.cli.console.Exit;
import dev.tidepool.client.ClientLoop;
import dev.tidepool.csv.BadInputException;
import dev.tidepool.csv.Node;
import dev.tidepool.csv.Volumes;
import dev.tidepool.env.Scheduler;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.transport.ClusterFile;
import dev.tidepool.workload.format.FaultAction;
import dev.tidepool.workload.format.HistoryRow;
import dev.tidepool.workload.format.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One machine's share of a replay, played against a cluster that already runs and has the volumes. */
public final class Share {
    private static final Duration CLOCK_PATIENCE = Duration.ofSeconds(30);
    private static final Duration LOOK_UP_PATIENCE = Duration.ofSeconds(60);
    private static final long LOOK_UP_TIMEOUT_NS = 5 * Scheduler.SECOND;

    /** The clock is set about this long before the start, so that a long wait adds no drift. */
    private static final long CLOCK_SET_BY_US = -4_000_000;

    private final Workload workload;
    private final ClusterFile cluster;
    private final Console console;

    /**
     * What all shares of one replay agree on.
     *
     * @param start by the clock of {@code clockNode}
     */
    public record Timing(Instant start, String clockNode) {}

    /** Refuses a workload that is not one machine's share. */
    public Share(Workload workload, ClusterFile cluster, Console console) {
        if (workload.fleet().nodes().stream().map(Node::machine).distinct().count() != 1
                || workload.faults().stream()
                        .anyMatch(
                                fault -> fault.action() != FaultAction.FORGET && fault.action() != FaultAction.HEAL)) {
            throw new BadInputException("this is not one machine's share; `tidepool split` makes those");
        }
        this.workload = workload;
        this.cluster = cluster;
        this.console = console;
    }

    /** With {@code census}, it asks every node for one twice a second. {@code cellsFile} gets the first locations. */
    public ShareRecording play(Timing timing, boolean census, @Nullable Path cellsFile)
            throws IOException, InterruptedException {
        var birthplaces = new Birthplaces(workload.volumes());
        try (var servers = StorageServers.open(cluster, workload, birthplaces, new Links(List.of()));
                Operator operator = census ? new Operator(cluster) : null) {
            ClientLoop loop = servers.firstLoop();
            List<NodeInfo> nodes =
                    loop.eventLoop().call(() -> List.copyOf(loop.directory().nodes()));
            if (nodes.stream().noneMatch(node -> node.name().equals(timing.clockNode()))) {
                throw new BadInputException("there is no node named '" + timing.clockNode() + "'");
            }
            locateVolumes(loop, birthplaces);
            if (cellsFile != null) {
                birthplaces.write(cellsFile, nodes);
            }
            var player = new Player(workload, servers);
            System.gc(); // So that the collector has no work when the clock starts.
            long pauseMs = ClockReading.pauseMs(
                    nodes.stream().map(NodeInfo::machine).distinct().count());
            ReplayClock rough = readClock(loop, timing, 1, pauseMs).clockFrom(timing.start());
            console.note("ready " + -rough.nowUs() / 1_000 + " ms before the start");
            rough.sleepUntil(CLOCK_SET_BY_US - TimeUnit.MILLISECONDS.toMicros(ClockReading.EXCHANGES * pauseMs));
            ClockReading before = readClock(loop, timing, ClockReading.EXCHANGES, pauseMs);
            ReplayClock clock = before.clockFrom(timing.start());
            if (clock.nowUs() > 0) {
                console.note("warning: the start has passed, and the delay will count as waiting");
            }
            var roundTrips = new RoundTrips(workload.fleet().nodes().get(0), nodes, clock);
            HealthLog health = operator == null ? null : new HealthLog(operator, nodes, clock);
            clock.sleepUntil(0);
            List<HistoryRow> rows = player.play(
                    clock,
                    fault -> {
                        if (fault.action() == FaultAction.FORGET) {
                            var unused = servers.forget(fault.target().servers());
                        }
                    },
                    ended -> {});
            List<RoundTrips.Sample> pings = roundTrips.stop();
            List<HealthLog.Sample> samples = health == null ? List.of() : health.stop();
            ClockReading after = ClockReading.take(
                    loop, NodeInfo.idOf(timing.clockNode()), ClockReading.EXCHANGES, pauseMs, CLOCK_PATIENCE);
            return new ShareRecording(rows, timing, after == null ? null : before.errorUntilUs(after), pings, samples);
        }
    }

    private static ClockReading readClock(ClientLoop loop, Timing timing, int exchanges, long pauseMs)
            throws InterruptedException {
        ClockReading reading =
                ClockReading.take(loop, NodeInfo.idOf(timing.clockNode()), exchanges, pauseMs, CLOCK_PATIENCE);
        if (reading == null) {
            throw new CommandFailure(
                    Exit.NOT_APPLIED,
                    "node " + timing.clockNode() + " does not tell the time; --clock-node names another");
        }
        return reading;
    }

    /** Asks only the catalog, so the members of the cells are as cold at the start as they were before. */
    private void locateVolumes(ClientLoop loop, Birthplaces birthplaces) {
        Volumes volumes = workload.volumes();
        var catalog = loop.eventLoop().call(() -> new CatalogClient(loop.rpc(), Contacts.of(loop.directory(), null)));
        Deque<String> missing = new ArrayDeque<>();
        IntStream.range(0, volumes.size()).mapToObj(volumes::name).forEach(missing::add);
        long lastFoundNs = System.nanoTime();
        while (!missing.isEmpty()) {
            if (System.nanoTime() - lastFoundNs > LOOK_UP_PATIENCE.toNanos()) {
                throw new CommandFailure(
                        Exit.NOT_APPLIED,
                        missing.size() + " volumes cannot be found, such as '" + missing.element()
                                + "'; `tidepool create --csv` creates them");
            }
            var names = new LinkedHashSet<String>();
            while (!missing.isEmpty() && names.size() < CatalogClient.MAX_REFRESH_NAMES) {
                names.add(missing.remove());
            }
            var found = new CompletableFuture<List<Page.Volume>>();
            loop.eventLoop().execute(() -> catalog.refresh(List.copyOf(names), LOOK_UP_TIMEOUT_NS, found::complete));
            for (Page.Volume volume : found.orTimeout(LOOK_UP_PATIENCE.toMillis(), TimeUnit.MILLISECONDS)
                    .join()) {
                names.remove(volume.name());
                birthplaces.put(volumes.indexOf(volume.name()), volume.location());
                lastFoundNs = System.nanoTime();
            }
            missing.addAll(names);
        }
    }
}

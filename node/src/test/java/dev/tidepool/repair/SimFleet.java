package dev.tidepool.repair;

import static dev.tidepool.env.Scheduler.SECOND;

import dev.tidepool.catalog.Shards;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Seat;
import dev.tidepool.creation.NewVolume;
import dev.tidepool.driver.Route;
import dev.tidepool.member.ReplicaRow;
import dev.tidepool.member.Replicas;
import dev.tidepool.rpc.RequestCount;
import dev.tidepool.testing.SimCore;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.topology.Site;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.ToLongFunction;

/** A workload's own nodes and volumes in the simulator, with one core for each machine, and meters on all of them. */
final class SimFleet {
    /** Visiting a row costs so many times less than a message. */
    private static final int ROWS_PER_MESSAGE = 50;

    final Pool pool;
    final Map<String, List<Integer>> machines = new LinkedHashMap<>();
    private final Map<Integer, SimCore> cores = new HashMap<>();
    private final List<Pool.Running> everRun = new ArrayList<>();

    /** Sums over all nodes that ever ran, since they started. */
    record Usage(double messages, double rows, double swaps, double cpuMs, Map<String, Double> requests) {
        /** With another's figures taken off so many times. */
        Usage less(Usage other, double times) {
            var left = new TreeMap<>(requests);
            other.requests.forEach((method, count) -> left.merge(method, -times * count, Double::sum));
            return new Usage(
                    messages - times * other.messages,
                    rows - times * other.rows,
                    swaps - times * other.swaps,
                    cpuMs - times * other.cpuMs,
                    left);
        }

        String per(double units, double leastRequests) {
            var line = new StringBuilder("%.1f messages, %.1f rows read, %.2f swaps, %.2f ms of modelled CPU. Requests:"
                    .formatted(messages / units, rows / units, swaps / units, cpuMs / units));
            requests.forEach((method, count) ->
                    line.append(count / units < leastRequests ? "" : " %s %.1f".formatted(method, count / units)));
            return line.toString();
        }
    }

    SimFleet(Path workload, long seed, long messageNs) throws IOException {
        var nodes = new ArrayList<NodeInfo>();
        for (String[] row : rows(workload.resolve("nodes.csv"))) {
            var node = new NodeInfo(row[0], new Site(row[1], row[2]), row[3], "127.0.0.1:" + (7_000 + nodes.size()));
            nodes.add(node);
            machines.computeIfAbsent(row[3], first -> new ArrayList<>()).add(node.id());
        }
        var servers = new LinkedHashMap<String, Site>();
        rows(workload.resolve("servers.csv")).forEach(row -> servers.put(row[0], new Site(row[1], row[2])));
        List<NewVolume> volumes = rows(workload.resolve("volumes.csv")).stream()
                .map(row -> new NewVolume(row[0], row[1], row[2]))
                .toList();
        pool = new Pool(seed, nodes, servers, volumes, Shards.countFor(volumes.size()));
        pool.clock.runFor(60 * SECOND);
        for (List<Integer> ids : machines.values()) {
            var core = new SimCore(pool.clock, messageNs);
            core.chargeSends();
            ids.forEach(id -> cores.put(id, core));
            ids.forEach(this::meter);
        }
    }

    private static List<String[]> rows(Path file) throws IOException {
        return Files.readAllLines(file).stream()
                .skip(1)
                .map(line -> line.split(","))
                .toList();
    }

    SimCore coreOf(int node) {
        return Objects.requireNonNull(cores.get(node));
    }

    void start(int node, boolean empty) {
        if (empty) {
            pool.startEmpty(node);
        } else {
            pool.start(node);
        }
        meter(node);
    }

    private void meter(int node) {
        Pool.Running run = pool.at(node);
        everRun.add(run);
        run.host().runOn(coreOf(node));
        coreOf(node).alsoCharge(run.node().replicas()::rowsVisited, ROWS_PER_MESSAGE);
    }

    Usage usage() {
        var requests = new TreeMap<String, Double>();
        for (Pool.Running run : everRun) {
            for (RequestCount count : run.node().dispatcher().counts()) {
                requests.merge(count.method(), (double) count.received(), Double::sum);
            }
        }
        return new Usage(
                sum(run -> run.host().messagesSent()),
                sum(run -> run.node().replicas().rowsVisited()),
                sum(run -> run.node().repair().census().swapped()),
                cores.values().stream().distinct().mapToLong(SimCore::usedNs).sum() / 1e6,
                requests);
    }

    private long sum(ToLongFunction<Pool.Running> figure) {
        return everRun.stream().mapToLong(figure).sum();
    }

    /** By the disks: whether running nodes hold all seats of the cell's newest state, and each counts in full. */
    boolean isWhole(Route route) {
        long cell = route.cell();
        CellState newest = null;
        for (int node : route.location().nodes()) {
            Pool.Running member = pool.running.get(node);
            if (member != null && member.node().replicas().slot(cell) > (newest == null ? -1 : newest.slot())) {
                newest = member.node().replicas().state(cell);
            }
        }
        return newest != null && newest.membership().seats().stream().allMatch(seat -> countsInFull(cell, seat));
    }

    private boolean countsInFull(long cell, Seat seat) {
        Pool.Running member = pool.running.get(seat.node());
        Replicas replicas = member == null ? null : member.node().replicas();
        ReplicaRow row = replicas == null ? null : replicas.row(cell);
        return replicas != null
                && row != null
                && seat.equals(row.seat())
                && replicas.standing(row).isProven();
    }
}

package dev.tidepool.bench.contender;

import dev.tidepool.bench.host.Cleanup;
import dev.tidepool.bench.host.Processes;
import dev.tidepool.bench.plan.Case;
import dev.tidepool.bench.report.Scorecard;
import dev.tidepool.client.Reply;
import dev.tidepool.client.TidepoolClient;
import dev.tidepool.csv.Node;
import dev.tidepool.csv.Server;
import dev.tidepool.csv.Volumes;
import dev.tidepool.wire.Bytes;
import dev.tidepool.workload.format.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What a node costs. The cluster has exactly seven nodes, so each holds a replica of every volume and repair has
 * nowhere to move one.
 */
final class Footprint {
    private static final int NODES = 7;
    private static final int QUORUM = 4;
    private static final int ZONES = 3;
    private static final int SERVERS = 600;

    /** Memory is compared at the given number of replicas and at this many times as many. */
    private static final int GROWTH = 4;

    private static final Duration QUIET_BEFORE = Duration.ofSeconds(15);
    private static final Duration IDLE_SPAN = Duration.ofSeconds(15);

    /** Long enough for the nodes' first audit of the catalog to end. */
    private static final Duration QUIET_BEFORE_SETTLED = Duration.ofSeconds(90);

    /** A node that uses less than a fifth of a core has done its compiling. */
    private static final Duration QUIET_SPAN = Duration.ofMillis(250);

    private static final Duration QUIET_CPU = QUIET_SPAN.dividedBy(5);

    private static final Duration RESTART_PATIENCE = Duration.ofSeconds(60);

    /** A new write this often, so that no client's back-off is counted as the node's time. */
    private static final int KNOCK_EVERY_MS = 20;

    private static final int KNOCKED_VOLUMES = 100;

    private final Path launcher;
    private final Path folder;
    private final Path clusterFile;
    private final Scorecard card;

    /** The means of all nodes. */
    private record Memory(double heapBytes, double residentBytes) {}

    Footprint(Path launcher, Path folder, Scorecard card) {
        this.launcher = launcher;
        this.folder = folder;
        this.clusterFile = folder.resolve("cluster");
        this.card = card;
    }

    void measure(int replicas) throws IOException, InterruptedException {
        Files.createDirectories(folder);
        try (var down = new Cleanup(() -> tidepool("down", "--erase", "--data", folder.resolve("nodes")))) {
            found(GROWTH * replicas);
            create(0, replicas);
            Memory before = memory();
            card.detail(Case.FOOTPRINT, "rss_MiB_at_" + replicas, before.residentBytes / (1 << 20));
            card.headline(
                    Case.FOOTPRINT, "restart_s_at_" + replicas, restartSeconds(Math.min(replicas, KNOCKED_VOLUMES)));

            create(replicas, GROWTH * replicas);
            card.headline(Case.FOOTPRINT, "idle_%core_at_" + GROWTH * replicas, idlePercent());
            Memory after = memory();
            card.detail(Case.FOOTPRINT, "rss_MiB_at_" + GROWTH * replicas, after.residentBytes / (1 << 20));
            int added = (GROWTH - 1) * replicas;
            card.headline(Case.FOOTPRINT, "heap_B/replica", (after.heapBytes - before.heapBytes) / added);
            card.headline(Case.FOOTPRINT, "rss_B/replica", (after.residentBytes - before.residentBytes) / added);

            Thread.sleep(QUIET_BEFORE_SETTLED.toMillis());
            card.headline(Case.FOOTPRINT, "settled_idle_%core", idlePercent());
        }
    }

    /** From the command that starts seven new nodes until they serve, and their compilers have gone quiet. */
    void measureStart() throws IOException, InterruptedException {
        Files.createDirectories(folder);
        try (var down = new Cleanup(() -> tidepool("down", "--erase", "--data", folder.resolve("nodes")))) {
            Instant start = Instant.now();
            found(1);
            Instant at;
            Duration used;
            do {
                at = Instant.now();
                used = cpuTime();
                Thread.sleep(QUIET_SPAN.toMillis());
            } while (cpuTime().minus(used).dividedBy(NODES).compareTo(QUIET_CPU) > 0);
            card.headline(Case.START, "seconds", Duration.between(start, at).toMillis() / 1000.0);
            card.headline(Case.START, "cpu_s_a_node", used.toMillis() / 1000.0 / NODES);
        }
    }

    private void found(int replicas) throws IOException, InterruptedException {
        Path nodes = folder.resolve(Workload.NODES_FILE);
        Path servers = folder.resolve(Workload.SERVERS_FILE);
        Node.write(
                nodes,
                IntStream.range(0, NODES)
                        .mapToObj(n -> new Node("n" + n, "z" + n % ZONES, "r" + n, "m" + n, ""))
                        .toList());
        Server.write(
                servers,
                IntStream.range(0, SERVERS)
                        .mapToObj(n -> new Server("s" + n, "z" + n % NODES % ZONES, "r" + n % NODES))
                        .toList());
        tidepool(
                "up",
                "--topology",
                nodes,
                "--servers",
                servers,
                "--replicas",
                replicas,
                "--data",
                folder.resolve("nodes"));
    }

    /** Returns once the nodes have had time to finish what creation left them to do. */
    private void create(int from, int to) throws IOException, InterruptedException {
        var volumes = new Volumes(List.of());
        IntStream.range(from, to).forEach(n -> volumes.add("v" + n, "s" + n % SERVERS, "s" + (n + 1) % SERVERS));
        Path file = folder.resolve(Workload.VOLUMES_FILE);
        volumes.write(file);
        tidepool("create", "--csv", file);
        Thread.sleep(QUIET_BEFORE.toMillis());
    }

    /** The first node is left out, since its restart resets its memory. */
    private Memory memory() throws IOException, InterruptedException {
        double heapBytes = 0;
        double residentBytes = 0;
        for (int node = 1; node < NODES; node++) {
            ProcessHandle process = process(node);
            residentBytes +=
                    1024 * Long.parseLong(Processes.status(process, "VmRSS").replace(" kB", ""));
            // The histogram follows a full collection, and ends with the total of the live bytes.
            String histogram = Processes.run(Processes.jdkTool("jcmd"), process.pid(), "GC.class_histogram")
                    .strip();
            heapBytes += Long.parseLong(histogram.substring(histogram.lastIndexOf(' ') + 1));
        }
        return new Memory(heapBytes / (NODES - 1), residentBytes / (NODES - 1));
    }

    /** The mean of all nodes. */
    private double idlePercent() throws IOException, InterruptedException {
        Duration before = cpuTime();
        Thread.sleep(IDLE_SPAN.toMillis());
        return 100.0 * cpuTime().minus(before).toMillis() / IDLE_SPAN.toMillis() / NODES;
    }

    private Duration cpuTime() throws IOException {
        Duration total = Duration.ZERO;
        for (int node = 0; node < NODES; node++) {
            total = total.plus(process(node).info().totalCpuDuration().orElseThrow());
        }
        return total;
    }

    /** Kills the first node and freezes three others, so that no write can succeed until it is back and votes. */
    private double restartSeconds(int volumes) throws IOException, InterruptedException {
        try (var client = TidepoolClient.open(clusterFile)) {
            IntStream.range(0, volumes)
                    .forEach(volume -> client.hold("v" + volume).join());
            ProcessHandle victim = process(0);
            String commandLine = Files.readString(Path.of("/proc/" + victim.pid() + "/cmdline"));
            victim.destroyForcibly();
            victim.onExit().join();
            for (int node = QUORUM; node < NODES; node++) {
                Processes.freeze(process(node));
            }
            try {
                long startNs = System.nanoTime();
                Process restarted = Processes.child(List.of(commandLine.split("\0")))
                        .redirectErrorStream(true)
                        .redirectOutput(folder.resolve("restarted.log").toFile())
                        .start();
                Files.writeString(pidFile(0), Long.toString(restarted.pid()));
                return (firstGrantNs(client, volumes) - startNs) / 1e9;
            } finally {
                for (int node = QUORUM; node < NODES; node++) {
                    Processes.thaw(process(node));
                }
            }
        }
    }

    private static long firstGrantNs(TidepoolClient client, int volumes) throws IOException, InterruptedException {
        var granted = new CompletableFuture<Long>();
        for (int knock = 0; !granted.isDone(); knock++) {
            if (knock > RESTART_PATIENCE.toMillis() / KNOCK_EVERY_MS) {
                throw new IOException("the restarted node did not vote within " + RESTART_PATIENCE.toSeconds() + " s");
            }
            int volume = knock % volumes;
            var unused = client.put("v" + volume, "s" + volume % SERVERS, 1, Bytes.utf8("k"), Bytes.utf8("x" + knock))
                    .thenAccept(reply -> {
                        if (reply instanceof Reply.Ok) {
                            granted.complete(System.nanoTime());
                        }
                    });
            Thread.sleep(KNOCK_EVERY_MS);
        }
        return granted.join();
    }

    private ProcessHandle process(int node) throws IOException {
        return ProcessHandle.of(Long.parseLong(Files.readString(pidFile(node))))
                .orElseThrow(() -> new IOException("node " + node + " has exited"));
    }

    /** Where {@code tidepool up} keeps it, and {@code down} looks for it. */
    private Path pidFile(int node) throws IOException {
        try (Stream<Path> entries = Files.list(folder.resolve("nodes"))) {
            return entries.filter(entry -> entry.getFileName().toString().startsWith("n" + node + "."))
                    .findFirst()
                    .orElseThrow()
                    .resolve("pid");
        }
    }

    private void tidepool(Object... arguments) throws IOException, InterruptedException {
        Processes.run(Stream.of(Stream.of(launcher), Stream.of(arguments), Stream.of("--cluster", clusterFile))
                .flatMap(part -> part)
                .toArray());
    }
}

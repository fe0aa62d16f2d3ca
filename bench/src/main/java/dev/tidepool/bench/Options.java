package dev.tidepool.bench;

import dev.tidepool.bench.host.Processes;
import dev.tidepool.bench.plan.Case;
import dev.tidepool.csv.BadInputException;
import dev.tidepool.csv.Words;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The command line. */
final class Options {
    enum SystemName {
        FLOOR,
        FLOOR_UNBATCHED,
        ETCD,
        ETCD_PINNED,
        ZOOKEEPER,
        BASELINE,
        TIDEPOOL;

        @Override
        public String toString() {
            return Words.of(this);
        }
    }

    @Option(
            names = "--systems",
            split = ",",
            paramLabel = "NAME",
            description = "Any of ${COMPLETION-CANDIDATES}. Default: ${DEFAULT-VALUE}.")
    List<SystemName> systems = List.of(
            SystemName.FLOOR, SystemName.ETCD, SystemName.ETCD_PINNED, SystemName.ZOOKEEPER, SystemName.TIDEPOOL);

    @Option(
            names = "--cases",
            split = ",",
            paramLabel = "NAME",
            description = "Any of ${COMPLETION-CANDIDATES}. Default: ${DEFAULT-VALUE}.")
    List<Case> cases = List.of(Case.WAVES, Case.AT_ONCE, Case.STORM, Case.RATE);

    @Option(
            names = "--runs",
            paramLabel = "N",
            description = "How often the systems take turns. Default: ${DEFAULT-VALUE}.")
    int runs = 3;

    @Option(names = "--small", description = "Use the workloads' small sizes, not 2,000,000 volumes on 36 nodes.")
    boolean small;

    @Option(
            names = "--workload",
            paramLabel = "DIR",
            description = "Play this folder as the storm, in the cases storm, frozen and rate.")
    @Nullable
    Path workload;

    @Option(
            names = "--rates",
            split = ",",
            paramLabel = "N",
            description = "Writes a second in the rate case. Default: ${DEFAULT-VALUE}.")
    List<Integer> rates = List.of(6000, 10_000, 14_000, 20_000, 30_000, 40_000, 50_000, 70_000);

    @Option(
            names = "--hold-seconds",
            paramLabel = "N",
            description = "How long each rate lasts. Default: ${DEFAULT-VALUE}.")
    int holdSeconds = 5;

    @Option(
            names = "--replicas",
            paramLabel = "N",
            description = "On each node in the footprint case. Default: ${DEFAULT-VALUE}.")
    int replicas = 100_000;

    @Option(
            names = "--baseline",
            paramLabel = "DIR",
            description = "Another checkout of Tidepool, measured as baseline.")
    @Nullable
    Path baseline;

    @Option(
            names = "--upgrade-from",
            paramLabel = "DIR",
            description =
                    "A checkout of the last release. It founds and fills tidepool's clusters, which are then upgraded.")
    @Nullable
    Path upgradeFrom;

    @Option(names = "--etcd", paramLabel = "FILE", description = "etcd 3.5 or later. Default: the one on the PATH.")
    String etcd = "etcd";

    @Option(
            names = "--etcd-cores",
            paramLabel = "N",
            description = "Cores for each member of etcd-pinned. Default: ${DEFAULT-VALUE}.")
    int etcdCores = 3;

    @Option(
            names = "--zookeeper-cores",
            paramLabel = "N",
            description = "Cores for each member; 0 shares all. Default: ${DEFAULT-VALUE}.")
    int zooKeeperCores = 2;

    @Option(
            names = "--zookeeper-java",
            paramLabel = "FILE",
            description = "The java that runs ZooKeeper. Default: the benchmark's own.")
    Path zooKeeperJava = Processes.jdkTool("java");

    @Option(
            names = "--out",
            paramLabel = "DIR",
            description = "For the CSV files and the plot. Default: ${DEFAULT-VALUE}.")
    Path out = Path.of("bench-results");

    @Option(
            names = "--scratch",
            paramLabel = "DIR",
            description = "On the disk to be measured. Default: ${DEFAULT-VALUE}.")
    Path scratch = Path.of(System.getenv().getOrDefault("TMPDIR", "/tmp"));

    @Option(names = "--plot", paramLabel = "FILE", description = "Measure nothing: print the SVG of this timeline.csv.")
    @Nullable
    Path plot;

    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            description = "Show this help.")
    boolean help;

    @Parameters(
            paramLabel = "-- SIZE",
            description = "Options for `tidepool workload`, such as: -- --nodes 132 --seed 2")
    List<String> sizes = List.of();

    void check() {
        if (runs < 1
                || replicas < 1
                || holdSeconds < 1
                || rates.stream().anyMatch(rate -> rate < 1)
                || etcdCores < 0
                || zooKeeperCores < 0) {
            throw new BadInputException(
                    "--runs, --replicas, --hold-seconds and --rates must be at least 1, and cores at least 0");
        }
        if (systems.contains(SystemName.BASELINE) && baseline == null) {
            throw new BadInputException("the system baseline needs --baseline DIR");
        }
        if (upgradeFrom != null && (cases.contains(Case.FOOTPRINT) || cases.contains(Case.START))) {
            throw new BadInputException("the cases footprint and start cannot play with --upgrade-from");
        }
        if (sizes.contains("--trim")
                && !Set.of(SystemName.FLOOR, SystemName.FLOOR_UNBATCHED, SystemName.BASELINE, SystemName.TIDEPOOL)
                        .containsAll(systems)) {
            throw new BadInputException("a peer keeps its volumes from case to case, so it cannot play with --trim");
        }
        if (workload != null
                && !cases.stream().allMatch(measured -> measured.workloadName().equals(Case.STORM.workloadName()))) {
            throw new BadInputException("with --workload, --cases may only have storm, frozen and rate");
        }
    }
}

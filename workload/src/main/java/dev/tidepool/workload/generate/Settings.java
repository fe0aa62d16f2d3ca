package dev.tidepool.workload.generate;

import dev.tidepool.csv.BadInputException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The size of a workload. An option that is not given has a small default, or the full fleet's with {@code --full}. */
final class Settings {
    /** The most machines that a fleet is spread over by default. */
    private static final int MAX_MACHINES = 1000;
    /** One for each member of a cell. */
    private static final int MIN_NODES = 7;

    private static final int MANY_SERVERS = 4000;

    @Option(names = "--seed", paramLabel = "N", description = "Decides every random choice (default: 1).")
    long seed = 1;

    @Option(names = "--full", description = "Start from the full fleet's sizes, the second of each pair below.")
    boolean full;

    @Option(names = "--trim", description = "Leave out the volumes that no event touches, for a quicker try.")
    boolean trim;

    @Option(names = "--volumes", paramLabel = "N", description = "Volumes (20000, 2000000).")
    private @Nullable Integer volumes;

    @Option(names = "--servers", paramLabel = "N", description = "Storage servers (600, 40000).")
    private @Nullable Integer servers;

    @Option(names = "--nodes", paramLabel = "N", description = "Tidepool nodes (12, 36).")
    private @Nullable Integer nodes;

    @Option(names = "--nodes-per-machine", paramLabel = "N", description = "Default: as few as 1000 machines allow.")
    private @Nullable Integer nodesPerMachine;

    @Option(names = "--zones", paramLabel = "N", description = "Zones (3).")
    private @Nullable Integer zones;

    @Option(names = "--racks", paramLabel = "N", description = "Racks in each zone (4, 22; also 22 from 4000 servers).")
    private @Nullable Integer racks;

    @Option(names = "--cross-zone-percent", paramLabel = "N", description = "Volumes with copies in two zones (32).")
    private @Nullable Integer crossZonePercent;

    @Option(names = "--same-rack-percent", paramLabel = "N", description = "Volumes with both copies in one rack (4).")
    private @Nullable Integer sameRackPercent;

    @Option(
            names = "--failovers",
            paramLabel = "N",
            description = "Default: 3%% of the volumes, or 20%% when a zone dies.")
    private @Nullable Integer failovers;

    @Option(
            names = "--spread-ms",
            paramLabel = "MS",
            description = "How long the failovers and the fault last (10000).")
    private @Nullable Integer spreadMs;

    @Option(names = "--warmup-ms", paramLabel = "MS", description = "The time before the first fault (3000, 10000).")
    private @Nullable Integer warmupMs;

    @Option(
            names = "--duration-ms",
            paramLabel = "MS",
            description = "How long chaos, or the drain of stale-crowd, lasts (60000).")
    private @Nullable Integer durationMs;

    @Option(names = "--rate", paramLabel = "N", description = "Background operations a second (200, 2000).")
    private @Nullable Integer rate;

    @Option(
            names = "--load-rate",
            paramLabel = "N",
            description = "Operations a second of floods, hot spots and steady writes (5000, 100000).")
    private @Nullable Integer loadRate;

    int volumes() {
        return atLeast(1, "--volumes", volumes, full ? 2_000_000 : 20_000);
    }

    /** Two in each rack, so that any kind of pair can be placed anywhere. */
    int servers() {
        return atLeast(2L * zones() * racks(), "--servers (2 for each rack)", servers, full ? 40_000 : 600);
    }

    int nodes() {
        return atLeast(MIN_NODES, "--nodes", nodes, full ? 36 : 12);
    }

    int nodesPerMachine() {
        return atLeast(1, "--nodes-per-machine", nodesPerMachine, (nodes() - 1) / MAX_MACHINES + 1);
    }

    int zones() {
        return atLeast(1, "--zones", zones, 3);
    }

    int racks() {
        return atLeast(2, "--racks", racks, full || (servers != null && servers >= MANY_SERVERS) ? 22 : 4);
    }

    int crossZonePercent() {
        return zones() == 1 ? 0 : atLeast(0, "--cross-zone-percent", crossZonePercent, 32);
    }

    int sameRackPercent() {
        int percent = atLeast(0, "--same-rack-percent", sameRackPercent, 4);
        if (percent > 100 - crossZonePercent()) {
            throw new BadInputException("--cross-zone-percent and --same-rack-percent add up to more than 100");
        }
        return percent;
    }

    /** The failovers wanted, of those possible. Only a number that was asked for outright is an error if it is too many. */
    int failovers(int defaultPercent, int possible) {
        int wanted = atLeast(
                0, "--failovers", failovers, Math.min(possible, (int) (volumes() * (long) defaultPercent / 100)));
        if (wanted > possible) {
            throw new BadInputException("--failovers is " + wanted + ", but only " + possible
                    + " volumes can fail over here; ask for fewer, or for more volumes or fewer racks");
        }
        return wanted;
    }

    int spreadMs() {
        return atLeast(0, "--spread-ms", spreadMs, 10_000);
    }

    int warmupMs() {
        return atLeast(0, "--warmup-ms", warmupMs, full ? 10_000 : 3000);
    }

    int durationMs() {
        return atLeast(0, "--duration-ms", durationMs, 60_000);
    }

    int rate() {
        return atLeast(0, "--rate", rate, full ? 2000 : 200);
    }

    int loadRate() {
        return atLeast(0, "--load-rate", loadRate, full ? 100_000 : 5000);
    }

    private static int atLeast(long least, String option, @Nullable Integer given, int otherwise) {
        int value = given == null ? otherwise : given;
        if (value < least) {
            throw new BadInputException(option + " is " + value + ", but must be at least " + least);
        }
        return value;
    }
}

package dev.tidepool.cli.command.inspect;

import dev.tidepool.cli.admin.Lookout;
import dev.tidepool.cli.command.ClusterOption;
import dev.tidepool.csv.BadInputException;
import dev.tidepool.transport.ClusterFile;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** How to reach a cluster, even when none of its seeds can be reached. */
final class LookoutOptions {
    @Mixin
    private final ClusterOption cluster = new ClusterOption();

    @Option(
            names = "--seed",
            paramLabel = "NODE=HOST:PORT",
            description = "Get the list of nodes from this node, and not from the seeds in the cluster file.")
    private Map<String, String> seeds = new LinkedHashMap<>();

    Lookout open() throws IOException {
        ClusterFile file = cluster.read();
        return new Lookout(seeds.isEmpty() ? file : file.withSeeds(chosenSeeds()));
    }

    private List<ClusterFile.Seed> chosenSeeds() {
        try {
            return seeds.entrySet().stream()
                    .map(seed -> new ClusterFile.Seed(seed.getKey(), seed.getValue()))
                    .toList();
        } catch (IllegalArgumentException e) {
            throw new BadInputException("--seed: " + e.getMessage(), e);
        }
    }
}

package dev.tidepool.cli.command.inspect;

import dev.tidepool.cli.admin.Lookout;
import dev.tidepool.cli.command.ClusterCommand;
import dev.tidepool.csv.BadInputException;
import dev.tidepool.transport.ClusterFile;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Option;

/** A command that looks at a cluster, even when none of its seeds can be reached. */
abstract class LookoutCommand extends ClusterCommand {

    @Option(
            names = "--seed",
            paramLabel = "NODE=HOST:PORT",
            description = "Get the list of nodes from this node, and not from the seeds in the cluster file.")
    private Map<String, String> seeds = new LinkedHashMap<>();

    Lookout openLookout() throws IOException {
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

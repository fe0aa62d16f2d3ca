package dev.tidepool.cli.command.upkeep;

import dev.tidepool.cli.admin.Operator;
import dev.tidepool.cli.command.ClusterCommand;
import dev.tidepool.cli.console.BadInput;
import dev.tidepool.cli.console.CommandFailure;
import dev.tidepool.cli.console.Exit;
import dev.tidepool.csv.BadInputException;
import dev.tidepool.inspect.Scope;
import dev.tidepool.roster.Cordon;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.topology.Site;
import dev.tidepool.topology.Words;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** A command that says what supervisors are to do with some storage servers. */
public abstract class CordonCommand extends ClusterCommand {
    private final Cordon cordon;

    @Parameters(
            arity = "1..*",
            paramLabel = "PART",
            description = "server:NAME or rack:NAME. If zones share a rack's name, rack:ZONE/NAME.")
    private List<String> parts = List.of();

    CordonCommand(Cordon cordon) {
        this.cordon = cordon;
    }

    void await(Set<String> servers, Set<String> supervised) throws IOException, InterruptedException {}

    @Override
    public Integer call() throws IOException, InterruptedException {
        var servers = new TreeSet<String>();
        Set<String> supervised;
        try (Operator operator = cluster.operator()) {
            operator.members();
            var all = new TreeMap<String, Site>();
            supervised = operator.fromRoster(roster -> {
                roster.forEachServer(all::put);
                return all.keySet().stream()
                        .filter(name -> roster.address(name) != null)
                        .collect(Collectors.toSet());
            });
            parts.forEach(part -> servers.addAll(serversOf(BadInput.guard(() -> Scope.parse(part)), all)));
            List<String> others =
                    servers.stream().filter(name -> !supervised.contains(name)).toList();
            if (!others.isEmpty()) {
                throw new CommandFailure(
                        Exit.REFUSED,
                        "only supervisors act on this, and the cluster knows of none on " + Words.some(others));
            }
            var change = new RosterChange();
            servers.forEach(name -> change.setCordon(name, cordon));
            operator.change(change);
        }
        await(servers, supervised);
        console.result(
                outcome() + ": " + Words.some(List.copyOf(servers)), Map.of("servers", servers, "state", outcome()));
        return Exit.OK;
    }

    String outcome() {
        return cordon == Cordon.NONE ? "open" : "cordoned";
    }

    private static List<String> serversOf(Scope part, Map<String, Site> all) {
        List<String> names = all.keySet().stream()
                .filter(name -> part.covers(name, all.get(name)))
                .toList();
        long racks = names.stream().map(all::get).distinct().count();
        if (racks != 1 || part.level() == Scope.Level.ZONE) {
            throw new BadInputException(
                    part + (racks == 0 ? " names no storage server" : " is not one rack; give rack:ZONE/NAME"));
        }
        return names;
    }

    @Command(
            name = "cordon",
            header = "Keep supervisors from choosing some storage servers for new copies.",
            description = "They keep the copies that they have, so it also ends an evacuation.")
    public static final class Close extends CordonCommand {
        public Close() {
            super(Cordon.CORDONED);
        }
    }

    @Command(name = "uncordon", header = "Let cordoned or evacuated storage servers take copies again.")
    public static final class Open extends CordonCommand {
        public Open() {
            super(Cordon.NONE);
        }
    }
}

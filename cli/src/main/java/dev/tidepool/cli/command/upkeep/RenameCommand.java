package dev.tidepool.cli.command.upkeep;

import dev.tidepool.cli.admin.Lookout;
import dev.tidepool.cli.admin.Operator;
import dev.tidepool.cli.command.ClusterCommand;
import dev.tidepool.cli.console.BadInput;
import dev.tidepool.cli.console.CommandFailure;
import dev.tidepool.cli.console.Exit;
import dev.tidepool.csv.BadInputException;
import dev.tidepool.inspect.Scope;
import dev.tidepool.roster.Renaming;
import dev.tidepool.roster.RosterView;
import dev.tidepool.topology.Site;
import java.io.IOException;
import java.util.Map;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "rename",
        header = "Rename a zone or rack, for its nodes and storage servers together.",
        description =
                "No node restarts and no seat moves. In the labels of nodes and servers, the old name stands for the new one from then on.")
public final class RenameCommand extends ClusterCommand {
    @Parameters(index = "0", paramLabel = "PLACE", description = "zone:NAME, rack:NAME or rack:ZONE/NAME.")
    private String place = "";

    @Parameters(index = "1", paramLabel = "NEW_NAME", description = "A rack stays in its zone.")
    private String name = "";

    @Option(
            names = "--merge",
            description = "Join it to the zone or rack that has that name. Seats may move, and it cannot be undone.")
    private boolean merge;

    @Override
    public Integer call() throws IOException {
        Scope scope = BadInput.guard(() -> Scope.parse(place));
        try (Operator operator = cluster.operator()) {
            operator.requireSupportedLevel();
            refuseIf(!operator.fetchFreshRoster(), "too few nodes answer to show every earlier change of names");
            Set<Site> racks = operator.fromRoster(RosterView::racks);
            Renaming renaming = renamingOf(scope, racks);
            for (Site rack : racks) {
                Site next = renaming.apply(rack);
                Site meaning = operator.fromRoster(roster -> roster.renamed(next));
                refuseIf(
                        !renaming.apply(meaning).equals(next),
                        next.fullName() + " is a former name of " + meaning.fullName() + ", and still stands for it");
                refuseIf(
                        scope.level() == Scope.Level.ZONE
                                && next.zone().equalsIgnoreCase(name)
                                && racks.stream().noneMatch(renaming::leadsTo)
                                && next.equals(rack),
                        "placement would take '" + name + "' for the zone " + rack.zone());
            }
            boolean inUse = racks.stream().anyMatch(renaming::leadsTo);
            refuseIf(inUse && !merge, "'" + name + "' is in use; --merge joins the two for good");
            operator.change(operator.fromRoster((inUse ? renaming.asMerge() : renaming)::after));
        }
        console.result("renamed " + place + " to " + name, Map.of("place", place, "name", name));
        return Exit.OK;
    }

    private Renaming renamingOf(Scope scope, Set<Site> racks) {
        Lookout.requireUnambiguous(scope, racks);
        Site site = racks.stream()
                .filter(scope::covers)
                .findAny()
                .orElseThrow(() ->
                        new BadInputException(place + " is no zone or rack of this cluster, or has been renamed"));
        if (name.equals(scope.name())
                || name.matches("(zone|rack):.*")
                || racks.stream().anyMatch(rack -> name.startsWith(rack.zone() + "/"))) {
            throw new BadInputException("give a new name, with no zone: or rack: or ZONE/ before it");
        }
        return BadInput.guard(() ->
                scope.level() == Scope.Level.ZONE ? Renaming.ofZone(site.zone(), name) : Renaming.ofRack(site, name));
    }

    private static void refuseIf(boolean wrong, String why) {
        if (wrong) {
            throw new CommandFailure(Exit.REFUSED, why);
        }
    }
}

package dev.tidepool.cli.command.upkeep;

import dev.tidepool.cli.admin.Operator;
import dev.tidepool.cli.command.ClusterCommand;
import dev.tidepool.cli.console.CommandFailure;
import dev.tidepool.cli.console.Exit;
import dev.tidepool.placement.Bands;
import dev.tidepool.roster.Protocol;
import dev.tidepool.roster.RosterChange;
import java.io.IOException;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "bands",
        header = "Deal the nodes into bands, which bound each node's partners, or drop the bands.",
        description = {
            "Only racks of 14 nodes or more get bands. A new cluster has them already. Deal them again when many nodes have"
                    + " been added or removed.",
            "Either way most cells then move, in the background."
        })
public final class BandsCommand extends ClusterCommand {
    @Parameters(paramLabel = "deal|drop", description = "What to do.")
    private Verb verb = Verb.DEAL;

    enum Verb {
        DEAL,
        DROP
    }

    @Override
    public Integer call() throws IOException {
        try (Operator operator = cluster.operator()) {
            if (operator.protocol() < Protocol.V7) {
                throw new CommandFailure(
                        Exit.REFUSED,
                        "bands need protocol level 7, so nothing was changed. Run `tidepool upgrade finish` first");
            }
            Bands bands = verb == Verb.DEAL ? operator.fromRoster(Bands::dealtIn) : Bands.NONE;
            operator.change(bands.saveBy(new RosterChange()));
            console.result("nodes in bands: " + bands.nodes(), Map.of("nodes_in_bands", bands.nodes()));
        }
        return Exit.OK;
    }
}

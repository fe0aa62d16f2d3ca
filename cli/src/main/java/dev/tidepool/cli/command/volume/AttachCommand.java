package dev.tidepool.cli.command.volume;

import dev.tidepool.cell.Action;
import dev.tidepool.cli.console.CommandFailure;
import dev.tidepool.cli.console.Exit;
import dev.tidepool.client.Reply;
import dev.tidepool.client.TidepoolClient;
import dev.tidepool.topology.Names;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "attach", header = "As the primary, name a new secondary, in the next epoch.")
public final class AttachCommand extends VolumeCommand {
    @Mixin
    private final Claim claim = new Claim();

    @Parameters(index = "1", paramLabel = "SECONDARY", description = "The server that holds the new copy.")
    private String secondary = "";

    @Option(
            names = "--force",
            description = "Even if the volume is supervised. It then loses its secondary, and is copied in full.")
    private boolean force;

    @Override
    Action action() {
        return new Action.Attach(claim.server, claim.epoch(), secondary);
    }

    /** A supervisor attaches only a server that has the blocks. A barred primary's stand-in has no supervisor to do so. */
    @Override
    Reply ask(TidepoolClient client, Action action) {
        if (force || Names.isStandIn(claim.server)) {
            return super.ask(client, action);
        }
        Reply served = readServed(client);
        if (isSupervised(served)) {
            throw new CommandFailure(
                    Exit.REFUSED,
                    volume
                            + " is supervised, and an attach by hand would cost it its secondary. Use `evacuate` to move a copy");
        }
        return served instanceof Reply.NotApplied
                ? served
                : served instanceof Reply.Unknown silence
                        ? new Reply.NotApplied(silence.reason(), Duration.ZERO, silence.effort())
                        : super.ask(client, action);
    }
}

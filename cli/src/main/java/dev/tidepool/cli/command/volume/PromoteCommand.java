package dev.tidepool.cli.command.volume;

import dev.tidepool.cell.Action;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "promote",
        header = "Make one of a volume's copies its only one, in the next epoch.",
        description =
                "It is safe to run again. A repeat of a granted request is granted while the epoch that it made is current.")
public final class PromoteCommand extends VolumeCommand {
    @Mixin
    private final Claim claim = new Claim();

    @Override
    Action action() {
        return new Action.Promote(claim.server, claim.epoch());
    }
}

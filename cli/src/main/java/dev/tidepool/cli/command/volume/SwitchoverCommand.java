package dev.tidepool.cli.command.volume;

import dev.tidepool.cell.Action;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "switchover",
        header = "As the primary, change places with the secondary, two epochs on.",
        description =
                "The primary must have stopped taking writes, and have mirrored all that it took. Then nothing has to be copied again.")
public final class SwitchoverCommand extends VolumeCommand {
    @Mixin
    private final Claim claim = new Claim();

    @Override
    Action action() {
        return new Action.Switchover(claim.server, claim.epoch());
    }
}

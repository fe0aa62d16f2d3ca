package dev.tidepool.cli.command.inspect;

import dev.tidepool.cli.admin.Lookout;
import dev.tidepool.cli.console.BadInput;
import dev.tidepool.cli.console.Exit;
import dev.tidepool.inspect.Forecast;
import dev.tidepool.inspect.Scope;
import dev.tidepool.topology.Words;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "what-if",
        header = "Say whether a node, machine, rack, zone or storage server is safe to stop or reboot.",
        description = {
            "The nodes count from their own cells, on top of all that is down already. A rack or zone takes its storage servers with it. Nothing is changed.",
            "Exits with 0 if every volume would keep a copy and every cell a quorum, and otherwise with 5. If a cell would be left with just 4 members, the first line says so."
        })
public final class WhatIfCommand extends LookoutCommand {

    @Parameters(
            paramLabel = "PART",
            arity = "1..*",
            description =
                    "node:NAME, machine:NAME, rack:NAME, zone:NAME or server:NAME. If zones share a rack's name, rack:ZONE/NAME. Several are stopped together.")
    private List<String> parts = List.of();

    @Option(names = "--keep-slack", description = "Also exit with 5 if any cell could then lose no further member.")
    private boolean keepSlack;

    @Override
    public Integer call() throws IOException {
        List<Scope> stopping =
                BadInput.guard(() -> parts.stream().map(Scope::parse).toList());
        try (Lookout lookout = openLookout()) {
            Forecast forecast = lookout.whatIf(stopping);
            console.result(text(forecast), forecast);
            return forecast.safe() && !(keepSlack && forecast.cellsWithoutSlack() > 0) ? Exit.OK : Exit.UNHEALTHY;
        }
    }

    private String text(Forecast forecast) {
        var text = new Text()
                .line(verdict(forecast))
                .line("\nOf " + Words.count(forecast.volumes(), "volume") + ":")
                .figure(forecast.failOver(), "would lose a copy, and fail over")
                .figure(forecast.cannotFailOver(), "would lose a copy, and could not fail over")
                .figure(forecast.loseAllCopies(), "would lose every copy they have")
                .figure(forecast.loseQuorum(), "would keep their copies, but their cells could not commit");
        if (!forecast.examples().isEmpty()) {
            text.line("Among those in trouble: " + String.join(", ", forecast.examples()) + ".");
        }
        if (forecast.catalogShardsLoseQuorum() > 0) {
            text.line(Words.count(forecast.catalogShardsLoseQuorum(), "catalog shard")
                    + " would have no quorum, which stops creating and deleting some names.");
        }
        if (forecast.cellsWithoutQuorumAlready() > 0) {
            text.line("Even now there is no quorum in " + Words.count(forecast.cellsWithoutQuorumAlready(), "cell")
                    + "; see `tidepool status`.");
        }
        text.line("\nOf the cells that would still commit:").slack(forecast.cellsCanLose());
        if (!forecast.onReturn().isEmpty()) {
            text.line("\nIf this is a reboot:");
            forecast.onReturn().forEach(text::indented);
        }
        return text.cannotSee(forecast.cannotSee()).toString();
    }

    private String verdict(Forecast forecast) {
        String stop = "to stop " + String.join(" ", parts) + " ("
                + Words.count(forecast.stoppedNodes().size(), "node") + ")";
        if (!forecast.safe()) {
            return "NOT SAFE " + stop + ".";
        }
        return forecast.cellsWithoutSlack() == 0
                ? "Safe " + stop + "."
                : "Safe " + stop + " only if nothing else fails: " + Words.count(forecast.cellsWithoutSlack(), "cell")
                        + " would have NO SLACK.";
    }
}

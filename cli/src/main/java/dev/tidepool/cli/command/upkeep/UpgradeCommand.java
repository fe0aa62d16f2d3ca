package dev.tidepool.cli.command.upkeep;

import dev.tidepool.access.RecentLines;
import dev.tidepool.cli.admin.Lookout;
import dev.tidepool.cli.admin.Operator;
import dev.tidepool.cli.admin.UpgradeHold;
import dev.tidepool.cli.command.ClusterCommand;
import dev.tidepool.cli.console.CommandFailure;
import dev.tidepool.cli.console.Exit;
import dev.tidepool.cli.console.Wait;
import dev.tidepool.inspect.UpgradeStatus;
import dev.tidepool.roster.NodeVersion;
import dev.tidepool.roster.Protocol;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.topology.Words;
import dev.tidepool.upgrade.OldCallers;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "upgrade",
        header = "Keep the way back to the earlier release open, close it, or list the callers left to upgrade.",
        description = {
            "Once every node runs a release and no older caller is heard, its new messages and stored forms go on"
                    + " by themselves, and no node can go back.",
            "`hold` keeps them off; run it with the new program, before the last node is upgraded. `finish` ends the hold and"
                    + " waits until they are on, or exits with 5 and names the nodes that they wait for. Older callers do not stop it.",
            "`callers` lists the agents, Java clients and commands of an earlier release that nodes have lately heard."
                    + " It exits with 5 if there are any, or if a node is silent."
        })
public final class UpgradeCommand extends ClusterCommand {
    /** Several of the rounds in which nodes look whether the level can rise. */
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    @Parameters(paramLabel = "hold|finish|callers", description = "What to do.")
    private Step step = Step.HOLD;

    enum Step {
        HOLD,
        FINISH,
        CALLERS
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        try (Operator operator = cluster.operator()) {
            return switch (step) {
                case HOLD -> hold(operator);
                case FINISH -> finish(operator);
                case CALLERS -> callers(operator);
            };
        }
    }

    private int hold(Operator operator) throws InterruptedException {
        if (!UpgradeHold.set(operator)) {
            throw new CommandFailure(
                    Exit.REFUSED,
                    "the forms of " + NodeVersion.OWN.release() + " are on already, so no node can go back;"
                            + " to hold a later upgrade, run this with that release's program");
        }
        console.result("the upgrade is held: nodes can go back until `tidepool upgrade finish`", Map.of("held", true));
        return Exit.OK;
    }

    private int finish(Operator operator) throws InterruptedException {
        operator.change(new RosterChange().finishUpgrade());
        UpgradeStatus status = new Lookout(operator).status().upgrade();
        if (status.oldNodes().isEmpty() && status.awaitedNodes().isEmpty()) {
            var wait = new Wait(PATIENCE);
            while (operator.protocol() < Protocol.LATEST && wait.leftNs() > 0) {
                wait.pause();
            }
            status = new Lookout(operator).status().upgrade();
        }
        var lines = new ArrayList<>(status.advice());
        if (status.finished()) {
            lines.add(0, "the upgrade is finished: protocol level " + status.protocol() + " is on");
        }
        console.lines(lines, status);
        return status.finished() ? Exit.OK : Exit.UNHEALTHY;
    }

    private int callers(Operator operator) {
        List<NodeInfo> nodes = operator.members().nodes();
        Map<String, OldCallers> byNode = operator.askAll(nodes, OldCallers.METHOD);
        List<String> callers = byNode.values().stream()
                .flatMap(heard -> heard.names().stream())
                .distinct()
                .sorted()
                .toList();
        List<String> silent =
                Operator.silentAmong(nodes, byNode).stream().sorted().toList();
        console.lines(callers, Map.of("old_callers", callers, "silent_nodes", silent));
        console.note(
                "the nodes have heard " + Words.count(callers.size(), "caller") + " of an earlier release in the last "
                        + RecentLines.KEPT_MINUTES + " minutes; one that is stopped or cut off is not heard");
        if (!silent.isEmpty()) {
            console.note("some may be missing, as these nodes are silent or not upgraded: " + Words.some(silent));
        }
        return callers.isEmpty() && silent.isEmpty() ? Exit.OK : Exit.UNHEALTHY;
    }
}

package dev.tidepool.cli.command.upkeep;

import dev.tidepool.access.RecentLines;
import dev.tidepool.cli.admin.CallersLeft;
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
import dev.tidepool.topology.Words;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "upgrade",
        header = "Keep the way back to the earlier release open, close it, or list the callers left to upgrade.",
        description = {
            "A release's new messages and stored forms go on only with `finish`. From then on no node can go back, and"
                    + " agents, Java clients and commands of the earlier release are refused.",
            "So `finish` changes nothing, and exits with 1, unless every storage server that is not barred has just been"
                    + " heard, and no older caller has. It exits with 5 if it has to wait for a node, and `hold` ends that wait.",
            "`callers` lists the agents, Java clients and commands of an earlier release that nodes have lately heard."
                    + " It exits with 5 if there are any, or if a node is silent."
        })
public final class UpgradeCommand extends ClusterCommand {
    /** Several of the rounds in which nodes look whether the level can rise. */
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    @Parameters(paramLabel = "hold|finish|callers", description = "What to do.")
    private Step step = Step.HOLD;

    @Option(names = "--force", description = "Finish anyway, and shut out the callers that are not upgraded.")
    private boolean force;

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
        if (operator.protocol() < Protocol.OLDEST) {
            // No credential is answered at this level, so no storage server can have been heard.
            operator.change(new RosterChange().holdUpgrade(false));
            awaitLevel(operator, Protocol.OLDEST);
        }
        if (!force && operator.protocol() < Protocol.LATEST) {
            List<String> obstacles = CallersLeft.seenBy(operator).obstacles();
            if (!obstacles.isEmpty()) {
                throw new CommandFailure(
                        Exit.REFUSED,
                        "the upgrade is not finished, as a storage server that still runs the earlier release could not"
                                + " fail over afterwards. " + String.join(" ", obstacles)
                                + " Try again then, or pass --force if you know that no such caller is left");
            }
        }
        operator.change(new RosterChange().finishUpgrade());
        UpgradeStatus status = new Lookout(operator).status().upgrade();
        if (status.oldNodes().isEmpty() && status.awaitedNodes().isEmpty()) {
            awaitLevel(operator, Protocol.LATEST);
            status = new Lookout(operator).status().upgrade();
        }
        var lines = new ArrayList<>(status.advice());
        if (status.finished()) {
            lines.add(0, "the upgrade is finished: protocol level " + status.protocol() + " is on");
        }
        console.lines(lines, status);
        return status.finished() ? Exit.OK : Exit.UNHEALTHY;
    }

    private static void awaitLevel(Operator operator, int level) throws InterruptedException {
        var wait = new Wait(PATIENCE);
        while (operator.protocol() < level && wait.leftNs() > 0) {
            wait.pause();
        }
    }

    private int callers(Operator operator) {
        CallersLeft left = CallersLeft.seenBy(operator);
        console.lines(left.oldCallers(), left);
        console.note("the nodes have heard " + Words.count(left.oldCallers().size(), "caller")
                + " of an earlier release in the last " + RecentLines.KEPT_MINUTES + " minutes");
        if (!left.unheardServers().isEmpty()) {
            console.note("these storage servers have not been heard, so their release is not known: "
                    + Words.some(left.unheardServers()));
        }
        if (!left.silentNodes().isEmpty()) {
            console.note("some may be missing, as these nodes are silent or not upgraded: "
                    + Words.some(left.silentNodes()));
        }
        return left.oldCallers().isEmpty() && left.silentNodes().isEmpty() ? Exit.OK : Exit.UNHEALTHY;
    }
}

package dev.tidepool.cli.command.upkeep;

import dev.tidepool.cli.admin.Lookout;
import dev.tidepool.cli.admin.Operator;
import dev.tidepool.cli.admin.UpgradeHold;
import dev.tidepool.cli.command.ClusterCommand;
import dev.tidepool.cli.console.CommandFailure;
import dev.tidepool.cli.console.Exit;
import dev.tidepool.inspect.UpgradeStatus;
import dev.tidepool.roster.NodeVersion;
import dev.tidepool.roster.Protocol;
import dev.tidepool.roster.RosterChange;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "upgrade",
        header = "Keep the way back to the earlier release open, or close it.",
        description = {
            "Once every node runs a release, its new messages and stored forms go on by themselves, and no node can go back.",
            "`hold` keeps them off; run it with the new program, before the last node is upgraded. `finish` ends the hold and"
                    + " waits until they are on, or exits with 5 and names the nodes that they wait for."
        })
public final class UpgradeCommand extends ClusterCommand {
    /** Several of the rounds in which nodes look whether the level can rise. */
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    private static final long POLL_MS = 500;

    @Parameters(paramLabel = "hold|finish", description = "What to do.")
    private Step step = Step.HOLD;

    enum Step {
        HOLD,
        FINISH
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        try (Operator operator = cluster.operator()) {
            return step == Step.HOLD ? hold(operator) : finish(operator);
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
        operator.change(new RosterChange().holdUpgrade(false));
        UpgradeStatus status = new Lookout(operator).status().upgrade();
        if (status.oldNodes().isEmpty() && status.awaitedNodes().isEmpty()) {
            long deadlineNs = System.nanoTime() + PATIENCE.toNanos();
            while (operator.protocol() < Protocol.LATEST && System.nanoTime() - deadlineNs < 0) {
                Thread.sleep(POLL_MS);
            }
            status = new Lookout(operator).status().upgrade();
        }
        boolean finished = status.advice().isEmpty();
        console.result(
                finished
                        ? "the upgrade is finished: protocol level " + status.protocol() + " is on"
                        : String.join("\n", status.advice()),
                status);
        return finished ? Exit.OK : Exit.UNHEALTHY;
    }
}

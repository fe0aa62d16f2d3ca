package dev.tidepool.cli.replay;

import dev.tidepool.cli.admin.Founding;
import dev.tidepool.cli.admin.Lookout;
import dev.tidepool.cli.admin.Operator;
import dev.tidepool.cli.console.CommandFailure;
import dev.tidepool.cli.console.Console;
import dev.tidepool.cli.console.Exit;
import dev.tidepool.cli.local.TestCluster;
import dev.tidepool.inspect.StatusReport.Condition;
import dev.tidepool.inspect.UpgradeStatus;
import dev.tidepool.roster.NodeVersion;
import dev.tidepool.roster.Protocol;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.topology.NodeInfo;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;

/** Takes a test cluster from an earlier release to this one, a node at a time. */
final class RollingUpgrade {
    /** For each step. A node that dies ends the wait at once. */
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    private static final long POLL_MS = 100;

    private final TestCluster cluster;
    private final Console console;
    private final Operator operator;
    private final Lookout lookout;

    RollingUpgrade(TestCluster cluster, Console console) {
        this.cluster = cluster;
        this.console = console;
        operator = cluster.operator();
        lookout = new Lookout(operator);
    }

    void run() throws IOException, InterruptedException {
        long startNs = System.nanoTime();
        if (operator.protocol() >= Protocol.LATEST) {
            throw new CommandFailure(Exit.BAD_INPUT, "--upgrade-from needs a release of a lower protocol level");
        }
        UpgradeStatus before = lookout.status().upgrade();
        console.note("upgrading from " + String.join(", ", before.releases().keySet()) + " at protocol level "
                + before.protocol());
        for (int index = 0; index < cluster.topology().size(); index++) {
            restart(index);
        }
        operator.change(new RosterChange().finishUpgrade());
        await("the protocol level has not risen", () -> operator.protocol() == Protocol.LATEST);
        await("not every node is up on this release", this::allAreUp);
        console.note("upgraded to protocol level " + operator.protocol() + " in " + Console.secondsSince(startNs));
    }

    private void restart(int index) throws IOException, InterruptedException {
        long startNs = System.nanoTime();
        NodeInfo node = cluster.topology().get(index);
        cluster.node(index).upgrade();
        new Founding(operator).awaitRunning(List.of(node), PATIENCE, running -> cluster.requireNoCrash());
        console.note("restarted " + node.name() + " on " + NodeVersion.OWN.release() + " in "
                + Console.secondsSince(startNs));
    }

    /** A status surveys the cells too, which takes too long to do after each restart. */
    private boolean allAreUp() {
        return lookout.status().nodes().stream()
                .allMatch(seen -> seen.condition() == Condition.UP
                        && NodeVersion.OWN.release().equals(seen.version()));
    }

    private void await(String otherwise, BooleanSupplier reached) throws InterruptedException {
        long deadlineNs = System.nanoTime() + PATIENCE.toNanos();
        while (!reached.getAsBoolean()) {
            cluster.requireNoCrash();
            if (System.nanoTime() - deadlineNs > 0) {
                throw new CommandFailure(Exit.UNHEALTHY, "after " + PATIENCE.toSeconds() + " s, " + otherwise);
            }
            Thread.sleep(POLL_MS);
        }
    }
}

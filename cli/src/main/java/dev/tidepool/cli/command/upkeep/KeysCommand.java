package dev.tidepool.cli.command.upkeep;

import dev.tidepool.cli.admin.Holders;
import dev.tidepool.cli.admin.Operator;
import dev.tidepool.cli.command.ClusterCommand;
import dev.tidepool.cli.console.CommandFailure;
import dev.tidepool.cli.console.Exit;
import dev.tidepool.cli.console.Wait;
import dev.tidepool.env.Scheduler;
import dev.tidepool.inspect.Facts;
import dev.tidepool.inspect.KeyUse;
import dev.tidepool.inspect.TokenUse;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.transport.ClusterFile;
import dev.tidepool.transport.KeyRing;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "keys",
        header = "Rotate the cluster's key.",
        description = {
            "Each step edits the cluster file here. Copy that to every node and every Java client that has it, which reread it within 2 s, and then take the next step:",
            "  add       makes a new key, which nobody uses yet",
            "  activate  seals with it; refused until every node has it",
            "  retire    ends the others; refused while any node, credential or token uses one",
            "  status    says whether the next step is safe, and exits with 5 if not",
            "Retiring a key also ends the credentials and tokens that were made under it, so issue new ones after `activate`."
        })
public final class KeysCommand extends ClusterCommand {

    @Parameters(paramLabel = "status|add|activate|retire", description = "The step.")
    private Step step = Step.STATUS;

    @Option(names = "--wait", paramLabel = "SECONDS", description = "Wait this long for the step to become safe.")
    private int waitSeconds;

    @Option(
            names = "--quiet",
            paramLabel = "SECONDS",
            description =
                    "How long an old key must be unused. Idle clients speak every 45 s at the least. Default: ${DEFAULT-VALUE}.")
    private int quietSeconds = 60;

    @Option(
            names = "--token-quiet",
            paramLabel = "SECONDS",
            description =
                    "How long a token under an old key must be unused. --quiet is enough if its holder has changed to a newer one at the same node, and never back. Default: a day.")
    private int tokenQuietSeconds = 86_400;

    @Option(names = "--force", description = "Take the step anyway, and shut out whoever is not ready.")
    private boolean force;

    enum Step {
        STATUS,
        ADD,
        ACTIVATE,
        RETIRE
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        KeyRing ring = cluster.read().keys();
        Step due = ring.keys().size() == 1
                ? Step.ADD
                : ring.keys().containsKey(ring.successorId()) ? Step.ACTIVATE : Step.RETIRE;
        if (step != Step.STATUS && step != due) {
            throw new CommandFailure(Exit.REFUSED, "this file has " + ring + ", so the next step is " + wordFor(due));
        }
        List<String> obstacles = force || step == Step.ADD ? List.of() : awaitSafe(ring, due);
        String advice = String.join("\n", obstacles);
        if (step == Step.STATUS) {
            console.result(
                    ring + "\n" + (obstacles.isEmpty() ? "safe" : "not yet safe") + " to " + wordFor(due) + "\n"
                            + advice,
                    Map.of(
                            "keys",
                            ring.keys().keySet(),
                            "active",
                            ring.activeId(),
                            "next",
                            wordFor(due),
                            "obstacles",
                            obstacles));
            return obstacles.isEmpty() ? Exit.OK : Exit.UNHEALTHY;
        }
        if (!obstacles.isEmpty()) {
            throw new CommandFailure(Exit.REFUSED, "not yet safe to " + wordFor(due) + ":\n" + advice);
        }
        KeyRing next = due == Step.ADD
                ? ring.withNewKey(ring.successorId())
                : due == Step.ACTIVATE ? ring.activating(ring.successorId()) : ring.retiringOthers();
        ClusterFile file = cluster.readToChange(); // Another command may have changed it during the wait.
        if (!file.keys().equals(ring)) {
            throw new CommandFailure(
                    Exit.REFUSED, "the keys in " + cluster.path() + " changed meanwhile; see `tidepool keys status`");
        }
        file.withKeys(next).write(cluster.path());
        console.result(
                next + "\ncopy " + cluster.path()
                        + " to every node and every Java client that has it, and over the copy that you keep for backups, which opens none under a later key",
                Map.of("keys", next.keys().keySet(), "active", next.activeId()));
        return Exit.OK;
    }

    private List<String> awaitSafe(KeyRing ring, Step due) throws IOException, InterruptedException {
        var wait = new Wait(Duration.ofSeconds(waitSeconds));
        try (Operator operator = cluster.operator()) {
            List<NodeInfo> nodes = operator.members().nodes();
            while (true) {
                var obstacles = new KeyObstacles(ring, namesOf(nodes));
                long pauseMs = Wait.POLL_MS;
                Map<String, KeyUse> uses = operator.askAll(nodes, KeyUse.METHOD);
                obstacles.checkRings(uses);
                boolean last = wait.leftNs() <= 0;
                if (due == Step.RETIRE) {
                    obstacles.checkQuiet(uses, quietSeconds);
                    obstacles.checkTokens(operator.askAll(nodes, TokenUse.METHOD), tokenQuietSeconds, quietSeconds);
                    // The list of holders is long, so it is fetched only for a verdict.
                    if (last || obstacles.list().isEmpty()) {
                        Holders holders = Holders.seenBy(nodes, operator);
                        obstacles.checkCredentials(holders, quietSeconds);
                        obstacles.checkMemory(
                                holders, factsOf(nodes, operator), quietSeconds, System.currentTimeMillis());
                        pauseMs = Wait.SLOW_POLL_MS;
                    }
                }
                if (obstacles.list().isEmpty()) {
                    try {
                        obstacles.checkRoster(
                                operator.fetchFreshRoster(),
                                namesOf(operator.members().nodes()));
                    } catch (CommandFailure unanswered) {
                        obstacles.checkRoster(false, List.of());
                    }
                }
                if (last || obstacles.list().isEmpty()) {
                    return obstacles.list();
                }
                Thread.sleep(Math.max(Wait.POLL_MS, Math.min(pauseMs, wait.leftNs() / Scheduler.MS)));
                if (!uses.isEmpty()) {
                    nodes = membersOr(nodes, operator);
                }
            }
        }
    }

    /** A cut must not end the wait. The verdict needs a fresh list in any case. */
    private static List<NodeInfo> membersOr(List<NodeInfo> known, Operator operator) {
        try {
            return operator.members().nodes();
        } catch (CommandFailure unanswered) {
            return known;
        }
    }

    private static Map<String, Facts> factsOf(List<NodeInfo> nodes, Operator operator) {
        var facts = new LinkedHashMap<String, Facts>();
        Operator.byName(nodes, operator.vitals()).forEach((node, vitals) -> facts.put(node, vitals.facts()));
        return facts;
    }

    private static List<String> namesOf(List<NodeInfo> nodes) {
        return nodes.stream().map(NodeInfo::name).toList();
    }

    private static String wordFor(Step step) {
        return step.name().toLowerCase(Locale.ROOT);
    }
}

package dev.tidepool.cli.admin;

import dev.tidepool.cli.console.CommandFailure;
import dev.tidepool.cli.console.Exit;
import dev.tidepool.cli.console.Wait;
import dev.tidepool.env.Timeouts;
import dev.tidepool.roster.Protocol;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.roster.RosterView;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.upgrade.VersionReply;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** Keeps the protocol level down. One node raises it alone, so it may have done so beyond a cut. */
public final class UpgradeHold {

    private UpgradeHold() {}

    /** For a rollout, whose way back must work with any node dead. So a confirmed hold is not proven again. */
    public static boolean keep(Operator operator) throws InterruptedException {
        int level = operator.protocol();
        return level >= Protocol.OLDEST
                && level < Protocol.LATEST
                && (operator.fromRoster(RosterView::upgradeHoldConfirmed) || set(operator));
    }

    /** False if the level has risen already. */
    public static boolean set(Operator operator) throws InterruptedException {
        if (operator.protocol() >= Protocol.LATEST) {
            return false;
        }
        if (operator.protocol() < Protocol.OLDEST) {
            throw new CommandFailure(
                    Exit.REFUSED,
                    "below protocol level " + Protocol.OLDEST
                            + " nothing is placed or repaired, so the level must rise."
                            + " Nothing was changed; start or upgrade the nodes that `tidepool status` names");
        }
        List<NodeInfo> nodes = operator.fromRoster(RosterView::nodes);
        NodeInfo raiser = nodes.get(0);
        Map<String, VersionReply> versions = operator.askAll(nodes, VersionReply.METHOD);
        // The level waits for every node, so one that runs an earlier release is proof enough.
        boolean mayRise =
                versions.values().stream().allMatch(reply -> reply.version().hasLatest());
        if (mayRise && !versions.containsKey(raiser.name())) {
            throw new CommandFailure(
                    Exit.NOT_APPLIED,
                    raiser.name() + " does not answer, and may have raised the protocol level. Nothing was changed, and"
                            + " no node may go back; try again once it answers or is removed");
        }
        if (mayRise) {
            if (!operator.fromRoster(RosterView::upgradeHoldConfirmed)) {
                operator.change(new RosterChange().holdUpgradeUnconfirmed());
            }
            awaitHold(operator, raiser);
        }
        if (operator.protocol() >= Protocol.LATEST) {
            return false;
        }
        operator.change(new RosterChange().holdUpgrade(true));
        return true;
    }

    /** Once it has the hold it raises nothing, so its roster then has the last word. */
    private static void awaitHold(Operator operator, NodeInfo raiser) throws InterruptedException {
        var wait = new Wait(Duration.ofNanos(Timeouts.PATIENT_NS), Wait.QUICK_POLL_MS);
        while (operator.askAll(List.of(raiser), VersionReply.METHOD).values().stream()
                .noneMatch(VersionReply::held)) {
            if (!wait.pause()) {
                throw new CommandFailure(
                        Exit.UNKNOWN,
                        raiser.name() + " has not confirmed the hold, and may raise the protocol level. No node may go"
                                + " back until `tidepool upgrade hold` has succeeded");
            }
        }
        operator.connection.awaitRosters(List.of(raiser), Duration.ofNanos(Timeouts.PATIENT_NS));
    }
}

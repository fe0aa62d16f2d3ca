package dev.tidepool.upgrade;

import dev.tidepool.env.Timeouts;
import dev.tidepool.roster.NodeVersion;
import dev.tidepool.roster.Protocol;
import dev.tidepool.roster.Roster;
import dev.tidepool.roster.RosterView;
import dev.tidepool.rpc.FanOut;
import dev.tidepool.rpc.Nothing;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Settles a roster that is below {@link Protocol#OLDEST}. If the whole cluster was stopped and started on this release,
 * the level rises. If most nodes still run an earlier one, this node stops and leaves the level as it is. A hold or a few
 * late nodes only make it wait: whatever all nodes stop for leaves no cluster to mend it.
 */
final class UnfinishedUpgrade {

    private final Roster roster;
    private final RosterView view;
    private final Rpc rpc;
    private final Consumer<String> refuse;
    private boolean refused;

    UnfinishedUpgrade(Roster roster, Rpc rpc, Consumer<String> refuse) {
        this.roster = roster;
        this.view = roster.view();
        this.rpc = rpc;
        this.refuse = refuse;
    }

    void settle() {
        if (refused || view.protocol() >= Protocol.OLDEST) {
            return;
        }
        if (!roster.whole()) {
            rpc.scheduler().after(Timeouts.SHORT_NS, this::settle);
            return;
        }
        var old = new TreeSet<Integer>();
        FanOut.<VersionReply>ask(rpc, view.nodeIds(), (node, done) -> ask(node, old, done), replies -> {
            if (2 * old.size() > view.nodeIds().size()) {
                refuseAs("most nodes run an earlier release, such as " + view.nameOf(old.first()));
            } else if (old.isEmpty() && !view.upgradeHeld() && replies.keySet().containsAll(view.nodeIds())) {
                // All must answer, as a silent node may be running an earlier release beyond a cut.
                roster.raiseProtocol(Protocol.OLDEST);
            }
            rpc.scheduler().after(Timeouts.SHORT_NS, this::settle);
        });
    }

    private void ask(int node, Set<Integer> old, Consumer<@Nullable VersionReply> done) {
        rpc.askOrElse(
                node,
                VersionReply.METHOD,
                Priority.CLIENT,
                Nothing.NOTHING,
                Timeouts.SHORT_NS,
                reply -> {
                    if (reply != null && !reply.version().hasLatest()) {
                        old.add(node);
                    }
                    done.accept(reply);
                },
                () -> {
                    old.add(node);
                    done.accept(null);
                });
    }

    private void refuseAs(String evidence) {
        if (view.protocol() < Protocol.OLDEST) {
            refused = true;
            refuse.accept("the cluster's upgrade to 0.8.0 is not finished, and " + evidence
                    + ". The data folder has lost nothing. Go back to the release that ran here, and upgrade one release at a"
                    + " time. With 0.8.0 on every node run `tidepool upgrade finish`, and only then install "
                    + NodeVersion.OWN.release());
        }
    }
}

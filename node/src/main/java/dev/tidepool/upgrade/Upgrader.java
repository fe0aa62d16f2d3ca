package dev.tidepool.upgrade;

import dev.tidepool.env.Scheduler;
import dev.tidepool.env.Timeouts;
import dev.tidepool.roster.NodeVersion;
import dev.tidepool.roster.Protocol;
import dev.tidepool.roster.Roster;
import dev.tidepool.roster.RosterListener;
import dev.tidepool.roster.RosterView;
import dev.tidepool.rpc.Dispatcher;
import dev.tidepool.rpc.FanOut;
import dev.tidepool.rpc.Nothing;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import java.util.List;
import java.util.function.Consumer;

/** One node's part in an upgrade: it answers for its version, and raises the level if an operator has asked for that.
 * Callers of the release before cannot fail over at the new level, and no node can know that none is left. */
public final class Upgrader {
    private static final long ROUND_NS = 5 * Scheduler.SECOND;

    /** Two rounds in a row, so that a last node which fails at its start leaves the way back open. */
    private static final int ROUNDS = 2;

    private final Roster roster;
    private final RosterView view;
    private final Rpc rpc;
    private int dueRounds;

    /** {@code refuse} hears why this node must not run. */
    public Upgrader(Roster roster, Rpc rpc, Dispatcher dispatcher, Consumer<String> refuse) {
        this.roster = roster;
        this.view = roster.view();
        this.rpc = rpc;
        dispatcher.serveSurveys(
                VersionReply.METHOD,
                (nothing, responder) -> responder.answer(new VersionReply(NodeVersion.OWN, view.upgradeHeld())));
        Runnable checkOwnLevel = () -> {
            if (view.protocol() > Protocol.LATEST) {
                refuse.accept("the cluster is at protocol level " + view.protocol() + ", which release "
                        + NodeVersion.OWN.release() + " lacks; install the release that the other nodes run");
            }
        };
        checkOwnLevel.run();
        view.listen(new RosterListener() {
            @Override
            public void protocolRaised() {
                checkOwnLevel.run();
            }
        });
        rpc.scheduler().soon(new UnfinishedUpgrade(roster, rpc, refuse)::settle);
        rpc.scheduler().after(ROUND_NS, this::round);
    }

    private void round() {
        rpc.scheduler().after(ROUND_NS, this::round);
        if (!roster.ready() || view.nodeIds().isEmpty()) {
            return;
        }
        dueRounds = isDue() ? dueRounds + 1 : 0;
        if (dueRounds >= ROUNDS) {
            askEveryNode();
        }
    }

    /** The level waits for every node to be up, so the first by id can always be the one to raise it. */
    private boolean isDue() {
        return view.protocol() < Protocol.LATEST
                && view.upgradeAsked()
                && view.nodeIds().indexOf(roster.self().id()) == 0
                && view.nodeIds().stream().map(view::version).allMatch(said -> said != null && said.hasLatest());
    }

    private void askEveryNode() {
        List<Integer> nodes = view.nodeIds();
        FanOut.ask(rpc, nodes, VersionReply.METHOD, Priority.CLIENT, Nothing.NOTHING, Timeouts.USUAL_NS, replies -> {
            boolean allAgree = replies.keySet().containsAll(view.nodeIds())
                    && replies.values().stream()
                            .allMatch(reply -> reply.version().hasLatest() && !reply.held());
            if (allAgree && isDue()) {
                roster.raiseProtocol(Protocol.LATEST);
            }
        });
    }
}

package dev.tidepool.upgrade;

import dev.tidepool.access.RecentLines;
import dev.tidepool.env.Scheduler;
import dev.tidepool.env.Timeouts;
import dev.tidepool.roster.NodeVersion;
import dev.tidepool.roster.Protocol;
import dev.tidepool.roster.Roster;
import dev.tidepool.roster.RosterListener;
import dev.tidepool.roster.RosterView;
import dev.tidepool.rpc.Dispatcher;
import dev.tidepool.rpc.FanOut;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.Nothing;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.wire.Writable;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** One node's part in an upgrade: it answers for its version, and may raise the level. */
public final class Upgrader {
    private static final long ROUND_NS = 5 * Scheduler.SECOND;

    /** Two rounds in a row, so that a last node which fails at its start leaves the way back open. */
    private static final int ROUNDS_IF_ASKED = 2;

    /** An idle client asks some node every 45 s, so by then the nodes have heard every client that can reach them. */
    private static final int ROUNDS_IF_UNASKED = 12;

    private final Roster roster;
    private final RosterView view;
    private final Rpc rpc;
    private final RecentLines oldCallers;
    private int dueRounds;

    /** {@code refuse} hears why this node must not run. */
    public Upgrader(Roster roster, Rpc rpc, Dispatcher dispatcher, RecentLines oldCallers, Consumer<String> refuse) {
        this.roster = roster;
        this.view = roster.view();
        this.rpc = rpc;
        this.oldCallers = oldCallers;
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
        if (view.upgradeAsked() && dueRounds >= ROUNDS_IF_ASKED) {
            askEveryNode();
        } else if (dueRounds >= ROUNDS_IF_UNASKED && oldCallers.all().isEmpty()) {
            dueRounds = 0;
            askForOldCallers();
        }
    }

    /** Some cells turn an old caller away at the new level, so only an operator may leave a known one behind. */
    private void askForOldCallers() {
        ifAllSay(OldCallers.METHOD, heard -> heard.names().isEmpty(), this::askEveryNode);
    }

    /** The level waits for every node to be up, so the first by id can always be the one to raise it. */
    private boolean isDue() {
        return view.protocol() < Protocol.LATEST
                && !view.upgradeHeld()
                && view.nodeIds().indexOf(roster.self().id()) == 0
                && view.nodeIds().stream().map(view::version).allMatch(said -> said != null && said.hasLatest());
    }

    private void askEveryNode() {
        ifAllSay(VersionReply.METHOD, reply -> reply.version().hasLatest() && !reply.held(), () -> {
            if (isDue()) {
                roster.raiseProtocol(Protocol.LATEST);
            }
        });
    }

    private <R extends Writable> void ifAllSay(Method<Nothing, R> method, Predicate<R> yes, Runnable then) {
        FanOut.ask(rpc, view.nodeIds(), method, Priority.CLIENT, Nothing.NOTHING, Timeouts.USUAL_NS, replies -> {
            if (replies.keySet().containsAll(view.nodeIds())
                    && replies.values().stream().allMatch(yes)) {
                then.run();
            }
        });
    }
}

package dev.tidepool.driver;

import dev.tidepool.cell.Batch;
import dev.tidepool.cell.CellState;
import dev.tidepool.consensus.Asker;
import dev.tidepool.limits.Pressure;
import dev.tidepool.rpc.Priority;
import java.util.List;
import java.util.Objects;

/** What a {@link Proposer} does besides when it leads for callers: rounds of one phase, and restraint in a duel. */
final class Leading implements Shortcut.Listener {
    private final Proposer proposer;
    private final Home home;
    private final Route route;
    private final Backlog backlog;

    private boolean inShortcut;
    private boolean shortcutFailed;

    /** Whether every member that the running shortcut counts has its state. */
    private boolean showsInstall;

    /** A caller that has turned to another leader repeats nothing here, so the leader that it left stops duelling. */
    private boolean hasSpareBallot = true;

    private boolean awaitsCaller;

    Leading(Proposer proposer, Home home, Route route, Backlog backlog) {
        this.proposer = proposer;
        this.home = home;
        this.route = route;
        this.backlog = backlog;
    }

    boolean isInShortcut() {
        return inShortcut;
    }

    boolean needsFerry() {
        return home.ferryTripNs(route) > 0;
    }

    /** Begins a round of one phase, and returns whether it could. */
    boolean takeShortcut(Priority priority) {
        CellState state = Objects.requireNonNull(route.state());
        Shortcut shortcut = home.shortcut();
        boolean writes = backlog.lastEpochToWrite() != 0;
        // A read of one phase asks too few members to tell if one is still full.
        boolean fits = writes
                ? shortcut.mayDecide(state) && !backlog.any(Operation::isProposed)
                : !proposer.pressure().atLeast(Pressure.FULL);
        if (!shortcutFailed && fits) {
            List<Asker> named = backlog.beginPrepare();
            showsInstall = writes || backlog.any(each -> each.awaitsInstall(route));
            inShortcut = writes
                    ? decide(state, named, priority)
                    : shortcut.confirm(state, showsInstall, named, priority, this);
        }
        if (!inShortcut) {
            shortcut.announce(route.cell());
        }
        return inShortcut;
    }

    private boolean decide(CellState state, List<Asker> named, Priority priority) {
        Batch value = backlog.propose(state);
        List<Asker> askers = backlog.askersOf(value);
        for (int i = 0; i < named.size(); i++) {
            if (!askers.contains(named.get(i))) {
                askers.add(named.get(i));
            }
        }
        boolean began = !value.commands().isEmpty() && home.shortcut().decide(state, value, askers, priority, this);
        if (!began) {
            backlog.withdrawUnsent();
        }
        return began;
    }

    @Override
    public void decided(CellState state) {
        inShortcut = false;
        proposer.resume(() -> {
            backlog.freshFrom(state.slot(), state.generation());
            route.confirmed();
            if (showsInstall) {
                route.installed(state.generation()); // The anchor's value is never a swap.
            }
            proposer.takeIfNewer(state);
        });
    }

    @Override
    public void useTwoPhases() {
        inShortcut = false;
        shortcutFailed = true;
        proposer.resume(() -> {});
    }

    /** Between rounds: answers what the node's own state can answer, which others may have brought further. */
    void settleAtHome() {
        CellState own = home.stateAfter(route.cell(), route.slot());
        if (own != null) {
            proposer.takeIfNewer(own);
        }
        backlog.settle(Objects.requireNonNull(route.state()));
        awaitsCaller = false;
    }

    void slotClosed() {
        shortcutFailed = false;
    }

    /** Whether a proposer that was outbid may draw a ballot. If not, it waits for {@link #heardFromCaller}. */
    boolean takeSpareBallot() {
        awaitsCaller = !hasSpareBallot;
        hasSpareBallot = false;
        return !awaitsCaller;
    }

    /** Returns whether a new round has been waiting for that. */
    boolean heardFromCaller() {
        hasSpareBallot = !awaitsCaller;
        return awaitsCaller;
    }
}

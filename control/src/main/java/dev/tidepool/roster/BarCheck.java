package dev.tidepool.roster;

import dev.tidepool.cell.CellState;
import dev.tidepool.env.Pauses;
import dev.tidepool.env.RetryPauses;
import dev.tidepool.env.Scheduler;
import dev.tidepool.env.Timeouts;
import dev.tidepool.gossip.Pull;
import dev.tidepool.rpc.BoundedWork;
import dev.tidepool.rpc.Nothing;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the bars that a node may lack, before it votes for an attach: after a reboot, and in a cell that says so or is
 * new to it. It pulls from more nodes than can lack a bar. See journal/bugs/silent-node-blocks-bar.md.
 */
public final class BarCheck {
    /** One check serves all the cells that came meanwhile. */
    private static final long PAUSE_NS = 50 * Scheduler.MS;

    /** Among busy nodes seats gather for this many times as long as the last check took, and at most so many times longer. */
    private static final int GATHER_FACTOR = 20;

    private static final long MAX_PAUSE_NS = Scheduler.SECOND;
    private static final int ASKED_AT_ONCE = RosterEditor.MOST_MISSED;
    private static final int ASKED_IN_A_TRY = 16;

    private final int self;
    private final RosterView view;
    private final RosterRows rows;
    private final Rpc rpc;
    private final Pull pull;
    /** The members of those cells, which are the likeliest to be in reach. */
    private final Set<Integer> fellows = new LinkedHashSet<>();

    private Set<Long> waiting = new HashSet<>();
    /** The cells that came before the running check began. */
    private Set<Long> covered = Set.of();
    /** A restart has lost which cells were behind. */
    private boolean allBehind;

    private boolean running;
    private Scheduler.@Nullable Timer timer;
    /** When the next check is wanted, if a cell waits. */
    private long dueNs;

    private long endedNs;
    // Repair brings seats for seconds on end, and must not pay for many checks. A new volume is soon used.
    private long gatherNs = Pauses.BACKGROUND_GATHER_NS;

    BarCheck(int self, RosterView view, RosterRows rows, Rpc rpc) {
        this.self = self;
        this.view = view;
        this.rows = rows;
        this.rpc = rpc;
        pull = new Pull(rpc, RosterMethods.TOPIC, view.ledger, Kind.GROUPS, Priority.CLIENT);
        allBehind = rows.behind();
        endedNs = rpc.scheduler().nowNs() - PAUSE_NS;
        if (allBehind) {
            dueNs = endedNs;
            schedule();
        }
    }

    /** The check after a reboot waits for this, or each of its pulls would fetch all that the node has missed. */
    void gossipHasCaughtUp() {
        if (rows.uncheckedSinceReboot() && !running) {
            wantWithin(0);
        }
    }

    public void fellBehindIn(CellState state) {
        rows.markBehind();
        wantWithin(state.slot() == 0 ? 0 : gatherNs);
        waiting.add(state.cell());
        fellows.addAll(state.membership().nodes());
    }

    /** For a vote that would have to wait, so it also hastens the check. */
    public boolean holdsUp(long cell) {
        if (waiting.contains(cell)) {
            wantWithin(0);
            return true;
        }
        return allBehind || rows.uncheckedSinceReboot() || covered.contains(cell);
    }

    private void wantWithin(long delayNs) {
        long wantedNs = rpc.scheduler().nowNs() + delayNs;
        if ((waiting.isEmpty() && timer == null) || wantedNs - dueNs < 0) {
            dueNs = wantedNs;
            schedule();
        }
    }

    private void schedule() {
        if (timer != null) {
            timer.cancel();
        }
        long nowNs = rpc.scheduler().nowNs();
        long delayNs = Math.max(0, Math.max(dueNs - nowNs, endedNs + PAUSE_NS - nowNs));
        timer = running ? null : rpc.scheduler().after(delayNs, this::run);
    }

    private void run() {
        timer = null;
        running = true;
        covered = waiting;
        waiting = new HashSet<>();
        new Check().attempt();
    }

    private final class Check {
        private final Sources level = new Sources();
        private final List<Integer> untried = new ArrayList<>(fellows);
        private final RetryPauses pauses = new RetryPauses(PAUSE_NS, MAX_PAUSE_NS);
        // Silent nodes must not hold up the first try. Later ones wait as long as a pull does.
        private long timeoutNs = Timeouts.PROMPT_NS;
        private final long beganNs = rpc.scheduler().nowNs();
        private boolean ended;

        void attempt() {
            count(self, rows.forgotNothing()); // A vouch may have come.
            BoundedWork.over(nextToAsk(), ASKED_AT_ONCE, this::ask, () -> {
                if (!ended) {
                    timeoutNs = Pull.COMPARE_TIMEOUT_NS;
                    rpc.scheduler().after(pauses.nextNs(), this::attempt);
                }
            });
        }

        private List<Integer> nextToAsk() {
            if (!rows.whole() || view.node(self) == null) {
                return List.of();
            }
            if (untried.isEmpty()) {
                untried.addAll(fellows);
            }
            var asked = new LinkedHashSet<Integer>();
            while (asked.size() < ASKED_IN_A_TRY / 2 && !untried.isEmpty()) {
                asked.add(untried.remove(untried.size() - 1));
            }
            List<Integer> all = view.nodeIds();
            int first = rpc.random().nextInt();
            for (int i = 0; i < all.size() && asked.size() < ASKED_IN_A_TRY; i++) {
                asked.add(all.get(Math.floorMod((long) first + i, all.size())));
            }
            return asked.stream()
                    .filter(node -> node != self && !level.countsInFull(node) && view.isMember(node))
                    .toList();
        }

        /** A node that is not known yet may have copied its roster from one that missed a bar. */
        private void ask(int node, Runnable next) {
            if (ended) {
                rpc.scheduler().soon(next);
                return;
            }
            rpc.ask(List.of(node), RosterMethods.IS_KNOWN, Priority.CLIENT, Nothing.NOTHING, timeoutNs, known -> {
                if (known == null || ended) {
                    next.run();
                } else {
                    pullFrom(node, known.forgotNothing(), next);
                }
            });
        }

        private void pullFrom(int node, boolean forgotNothing, Runnable next) {
            pull.from(node, false, result -> {
                if (result == Pull.Result.LEVEL) {
                    count(node, forgotNothing);
                }
                next.run();
            });
        }

        private void count(int node, boolean forgotNothing) {
            level.add(node, forgotNothing);
            if (!ended && level.haveEveryBar()) {
                end();
            }
        }

        private void end() {
            ended = true;
            covered = Set.of();
            allBehind = false;
            running = false;
            endedNs = rpc.scheduler().nowNs();
            gatherNs = Math.max(
                    Pauses.BACKGROUND_GATHER_NS,
                    GATHER_FACTOR * Math.min(endedNs - beganNs, Pauses.BACKGROUND_GATHER_NS));
            rows.markChecked(!waiting.isEmpty());
            if (waiting.isEmpty()) {
                fellows.clear();
            } else {
                schedule();
            }
        }
    }
}

package dev.tidepool.roster;

import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Seat;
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
 * new to it. It pulls rosters until they make a {@link BarProof}, and does so after each start too, for the others' sake.
 */
public final class BarCheck {
    /** One check serves all the cells that came meanwhile. */
    private static final long PAUSE_NS = 50 * Scheduler.MS;

    /** Repair brings seats for seconds on end, and needs the cores. A request that needs the check does not wait for this. */
    private static final long GATHER_NS = 20 * Scheduler.SECOND;

    private static final long MAX_PAUSE_NS = Scheduler.SECOND;
    private static final int ASKED_AT_ONCE = RosterEditor.MOST_MISSED;
    private static final int ASKED_IN_A_TRY = 16;
    /** After a power cut, half of 2,800 nodes then take nine tries. */
    private static final int MOST_IN_A_TRY = 256;

    /** A node that waits for others to check asks the first part, of so many, of those before it in the roster. */
    private static final int FAN_OUT = 4;

    /** By then it has asked that part twelve times, so four have all but surely answered if most are up. */
    private static final int TRIES_TO_FIND_GUIDES = 3;

    private final int self;
    private final RosterView view;
    private final RosterRows rows;
    private final Rpc rpc;
    private final CellCheck cells;
    /** The members of those cells, which are the likeliest to be in reach. */
    private final Set<Integer> fellows = new LinkedHashSet<>();

    private Set<Long> waiting = new HashSet<>();
    /** The cells that came before the running check began. */
    private Set<Long> covered = Set.of();
    /** A restart has lost which cells were behind. */
    private boolean allBehind;

    private boolean checked;
    private boolean running;
    private Runnable onNameTaken = () -> {};

    /** The nodes that it has pulled from in this run, while it has yet to check. */
    private BarProof pulled = new BarProof();

    /** Whether the running check began before {@link #nameWasTaken}. */
    private boolean isOutdated;

    private Scheduler.@Nullable Timer timer;
    /** When the next check is wanted, if a cell waits. */
    private long dueNs;

    private long endedNs;

    BarCheck(int self, RosterView view, RosterRows rows, Rpc rpc) {
        this.self = self;
        this.view = view;
        this.rows = rows;
        this.rpc = rpc;
        cells = new CellCheck(
                self,
                view,
                new Pull(rpc, RosterMethods.TOPIC, view.ledger, Kind.GROUPS, Priority.CLIENT),
                rpc.scheduler());
        if (rows.whole()) {
            cells.doubtAll(); // The last run's doubts are lost, and the disk may be another.
        }
        allBehind = rows.behind();
        endedNs = rpc.scheduler().nowNs() - PAUSE_NS;
        if (allBehind) {
            dueNs = endedNs;
            schedule();
        }
    }

    /** The check after a start waits for this, or each of its pulls would fetch all that the node has missed. */
    void gossipHasCaughtUp() {
        if (!checked && !running) {
            wantWithin(0);
        }
    }

    /** In this run. No row could say so, as the node may have run on another disk since that was written. */
    boolean hasChecked() {
        return checked;
    }

    /** The node's name has had another incarnation since its start, and a bar may have gone to that one. */
    void nameWasTaken() {
        checked = false;
        pulled = new BarProof();
        cells.doubtAll();
        onNameTaken.run();
        isOutdated = running;
        if (!running) {
            wantWithin(0);
        }
    }

    void onNameTaken(Runnable listener) {
        onNameTaken = listener;
    }

    /** Whether the words would end this run's check, as far as their servers go, together with its pulls so far. */
    boolean isEndedBy(BarProof words) {
        var both = new BarProof();
        both.addAll(pulled);
        both.addAll(words);
        return both.holdsAmong(view.nodeIds().size());
    }

    public CellCheck cells() {
        return cells;
    }

    public void fellBehindIn(CellState state) {
        rows.markBehind();
        cells.doubt(state.cell());
        // An offer brings the state from before its swap, which is the first if the volume was never written.
        boolean isNewVolume = state.slot() == 0 && state.membership().seatOf(self) != null;
        wantWithin(isNewVolume ? 0 : GATHER_NS);
        waiting.add(state.cell());
        fellows.addAll(state.membership().nodes());
    }

    /** For a vote that would have to wait, so it also hastens the check. */
    public boolean holdsUp(long cell) {
        if (waiting.contains(cell)) {
            wantWithin(0);
        }
        return isBehindIn(cell) || rows.uncheckedSinceReboot();
    }

    /** Whether a notice or a new seat in that cell awaits a check. */
    public boolean isBehindIn(long cell) {
        return allBehind || waiting.contains(cell) || covered.contains(cell);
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
        private final BarProof level = new BarProof();
        private final List<Integer> untried = new ArrayList<>(fellows);
        private final RetryPauses pauses = new RetryPauses(PAUSE_NS, MAX_PAUSE_NS);
        // Silent nodes must not hold up the first try. Later ones wait as long as a pull does.
        private long timeoutNs = Timeouts.PROMPT_NS;
        private int width = ASKED_IN_A_TRY;
        private final long beganNs = rpc.scheduler().nowNs();
        private long cursor = rpc.random().nextInt();
        /** Those that have answered, of the earlier nodes whose checks this one waits for. */
        private final Set<Integer> guides = new HashSet<>();

        private int tries;
        private boolean ended;

        void attempt() {
            level.add(self, checked);
            int before = level.size();
            BoundedWork.over(nextToAsk(), width > ASKED_IN_A_TRY ? width : ASKED_AT_ONCE, this::ask, () -> {
                if (!ended) {
                    tries++;
                    timeoutNs = Pull.COMPARE_TIMEOUT_NS;
                    width = !checked && leads() && level.size() > before
                            ? Math.min(2 * width, MOST_IN_A_TRY)
                            : ASKED_IN_A_TRY;
                    rpc.scheduler().after(pauses.nextNs(), this::attempt);
                }
            });
        }

        /** Only the roster's first nodes pull from most of the cluster, one more each second, and those with too few guides. */
        private boolean leads() {
            return view.nodeIds().indexOf(self)
                            < ASKED_IN_A_TRY + (rpc.scheduler().nowNs() - beganNs) / MAX_PAUSE_NS
                    || (tries >= TRIES_TO_FIND_GUIDES && guides.size() < Seat.MAJORITY);
        }

        private List<Integer> earlier() {
            List<Integer> all = view.nodeIds();
            return all.subList(0, Math.min(all.size(), Math.max(ASKED_IN_A_TRY, all.indexOf(self) / FAN_OUT)));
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
            int wanted = width;
            if (!checked && !leads()) {
                rpc.random().ints(Seat.MAJORITY, 0, earlier().size()).forEach(place -> asked.add(all.get(place)));
                wanted = asked.size() + Seat.MAJORITY;
            }
            for (int i = 0; i < all.size() && asked.size() < wanted; i++) {
                asked.add(all.get(Math.floorMod(cursor++, all.size())));
            }
            return asked.stream()
                    .filter(node -> node != self && level.gainsBy(node, true) && view.isMember(node))
                    .toList();
        }

        /** A node that is not known yet may have copied its roster from one that missed a bar. */
        private void ask(int node, Runnable next) {
            if (ended) {
                rpc.scheduler().soon(next);
                return;
            }
            rpc.ask(List.of(node), RosterMethods.IS_KNOWN, Priority.CLIENT, Nothing.NOTHING, timeoutNs, known -> {
                if (known != null && earlier().contains(node)) {
                    guides.add(node);
                }
                if (known == null
                        || ended
                        || !level.gainsBy(node, known.hasChecked())
                        || !(known.hasChecked() || leads())) {
                    next.run();
                } else {
                    pullFrom(node, known.hasChecked(), next);
                }
            });
        }

        private void pullFrom(int node, boolean hasChecked, Runnable next) {
            cells.pullFrom(node, isLevel -> {
                if (isLevel) {
                    count(node, hasChecked);
                }
                next.run();
            });
        }

        private void count(int node, boolean hasChecked) {
            level.add(node, hasChecked);
            if (!checked && !isOutdated) {
                pulled.add(node, hasChecked);
            }
            if (!ended && level.holdsAmong(view.nodeIds().size())) {
                end();
            }
        }

        private void end() {
            ended = true;
            checked = !isOutdated;
            isOutdated = false;
            covered = Set.of();
            allBehind = false;
            running = false;
            endedNs = rpc.scheduler().nowNs();
            rows.markChecked(!waiting.isEmpty());
            cells.sweepIfDue();
            if (waiting.isEmpty() && checked) {
                fellows.clear();
            } else {
                schedule();
            }
        }
    }
}

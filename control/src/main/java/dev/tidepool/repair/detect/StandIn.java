package dev.tidepool.repair.detect;

import dev.tidepool.env.LongMap;
import dev.tidepool.env.Scheduler;
import dev.tidepool.health.Health;
import dev.tidepool.health.Returns;
import dev.tidepool.repair.schedule.RepairQueue;
import dev.tidepool.repair.schedule.RepairTask;
import dev.tidepool.roster.RosterView;
import dev.tidepool.rpc.RpcTimes;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Takes on the cells that the drivers ahead of this node leave short. Such a driver may be up, and yet unable to reach the
 * others, or behind, or without its row. Each cell has a clock of its own, which no news of other cells or nodes sets back.
 */
public final class StandIn {

    /** While cells are being mended, one with slack is most likely in its driver's queue. Its clock then runs slower. */
    private static final int SLOWER_AMID_PROGRESS = 4;

    /** But not for the last few cells, since a second driver for them adds little load. */
    private static final int FEW_CELLS = 32;

    /** While a rack or zone returns, its nodes are late and swaps with them are slow. */
    private static final int SLOWER_AMID_RETURNS = 4;

    private static final long FULL_CORE_NS = 100 * Scheduler.MS;

    /** About 3 MB. Cells past it are left for another pass over the table to find. */
    private static final int MAX_CELLS = 32_768;

    private final Scheduler scheduler;
    private final Health health;
    private final RosterView roster;
    private final RepairQueue queue;
    private final IntPredicate isLate;
    private final LongMap<Wait> waits = new LongMap<>();

    /** The same in order of arrival, among some that are forgotten. */
    private final List<Wait> line = new ArrayList<>(0);

    private Runnable onRoomAgain = () -> {};

    private boolean overflowed;
    private boolean progress;
    private boolean checkDue;

    private static final class Wait {
        /** Null while no swap is possible. The clock then stands still. */
        @Nullable
        RepairTask need;

        /** The members that are left, if the cell has no slack. */
        List<Integer> needed = List.of();

        /** Its driver may be the next to die, and on busy cores that is known only seconds later. */
        boolean isDying;

        /** Of a dying cell. */
        List<Integer> standInsAhead = List.of();

        int turn;
        long waitedNs;
        boolean forgotten;
        final long cell;

        Wait(long cell) {
            this.cell = cell;
        }
    }

    public StandIn(Scheduler scheduler, Health health, RosterView roster, RepairQueue queue, IntPredicate isLate) {
        this.isLate = isLate;
        this.scheduler = scheduler;
        this.health = health;
        this.roster = roster;
        this.queue = queue;
    }

    /** The listener hears that cells had to be turned away, once there is room for them. */
    public void onRoomAgain(Runnable listener) {
        onRoomAgain = listener;
    }

    /** Notes what the cell needs now. Returns whether it is this node's turn to drive that swap. */
    boolean isTurn(long cell, RepairNeed needs, int self) {
        RepairTask need = needs.task();
        Wait wait = waits.isEmpty() ? null : waits.get(cell);
        if (need == null) {
            if (wait != null && needs.lacksSeats()) {
                wait.need = null;
            } else if (wait != null) {
                forget(cell);
            }
            return false;
        }
        int turn = needs.turnFromAfar(self);
        // A drain lasts minutes, and must leave room for the cells that lose members meanwhile.
        int room = need == RepairTask.DRAIN ? MAX_CELLS / 2 : MAX_CELLS;
        if (wait == null && turn > 0 && waits.size() < room) {
            wait = new Wait(cell);
            line.add(wait);
            waits.put(cell, wait);
        }
        if (wait == null) {
            overflowed |= turn > 0;
            return turn == 0;
        }
        wait.needed = need.endangered() ? needs.answering() : List.of();
        wait.isDying = need.atRisk() && needs.canReplaceTheDead();

        wait.standInsAhead = wait.isDying && turn > 1 ? needs.standInsAheadOf(self) : List.of();
        boolean due = isDue(wait, turn, isPressing(wait), health.patienceNs());
        wait.need = due ? null : need;
        if (!due && !checkDue) {
            checkDue = true;
            scheduler.after(DetectTimes.STAND_IN_CHECK_NS, this::check);
        }
        return due;
    }

    /** The cell has had a swap that helped it, so its drivers are at work. */
    void mended(long cell) {
        progress = true;
        forget(cell);
    }

    void forget(long cell) {
        Wait wait = waits.remove(cell);
        if (wait != null) {
            wait.forgotten = true;
            if (line.size() > 2 * waits.size()) {
                line.removeIf(each -> each.forgotten);
            }
        }
        if (overflowed && waits.size() <= MAX_CELLS / 4) {
            overflowed = false;
            scheduler.soon(onRoomAgain);
        }
    }

    private void check() {
        checkDue = false;
        long patienceNs = health.patienceNs();
        long passedNs = roster.repairStopped()
                ? 0
                : health.returns() == Returns.NONE
                        ? DetectTimes.STAND_IN_CHECK_NS
                        : DetectTimes.STAND_IN_CHECK_NS / SLOWER_AMID_RETURNS;
        // While this node has weaker or equal cells of its own to start, so have the others.
        var busy = EnumSet.allOf(RepairTask.class);
        busy.removeIf(need -> !queue.hasFirstTries(task -> task.urgent() && task.compareTo(need) <= 0));
        boolean inQueues = progress && waits.size() > FEW_CELLS;
        line.removeIf(wait -> wait.forgotten);
        for (Wait wait : line) {
            RepairTask need = wait.need;
            if (need == null) {
                continue;
            }
            boolean pressing = isPressing(wait);
            if ((pressing || (wait.isDying && !health.load().isCrowded())) && queue.isHurried(need)) {
                wait.waitedNs += passedNs;
            } else if (!busy.contains(need)) {
                wait.waitedNs +=
                        inQueues && !need.endangered() && !wait.isDying ? passedNs / SLOWER_AMID_PROGRESS : passedNs;
            }
            if (isDue(wait, wait.turn, pressing, patienceNs)) {
                wait.need = null;
                queue.resume(need, wait.cell); // It has waited already, so it is not spread out again.
            } else {
                checkDue = true;
            }
        }
        progress = false;
        if (checkDue) {
            scheduler.after(DetectTimes.STAND_IN_CHECK_NS, this::check);
        }
    }

    private boolean isDue(Wait wait, int turn, boolean pressing, long patienceNs) {
        long turnNs = wait.isDying || pressing
                ? DetectTimes.STAND_IN_TURN_NS
                : Math.max(DetectTimes.STAND_IN_TURN_NS, patienceNs);
        long dueNs = turn * turnNs;
        if (wait.isDying && turn > 0) {
            // A swap takes a stand-in on a full core several times as long, so the others go before it. They may not
            // know that it is late, so it waits only half a turn.
            long passed = wait.standInsAhead.stream().filter(isLate::test).count();
            dueNs = (turn - passed) * turnNs - (health.load().lateNs() >= FULL_CORE_NS ? 0 : turnNs / 2);
        }
        if (wait.isDying && turn < wait.turn) {
            // All who move up in the line would otherwise begin at once, and spoil each other's ballots.
            wait.waitedNs = 0;
        }
        wait.turn = turn;
        return wait.waitedNs >= dueNs;
    }

    /** A second driver cannot help a cell that waits for a swamped member, and would add to its load. */
    private boolean isPressing(Wait wait) {
        return !wait.needed.isEmpty()
                && wait.needed.stream().allMatch(node -> health.reportedWaitNs(node) < RpcTimes.SWAMPED_QUEUE_NS);
    }
}

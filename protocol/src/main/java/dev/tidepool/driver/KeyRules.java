package dev.tidepool.driver;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Receipts;
import dev.tidepool.cell.Result;
import dev.tidepool.cell.Verdict;
import dev.tidepool.env.Scheduler;

/**
 * What epochs prove about the other tries of a keyed promote, attach or switchover, whatever the clocks say.
 * testing/model/epochkey.pml checks these rules, and journal/request-keys.md gives the reasons for them.
 */
public final class KeyRules {
    /** A key that is further ahead of the cluster's time must not reach a cell, where it would raise the horizon. */
    public static final long MAX_AHEAD_US = 2_000_000;

    /** A right key may be rounded down, or come from a clock that is this slow. */
    private static final long CLOCK_SLACK_NS = 20 * Scheduler.MS;

    private static final long NS_PER_US = 1_000;

    private KeyRules() {}

    /**
     * A deleted volume may have taken a key that is still ahead. For this long, its name would take no right key. Beyond
     * what a key may be ahead, some clock is wrong, and no wait is worth it.
     */
    public static long untilNameTakesKeysNs(CellState deleted, long wallNs) {
        long aheadUs = deleted.receipts().nextStamp() - wallNs / NS_PER_US;
        return aheadUs > 0 && aheadUs <= 2 * MAX_AHEAD_US ? aheadUs * NS_PER_US + CLOCK_SLACK_NS : 0;
    }

    /**
     * Whether receipts with this {@linkplain Receipts#reach reach} include every one that settles the key. Only its grant
     * settles a promote. An attach or a switchover can also be refused for good in its own epoch, for a server's sake.
     */
    public static boolean isWithinReach(Action action, long reach) {
        return action.endsEpoch()
                && reach != Receipts.NO_REACH
                && reach <= action.lastEpoch() + (action instanceof Action.Promote ? 1 : 0);
    }

    /** Whether a state that has no receipt of the key proves that no try has settled it. */
    static boolean isUnsettledIn(Action action, CellState state) {
        boolean neverGranted = action instanceof Action.Promote
                && state.record().epoch() - 1 <= action.lastEpoch()
                && !isRepeatIn(action, state);
        return neverGranted || isWithinReach(action, state.receipts().reach());
    }

    /** Whether it is a promote whose grant is the current record, so that it is granted again. */
    static boolean isRepeatIn(Action action, CellState state) {
        return action instanceof Action.Promote
                && state.record().epoch() > action.lastEpoch()
                && action.effectOn(state).result().verdict() == Verdict.OK;
    }

    /** Whether another try could be granted after this refusal, once its receipt is dropped. Such a one is never given. */
    public static boolean mayBeOverturned(Action action, Result result) {
        boolean early = action.endsEpoch()
                && result.verdict() == Verdict.REFUSED
                && result.record().epoch() < action.lastEpoch();
        return early || (action instanceof Action.Promote && result.verdict() == Verdict.BARRED);
    }
}

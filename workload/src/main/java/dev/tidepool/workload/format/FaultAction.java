package dev.tidepool.workload.format;

import dev.tidepool.csv.Words;
import java.util.Map;

/** What a fault event does to the parties that it selects. */
public enum FaultAction {
    KILL,
    POWER_LOSS,
    RESTART,
    SNAPSHOT,
    RESTART_OLD,
    RESTART_EMPTY,
    PAUSE,
    RESUME,
    SLOW_DISK,
    DRAIN,
    UNDRAIN,
    CUT,
    DELAY,
    HEAL,
    FREEZE_DISCOVERY,
    THAW_DISCOVERY,
    STOP_CONTROL,
    START_CONTROL,
    FORGET;

    static final Map<String, FaultAction> BY_WORD = Words.index(FaultAction.class);

    @Override
    public String toString() {
        return Words.of(this);
    }
}

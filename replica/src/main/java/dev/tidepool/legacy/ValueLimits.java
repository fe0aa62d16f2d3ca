package dev.tidepool.legacy;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.Batch;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Command;
import dev.tidepool.cell.Transaction;
import dev.tidepool.consensus.ServerLimits;

/** Keeps a server that makes its own values from moving or ending the cell, or filling a node. */
public final class ValueLimits {
    private static final int MAX_VALUE_BYTES = 48 * 1024;
    private static final int MAX_STATE_BYTES = 64 * 1024;

    /** A full batch, if each of its commands were spelled as two and it overrode a veto. */
    private static final int MAX_COMMANDS = 65;

    private ValueLimits() {}

    /** Whether any holder may propose it. That includes its peer's actions, which it may have to finish. */
    static boolean allows(Batch value, long ceiling) {
        long roughBytes = 0;
        for (Command command : value.commands()) {
            Action action = command.action();
            boolean ordinary = action instanceof Action.Promote
                    || action instanceof Action.Takeover
                    || action instanceof Action.Attach
                    || action instanceof Transaction;
            if (!ordinary || !within(command.stamp(), ceiling)) {
                return false;
            }
            roughBytes += action.sizeBytes();
        }
        return value.commands().size() <= MAX_COMMANDS
                && (roughBytes <= ServerLimits.MAX_ACTION_BYTES || value.encode().length <= MAX_VALUE_BYTES);
    }

    /** Only the values that transactions read can make a state grow by more than its keys. */
    static boolean readsKeys(Batch value) {
        for (Command command : value.commands()) {
            if (command.action() instanceof Transaction transaction
                    && !transaction.reads().isEmpty()) {
                return true;
            }
        }
        return false;
    }

    public static boolean fits(CellState state) {
        return state.keys().sizeBytes() <= CellState.MAX_VOLUME_KEY_BYTES && state.encode().length <= MAX_STATE_BYTES;
    }

    private static boolean within(long number, long most) {
        return number >= 0 && number <= most;
    }
}

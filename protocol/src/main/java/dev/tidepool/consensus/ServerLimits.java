package dev.tidepool.consensus;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.Batch;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Command;
import dev.tidepool.cell.Transaction;

/**
 * What a storage server may make of a volume that it holds. A sound driver stays far inside these limits. They keep one
 * that is not from moving or ending the cell, filling a node, or using up a range of numbers.
 */
public final class ServerLimits {
    /** Four times what a volume holds. */
    public static final int MAX_ACTION_BYTES = 4 * CellState.MAX_VOLUME_KEY_BYTES;

    private static final int MAX_VALUE_BYTES = 48 * 1024;
    private static final int MAX_STATE_BYTES = 64 * 1024;

    /** A full batch, if each of its commands were spelled as two and it overrode a veto. */
    private static final int MAX_COMMANDS = 65;

    private ServerLimits() {}

    /**
     * The highest ballot round or stamp. No sound one is near it, whatever the clock says. It rises with time, so that
     * whoever has taken the highest can soon be outbid.
     */
    public static long ceiling(long nowSeconds) {
        return (1L << 56) + (nowSeconds << 22);
    }

    /** Whether any holder may propose it. That includes its peer's actions, which it may have to finish. */
    public static boolean allows(Batch value, long ceiling) {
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
                && (roughBytes <= MAX_ACTION_BYTES || value.encode().length <= MAX_VALUE_BYTES);
    }

    /** Only the values that transactions read can make a state grow by more than its keys. */
    public static boolean readsKeys(Batch value) {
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

package dev.tidepool.limits;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.Batch;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Command;
import dev.tidepool.cell.Effect;
import dev.tidepool.cell.Receipts;
import dev.tidepool.cell.Transaction;

/** What counts as growth: keys, and the values that receipts keep. All else in a cell is small and bounded. */
public final class Growth {
    private Growth() {}

    /** Whether an action must not be proposed to members under this pressure. Only a transaction can be held back. */
    public static boolean forbids(Pressure pressure, Action action, CellState before, Effect effect) {
        if (!pressure.atLeast(Pressure.FULL) || !(action instanceof Transaction) || before.isSystem()) {
            return false;
        }
        int bytes = effect.state().keys().sizeBytes()
                + effect.result().valueBytes()
                - before.keys().sizeBytes();
        // A write of the same size still adds a receipt, and log that a checkpoint must clear.
        return bytes > 0 || (bytes == 0 && pressure == Pressure.EXHAUSTED && !effect.unchangedFrom(before));
    }

    public static boolean in(Batch value, CellState before) {
        for (Command command : value.commands()) {
            if (command.action() instanceof Transaction) {
                return between(before, value.applyTo(before));
            }
        }
        return false;
    }

    public static boolean between(CellState before, CellState after) {
        return bytes(after) > bytes(before);
    }

    public static int bytes(CellState state) {
        int bytes = state.keys().sizeBytes();
        for (Receipts.Receipt receipt : state.receipts().recent()) {
            bytes += receipt.result().valueBytes();
        }
        return bytes;
    }
}

package dev.tidepool.cell;

import java.util.random.RandomGenerator;

/**
 * A command that changes nothing, and whose receipt tells a member that it may have missed a bar or its end. A member
 * that was silent cannot vote again without learning that receipt. See journal/bugs/silent-node-blocks-bar.md.
 */
public final class BarNotice {
    /** The upper half of its id. Another command that has it by chance costs only a look at some rosters. */
    private static final long TAG = 0x6261_7273L;

    private BarNotice() {}

    public static long newId(RandomGenerator random) {
        return (TAG << Integer.SIZE) | Integer.toUnsignedLong(random.nextInt());
    }

    /** Whether a notice may have been decided after one state of a cell, and up to a later one. */
    public static boolean mayLieBetween(CellState earlier, CellState later) {
        return later.receipts()
                .mayHaveGained(id -> id >>> Integer.SIZE == TAG, earlier.receipts(), later.slot() - earlier.slot() > 1);
    }
}

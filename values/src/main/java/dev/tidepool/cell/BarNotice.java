package dev.tidepool.cell;

import dev.tidepool.env.Invariant;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * A command that changes nothing, and whose receipt tells a member that it may have missed a bar, its end or a revocation.
 * A member that was silent cannot vote again without learning that receipt. See journal/bugs/silent-node-blocks-bar.md.
 *
 * <p>Its id is a tag, a byte for each node that was missed, and a salt. A node that is named by chance only looks at
 * some rosters.
 */
public final class BarNotice {
    private static final long TAG = 0x6261L;
    public static final int NAMES = 3;
    private static final int SALT_BITS = 24;
    private static final int SALTS = 1 << SALT_BITS;

    private BarNotice() {}

    /** The id has no receipt in that state, or the notice would pass for a repeat. */
    public static long newId(List<Integer> missed, CellState after, RandomGenerator random) {
        Invariant.check(!missed.isEmpty() && missed.size() <= NAMES, "a notice names one to three nodes");
        long id;
        do {
            int salt = random.nextInt(SALTS);
            id = TAG;
            for (int i = 0; i < NAMES; i++) {
                id = (id << Byte.SIZE) | nameOf(missed.get(i % missed.size()), salt);
            }
            id = (id << SALT_BITS) | salt;
        } while (after.receipts().find(id) != null);
        return id;
    }

    /** Whether a notice to the node may have been decided after one state of a cell, and up to a later one. */
    public static boolean mayLieBetween(int node, CellState earlier, CellState later) {
        return later.receipts()
                .mayHaveGained(id -> names(id, node), earlier.receipts(), later.slot() - earlier.slot() > 1);
    }

    /** The same of a notice to any node. */
    public static boolean mayLieBetween(CellState earlier, CellState later) {
        return later.receipts()
                .mayHaveGained(BarNotice::isNotice, earlier.receipts(), later.slot() - earlier.slot() > 1);
    }

    private static boolean isNotice(long id) {
        return id >>> (SALT_BITS + NAMES * Byte.SIZE) == TAG;
    }

    private static boolean names(long id, int node) {
        if (!isNotice(id)) {
            return false;
        }
        long name = nameOf(node, (int) (id % SALTS));
        for (int i = 0; i < NAMES; i++) {
            if (((id >>> (SALT_BITS + i * Byte.SIZE)) & 0xFF) == name) {
                return true;
            }
        }
        return false;
    }

    /** Salted, so that no two nodes always share a name. */
    private static long nameOf(int node, int salt) {
        return ((2L * salt + 1) * 0x9E37_79B9_7F4A_7C15L * node) >>> (Long.SIZE - Byte.SIZE);
    }
}

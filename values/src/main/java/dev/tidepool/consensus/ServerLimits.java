package dev.tidepool.consensus;

import dev.tidepool.cell.CellState;

/** What a storage server may ask. A sound one stays far inside these limits, and no other can fill a node or use up a range of numbers. */
public final class ServerLimits {
    /** Four times what a volume holds. */
    public static final int MAX_ACTION_BYTES = 4 * CellState.MAX_VOLUME_KEY_BYTES;

    private ServerLimits() {}

    /**
     * The highest ballot round or stamp. No sound one is near it, whatever the clock says. It rises with time, so that
     * whoever has taken the highest can soon be outbid.
     */
    public static long ceiling(long nowSeconds) {
        return (1L << 56) + (nowSeconds << 22);
    }
}

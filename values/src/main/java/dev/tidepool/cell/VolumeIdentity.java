package dev.tidepool.cell;

/**
 * The top 24 bits of a cell's id tell its volume from the other volumes of that name. A recovery keeps them, and a
 * creation or restore draws new ones. See journal/volume-identity.md.
 */
public final class VolumeIdentity {
    private static final long BITS = -1L << 40;

    private VolumeIdentity() {}

    /** Of two cells that bear one name. */
    public static boolean isSame(long cell, long other) {
        return ((cell ^ other) & BITS) == 0;
    }

    /** The id of a new cell for the volume that {@code cell} held. */
    public static long keptFrom(long cell, long random) {
        return (cell & BITS) | (random & ~BITS);
    }

    /** The id of a new volume's cell, where the name's last volume had the cell {@code buried}. */
    public static long otherThan(long buried, long random) {
        return isSame(buried, random) ? ~random : random;
    }
}

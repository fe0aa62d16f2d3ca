package dev.tidepool.cell;

import dev.tidepool.wire.Bytes;

/** Keeps ordinary writes from the keys that tell storage servers which blocks are good. It stops mistakes, not malice. */
public final class GuardedKeys {
    /** Servers with no supervisor put it themselves, so only its removal is refused. */
    public static final Bytes FIRST_EPOCH = Bytes.utf8("first-epoch");

    /** A supervised primary notes here which connection may write. Like {@code last-served}, it is not the owner's. */
    public static final Bytes LAST_CONNECTION = Bytes.utf8("last-connection");

    private GuardedKeys() {}

    public static void check(Action action) {
        if (!(action instanceof Transaction transaction)) {
            return;
        }
        for (Transaction.Write write : transaction.writes()) {
            if (write.key().equals(LastServed.KEY) || write.key().equals(RestoredFrom.KEY)) {
                throw new IllegalArgumentException(
                        "only Tidepool itself writes the keys last-served and restored-from");
            }
            if (write.key().equals(BeganIn.KEY)) {
                throw new IllegalArgumentException("only Tidepool itself writes the key \\0began");
            }
            if (write.key().equals(FIRST_EPOCH) && write.value().isEmpty()) {
                throw new IllegalArgumentException(
                        "the key first-epoch cannot be removed, as the volume would look new");
            }
        }
    }
}

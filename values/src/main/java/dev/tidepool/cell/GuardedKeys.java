package dev.tidepool.cell;

import dev.tidepool.wire.Bytes;
import java.util.ArrayList;

/** Keeps ordinary writes from the keys that tell storage servers which blocks are good. It stops mistakes, not malice. */
public final class GuardedKeys {
    /** Servers with no supervisor put it themselves, so only its removal is refused. */
    public static final Bytes FIRST_EPOCH = Bytes.utf8("first-epoch");

    /** A supervised primary notes here which connection may write. Like {@code last-served}, it is not the owner's. */
    public static final Bytes LAST_CONNECTION = Bytes.utf8("last-connection");

    /** A supervised volume is made with this size when a host first opens it. */
    public static final Bytes SIZE = Bytes.utf8("size");

    /** These two name the hosts that reach a supervised volume's blocks. */
    public static final Bytes WRITERS = Bytes.utf8("writers");

    public static final Bytes READERS = Bytes.utf8("readers");

    /** An epoch and a server. In that epoch, a supervised primary moves its secondary there. */
    public static final Bytes MOVE_TO = Bytes.utf8("move-to");

    private GuardedKeys() {}

    /** Whether it may give the key {@code size} another value. */
    public static boolean changesSize(Action action) {
        return action instanceof Transaction transaction
                && transaction.writes().stream()
                        .anyMatch(write -> write.key().equals(SIZE)
                                && !transaction.conditions().contains(new Condition.Holds(SIZE, write.value())));
    }

    /**
     * The action to send in its place. A change of {@code size} is refused once a supervisor has made the volume.
     *
     * @throws IllegalArgumentException if no ordinary caller may ask it
     */
    public static Action guard(Action action) {
        check(action);
        if (!changesSize(action)
                || !(action instanceof Transaction transaction)
                || transaction.conditions().size() == Transaction.MAX_PARTS) {
            return action;
        }
        var conditions = new ArrayList<>(transaction.conditions());
        conditions.add(new Condition.Holds(LastServed.KEY, Bytes.EMPTY));
        return new Transaction(conditions, transaction.reads(), transaction.writes());
    }

    private static void check(Action action) {
        if (action instanceof Transaction transaction) {
            transaction.writes().forEach(GuardedKeys::check);
        }
    }

    /** Throws {@link IllegalArgumentException} if no ordinary caller may write it. */
    public static void check(Transaction.Write write) {
        if (write.key().equals(LastServed.KEY) || write.key().equals(RestoredFrom.KEY)) {
            throw new IllegalArgumentException("only Tidepool itself writes the keys last-served and restored-from");
        }
        if (write.key().equals(BeganIn.KEY)) {
            throw new IllegalArgumentException("only Tidepool itself writes the key \\0began");
        }
        if (write.key().equals(FIRST_EPOCH) && write.value().isEmpty()) {
            throw new IllegalArgumentException("the key first-epoch cannot be removed, as the volume would look new");
        }
    }
}

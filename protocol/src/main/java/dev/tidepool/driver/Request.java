package dev.tidepool.driver;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Command;
import dev.tidepool.cell.GuardedKeys;
import dev.tidepool.cell.Transaction;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.rpc.Priority;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An action, and how to run it.
 *
 * @param key given if other tries of the same request may have gone, or may yet go, through other drivers
 * @param server given if a party with the cluster key asks for a storage server, whose rights it must not exceed
 * @param wholeState whether its answer needs the keys and receipts of the state, which a leader otherwise leaves out
 */
public record Request(
        Action action,
        Priority priority,
        long timeoutNs,
        @Nullable Key key,
        @Nullable String server,
        boolean wholeState) {
    /** Keeps a vote, next to the largest state, within one message. */
    public static final int MAX_ACTION_BYTES = 128 * 1024;

    public Request(Action action, Priority priority, long timeoutNs) {
        this(action, priority, timeoutNs, null);
    }

    public Request(Action action, Priority priority, long timeoutNs, @Nullable Key key) {
        this(action, priority, timeoutNs, key, null);
    }

    public Request(Action action, Priority priority, long timeoutNs, @Nullable Key key, @Nullable String server) {
        this(action, priority, timeoutNs, key, server, false);
    }

    public Request withWholeState() {
        return new Request(action, priority, timeoutNs, key, server, true);
    }

    /** With this much time left, or none. */
    public Request within(long leftNs) {
        return new Request(action, priority, Math.max(0, leftNs), key, server, wholeState);
    }

    public Request withKey(@Nullable Key other) {
        return new Request(action, priority, timeoutNs, other, server, wholeState);
    }

    public Request forServer(String name) {
        return new Request(action, priority, timeoutNs, key, name, wholeState);
    }

    /** Whether it is for a server with no copy. */
    boolean isOutsiderTo(VolumeRecord record) {
        return server != null && !record.hasCopyOn(server);
    }

    /** The size of the action, or a little more. Throws {@link IllegalArgumentException} if that is too large. */
    public int checkedSizeBytes() {
        int roughBytes = action.sizeBytes();
        int sizeBytes = roughBytes <= MAX_ACTION_BYTES ? roughBytes : action.encode().length;
        if (sizeBytes > MAX_ACTION_BYTES) {
            throw new IllegalArgumentException(
                    "the request is " + sizeBytes + " bytes, and the limit is " + MAX_ACTION_BYTES);
        }
        return sizeBytes;
    }

    /**
     * A client's request: a promote goes before all other work.
     *
     * @throws IllegalArgumentException if it would spoil a key on which the safety of blocks rests
     */
    public static Request of(Action action, long timeoutNs) {
        return new Request(
                GuardedKeys.guard(action),
                action instanceof Action.Promote ? Priority.FAILOVER : Priority.CLIENT,
                timeoutNs);
    }

    /** Changes nothing, but has a slot decided, as any write with a key does. That ends all that was proposed before. */
    public static Request closingSlotAfter(CellState state, long timeoutNs, long id) {
        var key = new Key(id, Math.max(1, state.receipts().nextStamp()));
        return new Request(Transaction.REFUSAL, Priority.CLIENT, timeoutNs, key);
    }

    /**
     * The same in every try of one request.
     *
     * @param stamp the time of the first try in microseconds since 1970. A wrong clock can only cause "unknown", but
     *     one that is far ahead causes it for others too, so whoever takes keys from outside must refuse those.
     * @param absentFrom a decided state up to which the request is known not to have been applied
     * @param spellings the id of each way in which a try may have written the key, with the usual one first
     */
    public record Key(long id, long stamp, @Nullable CellState absentFrom, List<Long> spellings) {
        public Key(long id, long stamp) {
            this(id, stamp, null, List.of(id));
        }

        public Key withStamp(long other) {
            return new Key(id, other, absentFrom, spellings);
        }

        public Key knownAbsentFrom(@Nullable CellState state) {
            return new Key(id, stamp, state, spellings);
        }

        public Key {
            if (id == Command.ANONYMOUS || stamp <= 0) {
                throw new IllegalArgumentException("a request key needs an id other than 0, and a positive stamp");
            }
        }
    }
}

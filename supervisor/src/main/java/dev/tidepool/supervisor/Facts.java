package dev.tidepool.supervisor;

import static dev.tidepool.cell.GuardedKeys.FIRST_EPOCH;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.Condition;
import dev.tidepool.cell.GuardedKeys;
import dev.tidepool.cell.LastServed;
import dev.tidepool.cell.RestoredFrom;
import dev.tidepool.cell.Transaction;
import dev.tidepool.cell.Verdict;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.client.NameHistory;
import dev.tidepool.client.Reply;
import dev.tidepool.topology.Names;
import dev.tidepool.wire.Bytes;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** What Tidepool has said of one volume since this process began, and the requests that are under way. */
final class Facts {
    static final Transaction READ = new Transaction(
            List.of(),
            List.of(FIRST_EPOCH, GuardedKeys.SIZE, LastServed.KEY, RestoredFrom.KEY, GuardedKeys.MOVE_TO),
            List.of());
    private static final Pattern SIZE = Pattern.compile("([0-9]{1,6})([MGT])");

    /** How often a volume is read while the server's stream would not tell of its next epoch or its deletion. */
    private static final long UNFOLLOWED_READS_MS = 10 * Copy.RETRY_MS;

    private final World world;
    private final Map<Class<?>, Long> notBeforeMs = new HashMap<>();
    private boolean doubted = true;

    /** Null until a read is answered. */
    @Nullable
    VolumeRecord record;

    /** It is 0 if the key is absent, and -1 if it holds no epoch. */
    long firstEpoch;

    @Nullable
    LastServed lastServed;

    @Nullable
    RestoredFrom restored;

    /** In bytes, or 0 if the key holds no size. */
    long size;

    /** Whether the name has no volume. That proves no deletion, as a cluster says so before its restore. */
    boolean absent;

    private @Nullable NameHistory entry;
    private Bytes lastServedAsRead = Bytes.EMPTY;
    private String wish = "";
    private long firstEpochAsRead;
    private long readInEpoch;
    private long fullInEpoch;

    /** The last that this process has put. A read that was answered later may still be from before it. */
    private @Nullable LastServed put;

    private long askedMs;
    private long readMs;
    private boolean lookUpDue;
    private boolean lookingUp;

    Facts(World world) {
        this.world = world;
    }

    /** Any program may overwrite the key first-epoch, so the guarded key counts if there is one. */
    static long firstEpochIn(Reply.Answered read) {
        LastServed guarded = LastServed.parse(read.values().get(2));
        return guarded == null ? plainFirstEpochIn(read) : guarded.firstEpoch();
    }

    private static long plainFirstEpochIn(Reply.Answered read) {
        String text = new String(read.values().get(0).toArray(), StandardCharsets.UTF_8);
        return text.isEmpty() ? 0 : text.matches("[1-9][0-9]{0,17}") ? Long.parseLong(text) : -1;
    }

    static @Nullable RestoredFrom restoredIn(Reply.Answered read) {
        return RestoredFrom.parse(read.values().get(3));
    }

    static long sizeIn(Reply.Answered read) {
        Matcher size = SIZE.matcher(new String(read.values().get(1).toArray(), StandardCharsets.UTF_8));
        return size.matches() ? Long.parseLong(size.group(1)) << (20 + 10 * "MGT".indexOf(size.group(2))) : 0;
    }

    /** Whether hosts wait for it. */
    static boolean isPartOfFailover(Action action) {
        return action instanceof Action.Promote || (LastServed.isPutBy(action) && !putsCounts(action));
    }

    private static boolean putsCounts(Action action) {
        LastServed put = action instanceof Transaction transaction && LastServed.isPutBy(action)
                ? LastServed.parse(transaction.writes().get(0).value())
                : null;
        return put != null && put.primaryCount() != 0;
    }

    void doubt() {
        doubted = true;
    }

    /** Whether a read has just been answered. If not, one is made. */
    boolean areFresh() {
        boolean fresh = world.nowMs() - readMs < Copy.RETRY_MS;
        doubted |= !fresh;
        return fresh;
    }

    /** Hearsay permits nothing, and may be of another volume of this name, so it only leads to a read. */
    void heardOf(long epoch) {
        doubted |= record == null || epoch > record.epoch();
    }

    void refresh() {
        doubted |= !world.isFollowed() && world.nowMs() - askedMs >= UNFOLLOWED_READS_MS;
        if (doubted && ask(READ, this::take)) {
            askedMs = world.nowMs();
            doubted = false;
        }
    }

    /** Does nothing while a request of this kind is under way, or has just failed. */
    void change(Action action, Consumer<Reply> done) {
        ask(action, reply -> {
            // No two volumes of one name share an epoch, so a grant is of ours. A refusal may not be.
            if (reply instanceof Reply.Ok granted && !(action instanceof Transaction)) {
                raiseTo(granted.record());
            } else {
                doubted |= reply instanceof Reply.Answered
                        || (reply instanceof Reply.NotApplied failed && failed.reason() == Reply.Reason.NO_SUCH_VOLUME);
            }
            done.accept(reply);
        });
    }

    /** The server to which an operator wants that record's secondary moved. */
    @Nullable
    String destinationIn(VolumeRecord some) {
        String epoch = some.epoch() + " ";
        try {
            String server = wish.startsWith(epoch) ? Names.check("server", wish.substring(epoch.length())) : null;
            return server == null || some.hasCopyOn(server) ? null : server;
        } catch (IllegalArgumentException writtenByHand) {
            return null;
        }
    }

    /** A grant brings a record without its keys. */
    boolean hasKeysOf(VolumeRecord some) {
        return readInEpoch >= some.epoch();
    }

    /** Whether the volume has a first epoch, and is still in it with no host served. */
    boolean isUnopened() {
        return record != null
                && LastServed.unserved(record.epoch()).equals(lastServed)
                && restored == null
                && (put == null || put.epoch() < record.epoch());
    }

    /** Whether the cell holds this value, or has no room for the key. If neither, the primary of that record puts it. */
    boolean holds(LastServed value, VolumeRecord in) {
        if (value.equals(lastServed) || fullInEpoch == in.epoch()) {
            return true;
        }
        put(value, value.epoch() == 0 ? lastServedAsRead : null, in, () -> {}); // A late one must not undo the next.
        return false;
    }

    /** Has the cell keep the copies' counts, so that each can be judged while the other is off, if it is their turn. */
    void putCounts(Progress progress, VolumeRecord in, Runnable done) {
        LastServed key = lastServed;
        if (key != null
                && key.epoch() == progress.epoch()
                && (key.primaryCount() < progress.own() || key.mirrorCount() < progress.heard())
                && world.nowMs() >= notBeforeMs.getOrDefault(Progress.class, 0L)
                && world.mayPutCounts()) {
            put(key.withCounts(progress.own(), progress.heard()), key.value(), in, done);
        } else {
            done.run();
        }
    }

    private void put(LastServed value, @Nullable Bytes expected, VolumeRecord in, Runnable done) {
        Transaction plain = Transaction.put(in.primary(), in.epoch(), LastServed.KEY, value.value());
        var conditions = new ArrayList<>(plain.conditions());
        if (expected != null) {
            conditions.add(new Condition.Holds(LastServed.KEY, expected));
        }
        ask(new Transaction(conditions, List.of(), plain.writes()), reply -> {
            if (reply instanceof Reply.Ok && in.equals(record)) {
                put = value;
                lastServed = value;
                firstEpoch = value.firstEpoch();
            } else if (reply instanceof Reply.Refused refused && refused.why() == Verdict.TOO_LARGE) {
                world.log("its keys leave no room for last-served, so a copy that misses an epoch is copied in full");
                fullInEpoch = in.epoch();
            } else {
                doubted = true;
            }
            done.run();
        });
    }

    /** Puts the key first-epoch if it holds something else. */
    void mendFirstEpoch(long first, VolumeRecord in) {
        if (firstEpochAsRead != first) {
            Bytes value = Bytes.utf8(Long.toString(first));
            change(Transaction.put(in.primary(), in.epoch(), FIRST_EPOCH, value), reply -> {
                firstEpochAsRead = reply instanceof Reply.Ok ? first : firstEpochAsRead;
            });
        }
    }

    /** Puts the key size if it is untrue. A change can pass just as the volume is made, and release 0.8.0 lets each pass. */
    void mendSize(long bytes, VolumeRecord in) {
        int unit = Math.min(2, Long.numberOfTrailingZeros(bytes) / 10 - 2);
        if (size == bytes || unit < 0) {
            return;
        }
        String text = (bytes >> (20 + 10 * unit)) + "MGT".substring(unit, unit + 1);
        change(Transaction.put(in.primary(), in.epoch(), GuardedKeys.SIZE, Bytes.utf8(text)), reply -> {
            if (reply instanceof Reply.Ok) {
                world.log("its key size is now " + text + ", as its blocks cannot change their size");
            }
            boolean full = reply instanceof Reply.Refused refused && refused.why() == Verdict.TOO_LARGE;
            size = reply instanceof Reply.Ok || full ? bytes : size;
        });
    }

    /** Asks the catalog once after each read, and goes by its last answer. */
    boolean provesDeletionOf(Saved saved) {
        if (lookUpDue && !lookingUp) {
            lookUpDue = false;
            lookingUp = true;
            world.lookUp(found -> {
                entry = found;
                lookingUp = false;
            });
        }
        return entry != null && saved.isDeletedBy(entry, world.cluster());
    }

    boolean mayProveDeletionOf(Saved saved) {
        return provesDeletionOf(saved) || lookingUp;
    }

    private void take(Reply reply) {
        lookUpDue = true;
        if (reply instanceof Reply.Ok read && raiseTo(read.record())) {
            firstEpoch = firstEpochIn(read);
            firstEpochAsRead = plainFirstEpochIn(read);
            size = sizeIn(read);
            lastServedAsRead = read.values().get(2);
            lastServed = LastServed.parse(lastServedAsRead);
            restored = restoredIn(read);
            wish = new String(read.values().get(4).toArray(), StandardCharsets.UTF_8);
            readInEpoch = read.record().epoch();
            absent = false;
            readMs = world.nowMs();
        } else if (reply instanceof Reply.NotApplied failed && failed.reason() == Reply.Reason.NO_SUCH_VOLUME) {
            absent = true;
        } else {
            doubted = true;
        }
    }

    private boolean raiseTo(VolumeRecord answered) {
        boolean current = record == null || answered.epoch() >= record.epoch();
        if (current) {
            record = answered;
        }
        return current;
    }

    private static Class<?> kindOf(Action action) {
        if (LastServed.isPutBy(action)) {
            return putsCounts(action) ? Progress.class : LastServed.class;
        }
        return action.readOnly() ? Facts.class : action.getClass();
    }

    private boolean ask(Action action, Consumer<Reply> done) {
        Class<?> kind = kindOf(action);
        if (world.nowMs() < notBeforeMs.getOrDefault(kind, 0L)) {
            return false;
        }
        notBeforeMs.put(kind, Long.MAX_VALUE);
        world.ask(action, reply -> {
            boolean urgent =
                    reply instanceof Reply.Ok || (isPartOfFailover(action) && !(reply instanceof Reply.Refused));
            long pauseMs = Math.max(reply.retryAfter().toMillis(), urgent ? 1 : Copy.RETRY_MS);
            notBeforeMs.put(kind, world.nowMs() + pauseMs);
            done.accept(reply);
        });
        return true;
    }
}

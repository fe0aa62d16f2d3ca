package dev.tidepool.server.supervisor;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.CatalogEntry;
import dev.tidepool.cell.Transaction;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.client.Reply;
import dev.tidepool.wire.Bytes;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** What Tidepool has said of one volume since this process began, and the requests that are under way. */
final class Facts {
    static final Bytes FIRST_EPOCH = Bytes.utf8("first-epoch");
    static final Transaction READ = new Transaction(List.of(), List.of(FIRST_EPOCH, Bytes.utf8("size")), List.of());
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

    /** In bytes, or 0 if the key holds no size. */
    long size;

    /** Whether the name has no volume. That proves no deletion, as a cluster says so before its restore. */
    boolean absent;

    private @Nullable CatalogEntry entry;
    private long askedMs;
    private long readMs;
    private boolean lookUpDue;
    private boolean lookingUp;

    Facts(World world) {
        this.world = world;
    }

    static long firstEpochIn(Reply.Answered read) {
        String text = new String(read.values().get(0).toArray(), StandardCharsets.UTF_8);
        return text.isEmpty() ? 0 : text.matches("[1-9][0-9]{0,17}") ? Long.parseLong(text) : -1;
    }

    static long sizeIn(Reply.Answered read) {
        Matcher size = SIZE.matcher(new String(read.values().get(1).toArray(), StandardCharsets.UTF_8));
        return size.matches() ? Long.parseLong(size.group(1)) << (20 + 10 * "MGT".indexOf(size.group(2))) : 0;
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
            size = sizeIn(read);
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

    private boolean ask(Action action, Consumer<Reply> done) {
        Class<?> kind = action.readOnly() ? Facts.class : action.getClass();
        if (world.nowMs() < notBeforeMs.getOrDefault(kind, 0L)) {
            return false;
        }
        notBeforeMs.put(kind, Long.MAX_VALUE);
        world.ask(action, reply -> {
            boolean urgent = reply instanceof Reply.Ok
                    || (action instanceof Action.Promote && !(reply instanceof Reply.Refused));
            long pauseMs = Math.max(reply.retryAfter().toMillis(), urgent ? 1 : Copy.RETRY_MS);
            notBeforeMs.put(kind, world.nowMs() + pauseMs);
            done.accept(reply);
        });
        return true;
    }
}

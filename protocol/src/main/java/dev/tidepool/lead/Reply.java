package dev.tidepool.lead;

import dev.tidepool.cell.Result;
import dev.tidepool.driver.Outcome;
import dev.tidepool.env.Scheduler;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How far one {@link Item} has got with this leader.
 *
 * @param result of an answer
 * @param reason of one that is unsettled
 * @param retryAfterNs above 0 if overload or a lack of room is the cause
 * @param current the report's state is known to have been the cell's newest at some moment since the item arrived
 * @param proposed this leader has asked for votes for it. Without that, only other leaders can have applied it
 * @param cramped a member is short of room, so the next write needs a question to be told that for sure
 */
public record Reply(
        Kind kind,
        @Nullable Result result,
        Outcome.@Nullable Reason reason,
        long retryAfterNs,
        boolean current,
        boolean proposed,
        boolean cramped)
        implements Writable {
    public static final Reply PENDING = new Reply(Kind.PENDING, null, null, 0, false, false, false);
    public static final Reply GO_AHEAD = new Reply(Kind.GO_AHEAD, null, null, 0, false, false, false);
    public static final Reply AGAIN = new Reply(Kind.AGAIN, null, null, 0, false, false, false);

    private static final List<Outcome.Reason> REASONS = List.of(Outcome.Reason.values());
    private static final int MAX_HINT_MS = 60_000;

    /** The order is sent, so add at the end. */
    public enum Kind {
        /** The leader is at work on it. */
        PENDING,
        /** It has its result, for good. With the verdict {@code DELETED}, this cell never applied it. */
        ANSWERED,
        /** A question found nothing against the write. The report's state has its stamp. */
        GO_AHEAD,
        /** This leader has stopped work on it. A write may still take effect, or may have. */
        UNSETTLED,
        /** The same, for the sake of another item or caller. It belongs in the caller's next request, as it was. */
        AGAIN;

        static final List<Kind> ALL = List.of(values());
    }

    public static Reply answered(Result result, boolean current, boolean proposed) {
        return new Reply(Kind.ANSWERED, result, null, 0, current, proposed, false);
    }

    public static Reply unsettled(Outcome.Reason reason, long retryAfterNs, boolean proposed) {
        return new Reply(Kind.UNSETTLED, null, reason, retryAfterNs, false, proposed, false);
    }

    /** Of an answer. */
    public Reply crampedIf(boolean isSo) {
        return isSo ? new Reply(kind, result, reason, retryAfterNs, current, proposed, true) : this;
    }

    /** Whether it makes sense only beside its report's state. */
    public boolean needsState() {
        return kind == Kind.ANSWERED || kind == Kind.GO_AHEAD;
    }

    static Reply read(WireReader in) {
        return switch (in.oneOf(Kind.ALL)) {
            case PENDING -> PENDING;
            case GO_AHEAD -> GO_AHEAD;
            case AGAIN -> AGAIN;
            case ANSWERED -> answered(Result.read(in), in.bool(), in.bool()).crampedIf(in.bool());
            case UNSETTLED -> unsettled(in.oneOf(REASONS), in.upTo(MAX_HINT_MS) * Scheduler.MS, in.bool());
        };
    }

    @Override
    public void write(WireWriter out) {
        out.varint(Kind.ALL.indexOf(kind));
        if (result != null) {
            out.value(result).bool(current).bool(proposed).bool(cramped);
        } else if (reason != null) {
            long hintMs = Math.min((retryAfterNs + Scheduler.MS - 1) / Scheduler.MS, MAX_HINT_MS);
            out.varint(REASONS.indexOf(reason)).varint(hintMs).bool(proposed);
        }
    }
}

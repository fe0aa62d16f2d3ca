package dev.tidepool.lead;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.Amend;
import dev.tidepool.cell.Transaction;
import dev.tidepool.driver.Request;
import dev.tidepool.env.Scheduler;
import dev.tidepool.rpc.Priority;
import dev.tidepool.wire.Fields;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.List;

/** One operation of an {@link Ask}. Its request's timeout is the time that is left, and is sent in milliseconds. */
public record Item(Kind kind, Request request) implements Writable {
    /** A leader works for one request no longer, unless that is repeated. */
    private static final int MAX_TIMEOUT_MS = 60_000;

    private static final int MAX_SPELLINGS = 4;
    private static final List<Priority> PRIORITIES = List.of(Priority.FAILOVER, Priority.CLIENT, Priority.BACKGROUND);

    /** The order is sent, so add at the end. */
    public enum Kind {
        /** A read, or the first step of a write. */
        QUESTION,
        /** A write whose key its caller has made up for this one call. */
        TRY,
        /** A write with a user's request key. */
        KEYED,
        /** Makes sure that a try which was given up never takes effect after the items that follow. */
        CANCEL;

        static final List<Kind> ALL = List.of(values());
    }

    public Item {
        Action action = request.action();
        if (action instanceof Action.Reseat || action instanceof Action.Takeover || action instanceof Amend) {
            throw new IllegalArgumentException("a leader runs only the operations of a volume");
        }
        if (kind == Kind.QUESTION ? request.key() != null : request.key() == null || action.readOnly()) {
            throw new IllegalArgumentException("a write needs a key, and a question has none");
        }
        if (kind == Kind.CANCEL && !action.equals(Transaction.REFUSAL)) {
            throw new IllegalArgumentException("a cancellation is a refusal");
        }
    }

    public static Item question(Request request) {
        return new Item(Kind.QUESTION, request.key() == null ? request : request.withKey(null));
    }

    /** A promote's stamp may be 1. */
    public static Item attempt(Request request, long id, long stamp) {
        return new Item(Kind.TRY, request.withKey(new Request.Key(id, stamp)));
    }

    public static Item keyed(Request request) {
        return new Item(Kind.KEYED, request);
    }

    /** The leader stamps it. A promote that was given up is not cancelled, but sent again as it was. */
    public static Item cancel(long id, Priority priority, long timeoutNs) {
        return new Item(Kind.CANCEL, new Request(Transaction.REFUSAL, priority, timeoutNs, new Request.Key(id, 1)));
    }

    static Item read(WireReader in) {
        Kind kind = in.oneOf(Kind.ALL);
        Action action = Action.readAsked(in);
        Priority priority = in.oneOf(PRIORITIES);
        long timeoutNs = in.upTo(MAX_TIMEOUT_MS) * Scheduler.MS;
        Request.Key key = kind == Kind.QUESTION ? null : readKey(in);
        var request = new Request(action, priority, timeoutNs, key, in.optional(WireReader::text));
        request.checkedSizeBytes();
        Fields.read(in);
        return new Item(kind, request);
    }

    private static Request.Key readKey(WireReader in) {
        long id = in.int64();
        long stamp = in.varint();
        List<Long> spellings = in.list(WireReader::int64);
        WireReader.require(
                spellings.isEmpty() || (spellings.size() <= MAX_SPELLINGS && spellings.contains(id)),
                "a key is not among its spellings, or has too many");
        return new Request.Key(id, stamp, null, spellings.isEmpty() ? List.of(id) : spellings);
    }

    @Override
    public void write(WireWriter out) {
        out.varint(Kind.ALL.indexOf(kind)).value(request.action()).varint(PRIORITIES.indexOf(request.priority()));
        out.varint(Math.min(request.timeoutNs() / Scheduler.MS + 1, MAX_TIMEOUT_MS));
        Request.Key key = request.key();
        if (key != null) {
            out.int64(key.id()).varint(key.stamp());
            out.list(key.spellings().size() > 1 ? key.spellings() : List.of(), WireWriter::int64);
        }
        out.optional(request.server(), WireWriter::text).value(Fields.NONE);
    }
}

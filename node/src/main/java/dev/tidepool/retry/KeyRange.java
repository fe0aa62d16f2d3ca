package dev.tidepool.retry;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.Command;
import dev.tidepool.driver.Request;
import dev.tidepool.topology.Names;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.Objects;

/**
 * The keys that a {@link KeyMark} is on: one, or else all of a promoter between two stamps and up to an epoch.
 *
 * @param promoter the hash of a promote's server
 */
record KeyRange(long id, long promoter, long lastEpoch, long firstStamp, long lastStamp) implements Writable {
    private static final long ANY_ID = Command.ANONYMOUS;
    private static final long NO_PROMOTER = 0;
    private static final long ANY_PROMOTER = 1;

    static KeyRange of(Request request) {
        Request.Key key = Objects.requireNonNull(request.key());
        long promoter = request.action() instanceof Action.Promote promote ? Names.hash(promote.server()) : NO_PROMOTER;
        return new KeyRange(key.id(), promoter, request.action().lastEpoch(), key.stamp(), key.stamp());
    }

    boolean isOneKey() {
        return id != ANY_ID;
    }

    boolean covers(KeyRange other) {
        if (isOneKey()) {
            return id == other.id;
        }
        return (promoter == other.promoter || (promoter == ANY_PROMOTER && other.promoter != NO_PROMOTER))
                && other.lastEpoch <= lastEpoch
                && firstStamp <= other.firstStamp
                && other.lastStamp <= lastStamp;
    }

    /** The least range that covers both. They are both of promotes, or neither is. */
    KeyRange merge(KeyRange other) {
        return new KeyRange(
                ANY_ID,
                promoter == other.promoter ? promoter : ANY_PROMOTER,
                Math.max(lastEpoch, other.lastEpoch),
                Math.min(firstStamp, other.firstStamp),
                Math.max(lastStamp, other.lastStamp));
    }

    static KeyRange read(WireReader in) {
        return new KeyRange(in.int64(), in.int64(), in.varint(), in.varint(), in.varint());
    }

    @Override
    public void write(WireWriter out) {
        out.int64(id).int64(promoter).varint(lastEpoch).varint(firstStamp).varint(lastStamp);
    }
}

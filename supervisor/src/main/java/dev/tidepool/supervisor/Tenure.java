package dev.tidepool.supervisor;

import dev.tidepool.wire.Bytes;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The place of a guest's connection among all that were ever made to a volume. It stays the same when its relay
 * connects again, so a write that is repeated cannot pass for a newer one.
 *
 * @param epoch in which the primary that gave it began to serve
 * @param stamp the time there in microseconds, so that it still rises after a restart
 */
record Tenure(long epoch, long stamp) {
    static final Tenure NONE = new Tenure(0, 0);
    static final int BYTES = 2 * Long.BYTES;

    private static final Pattern FORM = Pattern.compile("([0-3]\\p{XDigit}{15}) ([0-3]\\p{XDigit}{15})");

    /**
     * A gate's answer to a relay that connects.
     *
     * @param over whether a later guest that may write has been served
     * @param quietNs for how long no such guest has written
     */
    record Grant(Tenure tenure, boolean over, long quietNs) {
        static final int BYTES = Tenure.BYTES + 1 + Long.BYTES;

        static Grant in(ByteBuffer bytes) {
            return new Grant(Tenure.in(bytes), bytes.get(Tenure.BYTES) != 0, bytes.getLong(Tenure.BYTES + 1));
        }

        ByteBuffer bytes() {
            return tenure.putIn(ByteBuffer.allocate(BYTES))
                    .put((byte) (over ? 1 : 0))
                    .putLong(quietNs);
        }
    }

    static Tenure parse(Bytes value) {
        Matcher parts = FORM.matcher(new String(value.toArray(), StandardCharsets.UTF_8));
        return parts.matches()
                ? new Tenure(Long.parseLong(parts.group(1), 16), Long.parseLong(parts.group(2), 16))
                : NONE;
    }

    static Tenure in(ByteBuffer bytes) {
        return new Tenure(bytes.getLong(0), bytes.getLong(Long.BYTES));
    }

    /** It never grows, so full keys cannot refuse the next. */
    Bytes value() {
        return Bytes.utf8("%016x %016x".formatted(epoch, stamp));
    }

    ByteBuffer putIn(ByteBuffer bytes) {
        return bytes.putLong(epoch).putLong(stamp);
    }

    boolean precedes(Tenure other) {
        return epoch != other.epoch ? epoch < other.epoch : stamp < other.stamp;
    }

    Tenure orLater(Tenure other) {
        return precedes(other) ? other : this;
    }
}

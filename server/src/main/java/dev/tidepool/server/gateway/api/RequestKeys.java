package dev.tidepool.server.gateway.api;

import dev.tidepool.driver.Request;
import dev.tidepool.retry.KeyIds;
import dev.tidepool.server.gateway.access.Caller;
import dev.tidepool.server.gateway.http.Problem;
import dev.tidepool.wire.Writable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Turns an {@code Idempotency-Key} into the id and stamp that make a write take effect once, whichever nodes it visits. */
final class RequestKeys {
    static final String HEADER = "Idempotency-Key";

    private static final Pattern UUID_7 =
            Pattern.compile("(\\p{XDigit}{8})-(\\p{XDigit}{4})-7\\p{XDigit}{3}-\\p{XDigit}{4}-\\p{XDigit}{12}");

    /** Whole seconds would not do: a busy volume forgets faster than that. */
    private static final Pattern TIME_AND_ID = Pattern.compile("(\\d{10})\\.(\\d{3,9})-[!#-~]{1,128}");

    private static final long MICROS_PER_MS = 1_000;
    private static final int MICROS_DIGITS = 6;

    private RequestKeys() {}

    static Request.Key of(@Nullable String header, Caller caller, Writable order) {
        if (header == null) {
            throw malformed("a write needs an " + HEADER + " header, the same in each try");
        }
        boolean quoted = header.length() > 1 && header.startsWith("\"") && header.endsWith("\"");
        String key = quoted ? header.substring(1, header.length() - 1) : header;
        return new Request.Key(KeyIds.of(caller.role().label(), caller.name(), key, order), stampOf(key), null, key);
    }

    private static long stampOf(String key) {
        Matcher uuid = UUID_7.matcher(key);
        Matcher timed = TIME_AND_ID.matcher(key);
        long stamp = 0;
        if (uuid.matches()) {
            stamp = Long.parseLong(uuid.group(1) + uuid.group(2), 16) * MICROS_PER_MS;
        } else if (timed.matches()) {
            stamp = Long.parseLong(timed.group(1) + (timed.group(2) + "000").substring(0, MICROS_DIGITS));
        }
        if (stamp == 0) {
            throw malformed("the " + HEADER + " must hold the time of the first try");
        }
        return stamp;
    }

    private static Problem malformed(String what) {
        return Problem.badInput(what + ": a UUIDv7, or SECONDS.FRACTION-ID, as from `echo $(date +%s.%N)-$RANDOM`");
    }
}

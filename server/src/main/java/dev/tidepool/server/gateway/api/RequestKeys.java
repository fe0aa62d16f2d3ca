package dev.tidepool.server.gateway.api;

import dev.tidepool.driver.Request;
import dev.tidepool.server.gateway.access.Caller;
import dev.tidepool.server.gateway.http.Problem;
import dev.tidepool.wire.Writable;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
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

    /** The id covers the caller and all of the request, so a key that is used again for something else is another key. */
    static Request.Key of(@Nullable String header, Caller caller, Writable order) {
        if (header == null) {
            throw malformed("a write needs an " + HEADER + " header, the same in each try");
        }
        boolean quoted = header.length() > 1 && header.startsWith("\"") && header.endsWith("\"");
        String key = quoted ? header.substring(1, header.length() - 1) : header;
        long stamp = stampOf(key);
        Writable identity = out ->
                out.text(caller.role().label()).text(caller.name()).text(key).value(order);
        return new Request.Key(ByteBuffer.wrap(sha256(identity.encode())).getLong() | 1, stamp);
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

    private static byte[] sha256(byte[] bytes) {
        try {
            return MessageDigest.getInstance("SHA-256").digest(bytes);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every JDK has SHA-256", e);
        }
    }
}

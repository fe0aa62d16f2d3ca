package dev.tidepool.server.gateway.api;

import dev.tidepool.cell.Action;
import dev.tidepool.driver.Request;
import dev.tidepool.server.gateway.access.Caller;
import dev.tidepool.server.gateway.http.Problem;
import dev.tidepool.transport.system.Sha256;
import dev.tidepool.wire.Writable;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns an {@code Idempotency-Key} into the id and stamp that make a write take effect once, whichever nodes it visits. */
final class RequestKeys {
    static final String HEADER = "Idempotency-Key";
    static final String FORMS = "a UUIDv7, or SECONDS.FRACTION-ID, as from `echo $(date +%s.%N)-$RANDOM`";

    private static final Pattern UUID = Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");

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
        long stamp = stampOf(key);
        // A promote goes by its epoch alone, so the keys that a library adds by itself stop no failover.
        if (stamp == 0 && !(order instanceof Order.Act act && act.action() instanceof Action.Promote)) {
            throw malformed("the " + HEADER + " must hold the time of the first try");
        }
        List<String> spellings = spellingsOf(key);
        List<Long> ids =
                spellings.stream().map(each -> idOf(each, caller, order)).toList();
        // Capitals keep their own id, as they do in a gateway of 0.8.0.
        int stored = key.equals(key.toUpperCase(Locale.ROOT)) ? spellings.indexOf(key) : 0;
        return new Request.Key(ids.get(stored), Math.max(1, stamp), null, ids);
    }

    private static List<String> spellingsOf(String key) {
        return UUID.matcher(key).matches()
                ? Stream.of(key.toLowerCase(Locale.ROOT), key.toUpperCase(Locale.ROOT), key)
                        .distinct()
                        .toList()
                : List.of(key);
    }

    /** It covers the caller and all of the request, so a key that is used again for something else is another key. */
    private static long idOf(String key, Caller caller, Writable order) {
        Writable identity = out ->
                out.text(caller.role().label()).text(caller.name()).text(key).value(order);
        return ByteBuffer.wrap(Sha256.of(identity.encode())).getLong() | 1;
    }

    /** 0 if the key holds no time. */
    private static long stampOf(String key) {
        Matcher uuid = UUID_7.matcher(key);
        Matcher timed = TIME_AND_ID.matcher(key);
        long stamp = 0;
        if (uuid.matches()) {
            stamp = Long.parseLong(uuid.group(1) + uuid.group(2), 16) * MICROS_PER_MS;
        } else if (timed.matches()) {
            stamp = Long.parseLong(timed.group(1) + (timed.group(2) + "000").substring(0, MICROS_DIGITS));
        }
        return stamp;
    }

    private static Problem malformed(String what) {
        return Problem.badInput(what + ": " + FORMS);
    }
}

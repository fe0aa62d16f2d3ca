package dev.tidepool.cell;

import dev.tidepool.topology.Names;
import dev.tidepool.wire.Bytes;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The key that a supervised primary puts before it serves in an epoch, so that the cell knows which copies have missed
 * writes. Its value is eight numbers of 16 hexadecimal digits. As that never grows, full keys cannot refuse the next put.
 *
 * @param firstEpoch of the volume
 * @param epoch the last in which hosts may have been served, or 0 if there is none since the creation or restore
 * @param mirror the {@link Names#hash} of the secondary that got those writes too, or 0
 * @param since the epoch in which that secondary's link began. With 0, an operator has declared its copy good
 * @param origin the {@link #originOf} the last copy that went on alone, or 0
 * @param count how far that copy had got beside its peer. In an operator's word, 1 if no host has ever written
 * @param primaryCount how far the primary has at least got in this epoch, or 0
 * @param mirrorCount the same for the secondary
 */
public record LastServed(
        long firstEpoch,
        long epoch,
        long mirror,
        long since,
        long origin,
        long count,
        long primaryCount,
        long mirrorCount) {
    public static final Bytes KEY = Bytes.utf8("last-served");

    private static final Pattern FORM = Pattern.compile("\\p{XDigit}{16}( \\p{XDigit}{16}){7}");

    /** Takes the key's room in a volume that is new or restored. */
    public static LastServed unserved(long firstEpoch) {
        return new LastServed(firstEpoch, 0, 0, 0, 0, 0, 0, 0);
    }

    /** An operator's word that from this epoch on, only this server's copy is good. With {@code empty}, it may make one. */
    public static LastServed declaring(String server, long firstEpoch, long epoch, boolean empty) {
        return new LastServed(firstEpoch, epoch, Names.hash(server), 0, 0, empty ? 1 : 0, 0, 0);
    }

    /** Stands for one of an epoch's two copies. */
    public static long originOf(String server, long epoch) {
        return Names.hash(epoch + " " + server);
    }

    public static boolean isPutBy(Action action) {
        return action instanceof Transaction transaction
                && transaction.writes().stream().anyMatch(write -> write.key().equals(KEY));
    }

    /** Null if the key is absent, or holds something else. */
    public static @Nullable LastServed parse(Bytes value) {
        String text = new String(value.toArray(), StandardCharsets.UTF_8);
        if (!FORM.matcher(text).matches()) {
            return null;
        }
        long[] fields = Arrays.stream(text.split(" "))
                .mapToLong(HexFormat::fromHexDigitsToLong)
                .toArray();
        return new LastServed(fields[0], fields[1], fields[2], fields[3], fields[4], fields[5], fields[6], fields[7]);
    }

    /** Whether hosts may have written without a copy that was last whole in that epoch. */
    public boolean leftOut(String server, long wholeIn) {
        return wholeIn < (mirror == Names.hash(server) ? since : epoch);
    }

    public LastServed withCounts(long ofPrimary, long ofMirror) {
        return new LastServed(firstEpoch, epoch, mirror, since, origin, count, ofPrimary, ofMirror);
    }

    public boolean declares(String server) {
        return since == 0 && mirror == Names.hash(server);
    }

    public boolean declaresEmpty() {
        return since == 0 && mirror != 0 && count != 0;
    }

    public Bytes value() {
        return Bytes.utf8(LongStream.of(firstEpoch, epoch, mirror, since, origin, count, primaryCount, mirrorCount)
                .mapToObj(HexFormat.of()::toHexDigits)
                .collect(Collectors.joining(" ")));
    }
}

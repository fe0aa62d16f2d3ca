package dev.tidepool.cell;

import dev.tidepool.topology.Names;
import dev.tidepool.wire.Bytes;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The key that a restore or a recovery leaves in each volume that it brings back. Its value is the text {@code EPOCH
 * LAST_EPOCH[+] CLUSTER:CELL[,CLUSTER:CELL...] SECONDARY PRIMARY}.
 *
 * @param epoch the volume came back in this epoch or above, and all its earlier epochs are below
 * @param lastEpoch the highest of those that was known when the primary was chosen
 * @param proven whether the servers' claims showed that no host was served in a later one. Otherwise the text has the +
 * @param origins the cells that it descends from, latest first, and one for each cluster
 * @param secondary the {@link Names#hash} of one that the operator named as having every write, or 0
 * @param primary the server that it was given to
 */
public record RestoredFrom(
        long epoch, long lastEpoch, boolean proven, List<Origin> origins, long secondary, String primary) {
    public static final Bytes KEY = Bytes.utf8("restored-from");

    /** The most that the key and its value take. */
    public static final int MAX_BYTES = 340;

    /** A server that slept through more clusters keeps its blocks as foreign. */
    private static final int MAX_ORIGINS = 4;

    private static final Pattern ORIGIN = Pattern.compile("(\\p{XDigit}{16}):(\\p{XDigit}{16})");
    private static final Pattern FORM = Pattern.compile(
            "([1-8]?\\d{1,18}) ([1-8]?\\d{1,18})(\\+?) (\\S+) (\\p{XDigit}{1,16}) (.+)", Pattern.DOTALL);

    /** The cell is 0 for a volume that only the storage servers remembered. */
    public record Origin(long cluster, long cell) {}

    public RestoredFrom {
        origins = origins.stream().limit(MAX_ORIGINS).toList();
    }

    /** Null if the key is absent, or holds something else. */
    public static @Nullable RestoredFrom parse(Bytes value) {
        Matcher form = FORM.matcher(new String(value.toArray(), StandardCharsets.UTF_8));
        if (!form.matches()) {
            return null;
        }
        List<Origin> origins = ORIGIN.matcher(form.group(4))
                .results()
                .map(ids -> new Origin(
                        HexFormat.fromHexDigitsToLong(ids.group(1)), HexFormat.fromHexDigitsToLong(ids.group(2))))
                .toList();
        return new RestoredFrom(
                Long.parseLong(form.group(1)),
                Long.parseLong(form.group(2)),
                form.group(3).isEmpty(),
                origins,
                HexFormat.fromHexDigitsToLong(form.group(5)),
                form.group(6));
    }

    /** The origins of a volume that is made from the cell {@code latest}, which had these keys. */
    public static List<Origin> originsAfter(Origin latest, Keys keys) {
        RestoredFrom earlier = parse(keys.get(KEY));
        Stream<Origin> inherited = earlier == null ? Stream.of() : earlier.origins.stream();
        return Stream.concat(Stream.of(latest), inherited.filter(origin -> origin.cluster != latest.cluster))
                .toList();
    }

    /** A barred server is chosen through its stand-in. */
    public boolean chose(String server) {
        return primary.equals(server) || primary.equals(Names.standInFor(server));
    }

    public boolean names(long cluster) {
        return origins.stream().anyMatch(origin -> origin.cluster == cluster);
    }

    /** The one that any other restore of the volume is likeliest to name too, or 0. */
    public long earliestCluster() {
        return origins.isEmpty() ? 0 : origins.get(origins.size() - 1).cluster;
    }

    /** Whether no backup or cell had the volume, so that it is whatever its primary claimed. */
    public boolean isOnlyClaimed() {
        return origins.size() == 1 && origins.get(0).cell == 0;
    }

    /** Whether it descends from a known cell of that cluster, and so is no other volume of its name there. */
    public boolean namesCellOf(long cluster) {
        return origins.stream().anyMatch(origin -> origin.cluster == cluster && origin.cell != 0);
    }

    /** Whether this is the volume that had that cell. */
    public boolean descendsFrom(long cluster, long cell) {
        return origins.stream()
                .anyMatch(origin -> origin.cluster == cluster && VolumeIdentity.isSame(origin.cell, cell));
    }

    public Bytes value() {
        HexFormat hex = HexFormat.of();
        String cells = origins.stream()
                .map(origin -> hex.toHexDigits(origin.cluster) + ":" + hex.toHexDigits(origin.cell))
                .collect(Collectors.joining(","));
        return Bytes.utf8(epoch + " " + lastEpoch + (proven ? " " : "+ ") + cells + " " + Long.toHexString(secondary)
                + " " + primary);
    }
}

package dev.tidepool.cli.command.recovery;

import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.cli.admin.Copies;
import dev.tidepool.recovery.Image;
import dev.tidepool.topology.Words;
import dev.tidepool.wire.Bytes;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What one storage server has saved of one volume, under the rule of docs/integration.md.
 *
 * @param mirror the server that it mirrors to, which an attach may have named
 * @param firstEpoch of the volume of which it has every block, or 0 if it is not whole
 */
record ServerClaim(
        String server, VolumeRecord record, @Nullable String mirror, long firstEpoch) {
    private static final Bytes FIRST_EPOCH_KEY = Bytes.utf8("first-epoch");

    /**
     * The primary that one volume's claims prove to have every acknowledged block, or why they prove none. The epoch after
     * the highest claimed one can go only to a server that such a claim names, and a server saves a record before it acts
     * on it. So if all of those have made claims, nobody acknowledged a block in a later epoch. See
     * testing/model/claims.pml.
     *
     * @param decided the last record that Tidepool is known to have granted
     */
    static Copies judge(List<ServerClaim> claims, Image image, VolumeRecord decided) {
        long highest = highestEpoch(claims);
        if (highest == 0) {
            return Copies.unknown(0, "no server claims it");
        }
        List<ServerClaim> latest = Stream.concat(claims.stream(), Stream.of(new ServerClaim("", decided, null, 0)))
                .filter(claim -> claim.record.epoch() >= highest)
                .toList();
        List<String> named = latest.stream()
                .flatMap(claim -> Stream.of(claim.record.primary(), claim.record.secondary(), claim.mirror))
                .filter(Objects::nonNull)
                .distinct()
                .toList();
        String doubt = doubt(claims, latest, named, image);
        return doubt == null
                ? new Copies(List.of(latest.get(0).record.primary()), highest, named, "")
                : Copies.unknown(highest, doubt);
    }

    static long highestEpoch(List<ServerClaim> claims) {
        return claims.stream().mapToLong(claim -> claim.record.epoch()).max().orElse(0);
    }

    private static @Nullable String doubt(
            List<ServerClaim> claims, List<ServerClaim> latest, List<String> named, Image image) {
        VolumeRecord last = latest.get(0).record;
        String said = last.primary() + " was primary in epoch " + last.epoch() + ", but ";
        for (ServerClaim other : latest) {
            if (!other.record.primary().equals(last.primary())) {
                return said + (other.server.isEmpty() ? "Tidepool" : other.server) + " has " + other.record.primary()
                        + " as primary in epoch " + other.record.epoch();
            }
        }
        List<String> silent = named.stream()
                .filter(server -> claims.stream().noneMatch(claim -> claim.server.equals(server)))
                .toList();
        if (!silent.isEmpty()) {
            return said + Words.some(silent) + " made no claim, and may know of a later epoch";
        }
        long whole = claims.stream()
                .filter(claim -> claim.server.equals(last.primary()))
                .findFirst()
                .orElseThrow()
                .firstEpoch;
        if (whole == 0) {
            return said + "its copy is not whole";
        }
        if (image.isBlank()) {
            return said + "no record is left to show that this is the name's last volume";
        }
        Bytes stored = image.keys().get(FIRST_EPOCH_KEY);
        boolean same =
                stored.isEmpty() ? whole <= image.record().epoch() : stored.equals(Bytes.utf8(Long.toString(whole)));
        return same ? null : said + "its first epoch " + whole + " may be that of another volume of this name";
    }
}

package dev.tidepool.cli.command.recovery;

import dev.tidepool.cell.LastServed;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.cli.admin.Copies;
import dev.tidepool.cli.admin.RevivedKeys;
import dev.tidepool.recovery.Image;
import dev.tidepool.supervisor.ClaimedCounts;
import dev.tidepool.topology.Names;
import dev.tidepool.topology.Words;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What one storage server has saved of one volume, under the rule of docs/integration.md.
 *
 * @param mirror the server that it mirrors to, which an attach may have named
 * @param firstEpoch of the volume of which it has every block, or 0 if it is not whole
 * @param counts only a supervisor has them, and not that of release 0.7.0
 */
record ServerClaim(
        String server,
        VolumeRecord record,
        @Nullable String mirror,
        long firstEpoch,
        @Nullable ClaimedCounts counts) {
    /** A restore or a recovery takes its epoch from the time in microseconds, and so skips more than this. */
    static final long MAX_EPOCHS_IN_AN_ERA = 1 << 16;

    /** The claims, and a record that Tidepool granted as that of a server with no name. */
    static List<ServerClaim> beside(List<ServerClaim> claims, VolumeRecord granted) {
        return Stream.concat(claims.stream(), Stream.of(new ServerClaim("", granted, null, 0, null)))
                .toList();
    }

    /**
     * The primary that one volume's claims prove to have every acknowledged block, or why they prove none. The epoch after
     * the highest claimed one can go only to a server that such a claim names, and a server saves a record before it acts
     * on it. So if all of those have made claims, nobody acknowledged a block in a later epoch. See
     * testing/model/claims.pml.
     *
     * @param decided the last record that Tidepool is known to have granted
     */
    static Copies judge(List<ServerClaim> claims, Image image, VolumeRecord decided, Predicate<String> shutOut) {
        long highest = highestEpoch(claims);
        if (highest == 0) {
            return Copies.unknown(0, "no server claims it");
        }
        List<ServerClaim> latest = latest(claims, decided);
        VolumeRecord last = latest.get(0).record;
        ServerClaim own = of(last.primary(), claims);
        String doubt = doubtOfRecord(claims, latest, shutOut);
        if (doubt == null) {
            doubt = Objects.requireNonNull(own).doubtOfCopy(last, image, decided);
        }
        if (doubt == null) {
            doubt = Objects.requireNonNull(own).doubtOfCounts(claims, image, shutOut);
        }
        return doubt == null
                ? Copies.named(last.primary(), "", highest, Objects.requireNonNull(own).firstEpoch)
                : Copies.unknown(highest, last.primary() + " was primary in epoch " + last.epoch() + ", but " + doubt);
    }

    /** The only servers to which the volume's old cell can grant a further epoch. */
    static List<String> heirs(List<ServerClaim> claims, VolumeRecord decided) {
        return namedBy(latest(claims, decided));
    }

    private static List<ServerClaim> latest(List<ServerClaim> claims, VolumeRecord decided) {
        long highest = highestEpoch(claims);
        return beside(claims, decided).stream()
                .filter(claim -> claim.record.epoch() >= highest)
                .toList();
    }

    static long highestEpoch(List<ServerClaim> claims) {
        return claims.stream().mapToLong(claim -> claim.record.epoch()).max().orElse(0);
    }

    /** The first epoch that the record's whole copies agree on, or 0. */
    static long firstEpochOf(VolumeRecord record, List<ServerClaim> claims) {
        List<Long> firsts = claims.stream()
                .filter(claim -> claim.record.equals(record) && claim.firstEpoch != 0)
                .map(ServerClaim::firstEpoch)
                .distinct()
                .toList();
        return firsts.size() == 1 ? firsts.get(0) : 0;
    }

    /** Tells of two claims that no one history can have led to, if there are any. */
    static @Nullable String clashAmong(List<ServerClaim> claims, Predicate<String> shutOut) {
        for (ServerClaim one : claims) {
            for (ServerClaim other : claims) {
                if (one.rulesOut(other, claims, shutOut) && !shutOut.test(one.server) && !shutOut.test(other.server)) {
                    return one.describe() + ", but " + other.describe();
                }
            }
        }
        return null;
    }

    /** Counts may differ, as they rise between two gatherings. */
    boolean hasStateOf(ServerClaim other) {
        return record.equals(other.record) && Objects.equals(mirror, other.mirror) && firstEpoch == other.firstEpoch;
    }

    boolean names(String other) {
        return record.hasCopyOn(other) || other.equals(mirror);
    }

    /** An epoch has one record. And a primary passes the volume only to a server that it has saved as a copy or mirror. */
    private boolean rulesOut(ServerClaim other, List<ServerClaim> claims, Predicate<String> shutOut) {
        long gap = other.record.epoch() - record.epoch();
        if (gap == 0) {
            return !record.equals(other.record);
        }
        boolean follows = firstEpoch != 0 && other.firstEpoch == firstEpoch && gap > 0 && gap < MAX_EPOCHS_IN_AN_ERA;
        List<String> heirs = namedBy(
                claims.stream().filter(claim -> claim.record.equals(record)).toList());
        return follows
                && !heirs.contains(other.record.primary())
                && heirs.stream().allMatch(heir -> !shutOut.test(heir) && staysIn(of(heir, claims)));
    }

    private boolean staysIn(@Nullable ServerClaim claim) {
        return claim != null
                && claim.record.equals(record)
                && (claim.firstEpoch != 0 || !claim.server.equals(record.primary()));
    }

    private static List<String> namedBy(List<ServerClaim> claims) {
        return claims.stream()
                .flatMap(claim -> Stream.of(claim.record.primary(), claim.record.secondary(), claim.mirror))
                .filter(Objects::nonNull)
                .distinct()
                .toList();
    }

    private String describe() {
        return (server.isEmpty() ? "Tidepool" : server) + " has " + record.primary() + " as primary in epoch "
                + record.epoch() + (record.secondary() == null ? "" : " beside " + record.secondary());
    }

    private static @Nullable ServerClaim of(String server, List<ServerClaim> claims) {
        return claims.stream()
                .filter(claim -> claim.server.equals(server))
                .findFirst()
                .orElse(null);
    }

    private static @Nullable String doubtOfRecord(
            List<ServerClaim> claims, List<ServerClaim> latest, Predicate<String> shutOut) {
        for (ServerClaim other : latest) {
            if (!other.record.primary().equals(latest.get(0).record.primary())) {
                return other.describe();
            }
        }
        List<String> named = namedBy(latest);
        List<String> silent =
                named.stream().filter(server -> of(server, claims) == null).toList();
        if (!silent.stream().allMatch(shutOut)) {
            return Words.some(silent) + " made no claim, and may know of a later epoch";
        }
        // A barred server has lost its data, so its claim proves nothing.
        List<String> barred = named.stream().filter(shutOut).toList();
        if (!barred.isEmpty()) {
            List<String> whole = claims.stream()
                    .filter(claim -> claim.firstEpoch != 0)
                    .map(ServerClaim::server)
                    .filter(server -> named.contains(server) && !barred.contains(server))
                    .distinct()
                    .toList();
            return "its claims rest on " + Words.some(barred) + ", which is barred or removed"
                    + (whole.isEmpty() ? "" : "; a complete copy is claimed by " + Words.some(whole));
        }
        return null;
    }

    private @Nullable String doubtOfCopy(VolumeRecord last, Image image, VolumeRecord decided) {
        String secondary = last.secondary();
        if (firstEpoch == 0) {
            return "its copy is not whole";
        }
        if (secondary != null && !names(secondary)) {
            return "it has saved nothing of its secondary " + secondary + ", so its disk may be old";
        }
        if (image.isBlank()) {
            return "no record is left to show that this is the name's last volume";
        }
        long stored = RevivedKeys.firstEpochIn(image.keys());
        // One epoch lies between two volumes of a name, so a copy whose epochs come within one of a record's is its
        // own.
        boolean same = stored == 0
                ? firstEpoch <= decided.epoch() + 1 && record.epoch() >= decided.epoch() - 1
                : stored == firstEpoch;
        return same ? null : "its first epoch " + firstEpoch + " may be that of another volume of this name";
    }

    /** A copy tells its count only once that is synced, so nobody has heard more than a true disk holds. */
    private @Nullable String doubtOfCounts(List<ServerClaim> claims, Image image, Predicate<String> shutOut) {
        if (counts == null) {
            return null;
        }
        String witness = isBehind(LastServed.parse(image.keys().get(LastServed.KEY)))
                ? "the key last-served"
                : claims.stream()
                        .filter(other -> !shutOut.test(other.server) && isBehind(other.counts))
                        .map(ServerClaim::server)
                        .findFirst()
                        .orElse(null);
        return witness == null
                ? null
                : witness + " has counted writes that its disk lacks, so that may be an old image."
                        + " Gather the claims again. If this stays, name another complete copy in a plan";
    }

    private boolean isBehind(@Nullable LastServed key) {
        if (key == null) {
            return false;
        }
        boolean mirrored = key.mirror() == Names.hash(server);
        // It cannot have become the primary again without saving an epoch as late as the key's.
        boolean led = record.primary().equals(server) || record.epoch() < key.epoch();
        return holdsLessThan(mirrored ? key.mirrorCount() : led ? key.primaryCount() : 0, key.epoch());
    }

    private boolean isBehind(@Nullable ClaimedCounts others) {
        return counts != null
                && others != null
                && others.peer().equals(server)
                && others.wereSavedBefore(counts)
                && holdsLessThan(others.heard(), others.epoch());
    }

    /** A copy that has left the epoch may have been made anew since, with no counts. */
    private boolean holdsLessThan(long told, long epoch) {
        return counts != null
                && Math.max(record.epoch(), counts.epoch()) <= epoch
                && told > (counts.epoch() == epoch ? counts.own() : 0);
    }
}

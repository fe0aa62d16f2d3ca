package dev.tidepool.cli.command.recovery;

import dev.tidepool.cell.CatalogEntry;
import dev.tidepool.cell.RestoredFrom;
import dev.tidepool.cell.VolumeIdentity;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.cli.admin.Copies;
import dev.tidepool.cli.admin.NameUse;
import dev.tidepool.cli.admin.RevivedKeys;
import dev.tidepool.cli.command.recovery.Trace.Source;
import dev.tidepool.cli.command.recovery.Verdict.Kind;
import dev.tidepool.recovery.Image;
import dev.tidepool.topology.Names;
import dev.tidepool.topology.Words;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Gives a name its one verdict, from all that is known of it. It asks and changes nothing. See journal/one-verdict.md. */
record Judge(Word word, Cluster cluster) {
    static final String FORGOTTEN = ". Follow \"The cluster has forgotten decisions\" in docs/disasters.md";
    private static final String UNDO = ". Follow \"Undo a wrong choice\" in docs/disasters.md";
    private static final String TWO_CHOICES = ". That may be from an earlier choice, which you have undone."
            + " Delete nothing before you have read \"Two choices disagree\" in docs/disasters.md";

    /**
     * What the servers and the operator say.
     *
     * @param silent the servers that may hold more than the claims show
     */
    record Word(
            @Nullable ClaimFiles claims,
            List<String> silent,
            @Nullable Plan plan,
            boolean trustsRecords) {}

    /**
     * The cluster that the volumes come back in.
     *
     * @param firstEra an epoch below this may also have been granted by an earlier cluster
     * @param shutOut whether a server is barred or removed, once the backup's bars are applied
     * @param inRebuiltShard whether the catalog may have forgotten volumes of a name
     * @param removedNodes they may still run beyond a cut, with the cells that count as lost
     */
    record Cluster(
            long id,
            long firstEra,
            Predicate<String> shutOut,
            Predicate<String> inRebuiltShard,
            List<String> removedNodes) {}

    Verdict verdict(Trace trace, NameUse use) {
        List<ServerClaim> claims = word.claims == null ? List.of() : word.claims.match(trace.name());
        Verdict ifFree = ifFree(trace, claims);
        Image living = use.living();
        CatalogEntry entry = use.entry();
        if (living != null) {
            return beside(living, entry, trace, claims, ifFree);
        }
        if (entry == null) {
            return ifFree.as(Kind.OPEN, "its name may be in use, but could not be read");
        }
        boolean deleted = entry.location() == null
                && entry.epoch() >= Math.max(1, ifFree.copies().lastEpoch())
                && trace.cluster() == cluster.id
                && !(entry.isFolded() && cluster.inRebuiltShard.test(trace.name()));
        return deleted && trace.source() == Source.UNLISTED && ifFree.kind() == Kind.OPEN
                ? ifFree.as(Kind.DELETED, "the catalog has its deletion")
                : ifFree;
    }

    private Verdict ifFree(Trace trace, List<ServerClaim> claims) {
        List<ServerClaim> all = ServerClaim.beside(claims, trace.decided());
        VolumeRecord last = newest(all);
        Copies row = word.plan == null ? null : word.plan.match(trace.name());
        long lastEpoch =
                Math.max(Math.max(last.epoch(), trace.image().record().epoch()), row == null ? 0 : row.lastEpoch());
        var open = new Verdict(
                Kind.OPEN, last, new Copies(List.of(), lastEpoch, ServerClaim.firstEpochOf(last, claims), ""), "");
        if (trace.source() == Source.DELETION_DECIDED) {
            return open.as(Kind.DELETED, "its cell had decided its deletion");
        }
        if (word.plan != null && row == null) {
            return trace.isLost() ? open : open.as(Kind.LEFT_OUT, "");
        }
        String clash = ServerClaim.clashAmong(all, cluster.shutOut);
        if (clash != null) {
            return open.as(Kind.CONFLICT, clash);
        }
        Copies chosen =
                row != null ? planned(trace, row, last) : word.claims != null ? claimed(trace, claims) : trusted(trace);
        String doubt = row != null ? "" : doubtOfExistence(trace);
        if (!chosen.areKnown()) {
            return open.as(
                    Kind.OPEN, doubt + (doubt.isEmpty() || chosen.doubt().isEmpty() ? "" : "; ") + chosen.doubt());
        }
        if (!doubt.isEmpty()) {
            return open.as(Kind.OPEN, doubt + ". To bring it back, name " + chosen.primary() + " in a plan");
        }
        return new Verdict(
                word.claims != null ? Kind.PROVEN : Kind.OPERATORS_WORD,
                last,
                new Copies(chosen.servers(), lastEpoch, chosen.firstEpoch(), ""),
                "");
    }

    /** Claims and records tell who held a volume, and not that it was never deleted. */
    private static String doubtOfExistence(Trace trace) {
        return switch (trace.source()) {
            case DELETION_VOTED -> "it was being deleted, which may have been confirmed";
            case UNLISTED ->
                trace.image().isBlank()
                        ? "only a plan can bring it back, and without its keys"
                        : "the backup has it and the catalog does not, so it was forgotten or deleted";
            default -> "";
        };
    }

    private Copies planned(Trace trace, Copies row, VolumeRecord last) {
        if (row.areKnown() && row.servers().stream().allMatch(cluster.shutOut)) {
            return row.doubted(shutOutPrimary(row.primary(), "another copy"));
        }
        // The plan's first epoch is that of the newest claims, which may be of a later volume than the one that is
        // named.
        boolean keepsOwn = RevivedKeys.firstEpochIn(trace.image().keys()) > 0
                && !Objects.requireNonNull(word.plan).namesALastCopy(trace.name());
        boolean outdated = row.lastEpoch() != 0
                && row.lastEpoch() < last.epoch()
                && !row.servers().stream().allMatch(last::hasCopyOn);
        return outdated
                ? row.doubted("the plan's last_epoch is behind epoch " + last.epoch() + ", whose primary was "
                        + last.primary() + ". Write a new plan, or correct that column")
                : keepsOwn ? new Copies(row.servers(), row.lastEpoch(), 0, row.doubt()) : row;
    }

    private Copies claimed(Trace trace, List<ServerClaim> claims) {
        Copies proven = ServerClaim.judge(claims, trace.image(), trace.decided(), cluster.shutOut);
        List<String> exposed = proven.areKnown() ? exposedToOldCell(trace, claims) : List.of();
        if (!exposed.isEmpty()) {
            return proven.doubted(
                    "the claims name " + proven.primary() + ", but removed nodes that still run could grant"
                            + " a promote to " + Words.some(exposed) + ", whose claims do not ignore them all."
                            + " Gather those again once the servers know of the removal");
        }
        boolean mayBeReused = !trace.isLost() || cluster.inRebuiltShard.test(trace.name());
        return proven.areKnown() && mayBeReused && !word.silent.isEmpty()
                ? proven.doubted("the claims name " + proven.primary() + ", but a later volume of this name may be on "
                        + Words.some(word.silent) + ", whose claims are missing or have no closing row."
                        + " Gather them, or give --gone for each server that is lost")
                : proven;
    }

    /** Silence does not prove that the old cell has stopped. It can do no harm once none of its heirs hears it. */
    private List<String> exposedToOldCell(Trace trace, List<ServerClaim> claims) {
        // A free name is no proof either: a forced deletion erases nothing on removed nodes.
        boolean mayRunOn = trace.isLost() || trace.cluster() == cluster.id;
        ClaimFiles files = Objects.requireNonNull(word.claims);
        return ServerClaim.heirs(claims, trace.decided()).stream()
                .filter(server -> mayRunOn && !files.ignoresAll(server, cluster.removedNodes))
                .toList();
    }

    private Copies trusted(Trace trace) {
        VolumeRecord decided = trace.decided();
        String voted = trace.image().record().primary();
        String other = decided.secondary();
        if (trace.image().isBlank()) {
            return Copies.unknown(0, "no record is left");
        }
        if (!voted.equals(decided.primary())) {
            // Whichever of the two lost was dropped, and only the dead members knew which.
            return Copies.unknown(
                    0,
                    decided.primary() + " was primary, and a takeover by " + voted
                            + " is only a vote that may have lost, so ask both copies");
        }
        if (!word.trustsRecords) {
            return Copies.unknown(0, "");
        }
        return cluster.shutOut.test(voted) && other != null && !cluster.shutOut.test(other)
                ? Copies.unknown(0, shutOutPrimary(voted, other))
                : Copies.named(voted, "", 0, 0);
    }

    /** Only the operator knows if another copy has every write. A stand-in gives the volume to an empty server at `unbar`. */
    private static String shutOutPrimary(String primary, String other) {
        return "its primary " + primary + " is barred or removed. With --copies, name " + other
                + " if that has every write, or else " + Names.standInFor(primary);
    }

    /** The name is in use, so nothing is made. What is left to say is whether its volume is the one that was wanted. */
    private Verdict beside(
            Image living, @Nullable CatalogEntry entry, Trace trace, List<ServerClaim> claims, Verdict ifFree) {
        Image saved = trace.image();
        long epoch = living.record().epoch();
        long lastEpoch = ifFree.copies().lastEpoch();
        RestoredFrom mark = RestoredFrom.parse(living.keys().get(RestoredFrom.KEY));
        boolean marked = mark != null && mark.names(trace.cluster());
        // Claims that were gathered late also name the volumes that this cluster has made.
        boolean home = trace.cluster() == cluster.id || (saved.isBlank() && lastEpoch >= cluster.firstEra);
        if (!home && !marked) {
            return unmarked(living, saved, ifFree);
        }
        if (epoch < lastEpoch) {
            return ifFree.as(
                    Kind.CONFLICT,
                    "its cell answers, but below an epoch that the backup, a claim or the plan shows" + FORGOTTEN);
        }
        List<ServerClaim> all = ServerClaim.beside(claims, trace.decided());
        // Whoever chose at a revival has settled any clash before it.
        List<ServerClaim> since = all.stream()
                .filter(claim -> mark == null || claim.record().epoch() >= mark.epoch())
                .toList();
        String clash = ServerClaim.clashAmong(ServerClaim.beside(since, living.record()), cluster.shutOut);
        if (clash != null) {
            return ifFree.as(Kind.CONFLICT, clash + FORGOTTEN);
        }
        VolumeRecord overlooked = mark == null || word.plan != null ? null : overlookedBy(mark, all);
        Copies row = word.plan == null ? null : word.plan.match(living.name());
        // With no backup, the living cell stands in for one, and its epoch does not date the plan.
        boolean overruled = mark != null
                && row != null
                && isOverruled(mark, living, row, saved.equals(living) ? row.lastEpoch() : lastEpoch);
        if (mark != null && (overlooked != null || overruled)) {
            return ifFree.as(
                    Kind.CONFLICT,
                    "it came back on " + mark.primary() + ", but "
                            + (overlooked == null
                                    ? "the plan names "
                                            + Objects.requireNonNull(row).primary()
                                    : overlooked.primary() + " was primary without it in epoch " + overlooked.epoch())
                            + (overlooked != null && mayFollowRevival(overlooked, claims) ? TWO_CHOICES : UNDO));
        }
        boolean fullCopy = mark == null && RevivedKeys.areFullCopyOf(saved.keys(), living.keys());
        boolean forgotten = mark == null && mayBeForgotten(trace);
        if ((forgotten && claims.stream().anyMatch(claim -> isOfAnother(claim, living)))
                || ((forgotten || fullCopy) && wentToAnother(living, ifFree))) {
            return notShownToBeBack(living, ifFree);
        }
        if (saved.isBlank()
                || fullCopy
                || (home && VolumeIdentity.isSame(living.cell(), saved.cell()))
                || (mark != null && mark.descendsFrom(trace.cluster(), saved.cell()))) {
            return ifFree.as(Kind.ALREADY_BACK, "");
        }
        boolean later = (mark != null
                        && mark.namesCellOf(trace.cluster())
                        && mark.lastEpoch() > saved.record().epoch())
                || (home && entry != null && followsDeletionOf(saved, entry));
        return later
                ? ifFree.as(Kind.SUPERSEDED, "it was deleted, and its name is in use again")
                : unmarked(living, saved, ifFree);
    }

    /** Otherwise the catalog would have refused the name until its volume was deleted. */
    private boolean mayBeForgotten(Trace trace) {
        return trace.cluster() != cluster.id || cluster.inRebuiltShard.test(trace.name());
    }

    /** Whether the plan or the claims choose another primary, from an era before the living volume's. */
    private boolean wentToAnother(Image living, Verdict ifFree) {
        Copies chosen =
                word.plan != null ? word.plan.match(living.name()) : word.claims != null ? ifFree.copies() : null;
        return chosen != null
                && chosen.areKnown()
                && !chosen.primary().equals(living.record().primary())
                && living.record().epoch() - chosen.lastEpoch() >= ServerClaim.MAX_EPOCHS_IN_AN_ERA;
    }

    /** A whole copy from an earlier era, of a volume that began at another time. */
    private boolean isOfAnother(ServerClaim claim, Image living) {
        return claim.firstEpoch() != 0
                && claim.firstEpoch() != RevivedKeys.firstEpochIn(living.keys())
                && living.record().epoch() - claim.record().epoch() >= ServerClaim.MAX_EPOCHS_IN_AN_ERA
                && !cluster.shutOut.test(claim.server());
    }

    /** A name that a rebuilt shard forgot is used again in a new era, though nobody deleted its volume. */
    private boolean followsDeletionOf(Image saved, CatalogEntry entry) {
        return entry.succeeds(saved.cell(), saved.record())
                && (!cluster.inRebuiltShard.test(saved.name())
                        || entry.epoch() - saved.record().epoch() < ServerClaim.MAX_EPOCHS_IN_AN_ERA);
    }

    /** A record from before the revival, no older than any that was known then, which leaves the chosen copy out. */
    private @Nullable VolumeRecord overlookedBy(RestoredFrom mark, List<ServerClaim> all) {
        List<ServerClaim> earlier = all.stream()
                .filter(claim -> claim.record().epoch() < mark.epoch() && !cluster.shutOut.test(claim.server()))
                .toList();
        long highest = ServerClaim.highestEpoch(earlier);
        boolean named =
                earlier.stream().anyMatch(claim -> claim.record().epoch() == highest && claim.names(mark.primary()));
        return highest == 0 || highest < mark.lastEpoch() || named || Names.isStandIn(mark.primary())
                ? null
                : newest(earlier);
    }

    /**
     * Then the record rests on a choice too. A wrong one that was undone leaves the same claims as a right one whose
     * cell was lost, so only the operator can tell which holds. See journal/bugs/undone-choice-is-called-wrong.md.
     */
    private static boolean mayFollowRevival(VolumeRecord record, List<ServerClaim> claims) {
        return record.epoch() - ServerClaim.firstEpochOf(record, claims) >= ServerClaim.MAX_EPOCHS_IN_AN_ERA;
    }

    /** An operator who corrects a row and runs the plan again must not be told that all is done. */
    private static boolean isOverruled(RestoredFrom mark, Image living, Copies row, long lastEpoch) {
        return row.areKnown()
                && !row.servers().contains(mark.primary())
                && !row.servers().contains(living.record().primary())
                && lastEpoch < mark.epoch();
    }

    private Verdict unmarked(Image living, Image saved, Verdict ifFree) {
        long epoch = living.record().epoch();
        if (epoch < cluster.firstEra
                || epoch <= saved.record().epoch()
                || epoch < ifFree.copies().lastEpoch()) {
            return ifFree.as(
                    Kind.CONFLICT,
                    "another volume of this name may use its epochs again. If that was created ahead of the restore,"
                            + " delete it, and run this again");
        }
        if (ifFree.kind() == Kind.LEFT_OUT) {
            return ifFree;
        }
        return RevivedKeys.areFullCopyOf(saved.keys(), living.keys()) && !wentToAnother(living, ifFree)
                ? ifFree.as(Kind.ALREADY_BACK, "")
                : notShownToBeBack(living, ifFree);
    }

    private static Verdict notShownToBeBack(Image living, Verdict ifFree) {
        return ifFree.as(
                Kind.CONFLICT,
                "a volume of this name is on " + living.record().primary() + ", and nothing shows that it is"
                        + " this one. Follow \"A name is in use\" in docs/disasters.md");
    }

    private static VolumeRecord newest(List<ServerClaim> claims) {
        return claims.stream()
                .map(ServerClaim::record)
                .max(Comparator.comparingLong(VolumeRecord::epoch))
                .orElseThrow();
    }
}

package dev.tidepool.cli.command.recovery;

import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.cli.admin.BackupFile;
import dev.tidepool.cli.admin.Copies;
import dev.tidepool.cli.admin.NewEra;
import dev.tidepool.cli.admin.Operator;
import dev.tidepool.cli.admin.Reviver;
import dev.tidepool.cli.console.CommandFailure;
import dev.tidepool.cli.console.Exit;
import dev.tidepool.csv.BadInputException;
import dev.tidepool.recovery.Image;
import dev.tidepool.topology.Words;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The servers' or the operator's word on who holds the volumes that come back. Without it, a command only looks. */
final class CopiesOptions {
    static final String HELP =
            "The last known record may name a copy that was dropped since, and lacks writes. So nothing changes until the storage servers' own records (--claims) or your word (--copies, --trust-records) tell who holds each volume. Volumes come back in a far higher epoch: the time in microseconds, as most nodes have it.";

    @Option(
            names = "--claims",
            paramLabel = "FILE|FOLDER",
            description = "Bring back the volumes whose primaries the storage servers' saved records prove. CSV files: "
                    + ClaimFiles.HEADER + ". Gather them after the old cells have stopped answering. May be repeated.")
    private List<Path> claimSources = new ArrayList<>();

    @Option(
            names = "--gone",
            paramLabel = "SERVER",
            description =
                    "With --claims: give your word that this silent server is lost, or holds no later volume of a name that comes back. May be repeated.")
    private List<String> gone = new ArrayList<>();

    @Option(
            names = "--plan",
            paramLabel = "FILE",
            description =
                    "Only write a CSV file for --copies, which must not exist. Each primary is left for you to fill in, unless --claims prove it.")
    private @Nullable Path plan;

    @Option(
            names = "--copies",
            paramLabel = "FILE",
            description =
                    "Bring back only these, with these copies. A CSV file: volume,primary,secondary, and last_epoch if known. A row that matches no volume is refused.")
    private @Nullable Path file;

    @Option(
            names = "--trust-records",
            description = "Make each last known primary the only copy. Only if none has been deposed since.")
    private boolean trust;

    @Option(
            names = {"--trust-node-clocks", "--ignore-backup-date"},
            description =
                    "Go on though this machine's clock or the backup's date is ahead of the nodes' clocks. Check those first: if they are slow, epochs can be given out twice.")
    private boolean trustClocks;

    private @Nullable Plan listed;
    private @Nullable ClaimFiles claims;
    private List<String> silent = List.of();
    private Predicate<String> mayBeReused = name -> true;

    /** Takes the rows of a plan. */
    interface Rows {
        void add(Image image, VolumeRecord decided, String note);
    }

    boolean areGiven() {
        return plan != null || file != null || trust || !claimSources.isEmpty();
    }

    /** Checks the options, and says whether they tell the command to act. */
    boolean decide() {
        if (Stream.of(plan != null || !claimSources.isEmpty(), file != null, trust)
                        .filter(given -> given)
                        .count()
                > 1) {
            throw new BadInputException(
                    "give only one of --claims, --copies and --trust-records; --plan goes alone or with --claims");
        }
        if (!gone.isEmpty() && claimSources.isEmpty()) {
            throw new BadInputException("--gone goes only with --claims");
        }
        if (plan != null && Files.exists(plan)) {
            // Its primaries may have been corrected by hand, and a wrong one loses writes. Or it is the backup itself.
            throw new BadInputException(
                    plan + " exists, and a plan never replaces a file; give it with --copies, or name another");
        }
        listed = file == null ? null : new Plan(file);
        claims = claimSources.isEmpty() ? null : new ClaimFiles(claimSources);
        return areGiven() && plan == null;
    }

    boolean hasClaims() {
        return claims != null;
    }

    /**
     * Any server may hold a later volume of a name, so claims settle nothing while one is silent.
     *
     * @param mayBeReused false for a name that is known to have had no later volume
     */
    void findSilentServers(Operator operator, BackupFile.@Nullable Heading backup, Predicate<String> mayBeReused) {
        if (claims == null) {
            return;
        }
        if (!operator.fetchFreshRoster()) {
            throw new CommandFailure(
                    Exit.NOT_APPLIED, "too many nodes are silent to know all the storage servers; nothing was changed");
        }
        Set<String> known =
                new HashSet<>(backup == null ? Set.of() : backup.servers().keySet());
        ClaimFiles files = claims;
        this.mayBeReused = mayBeReused;
        silent = operator.fromRoster(roster -> {
            roster.forEachServer((name, site) -> known.add(name));
            Set<String> unheard = files.silent(known);
            gone.forEach(unheard::remove);
            unheard.removeIf(roster::removed);
            return List.copyOf(unheard);
        });
    }

    List<String> silentServers() {
        return silent;
    }

    /** Null if the plan leaves the volume out. {@code decided} differs from the image's record if that is only a vote. */
    @Nullable
    Copies of(Image image, VolumeRecord decided) {
        return listed != null ? listed.match(image.name()) : unplanned(image, decided);
    }

    private Copies unplanned(Image image, VolumeRecord decided) {
        if (claims != null) {
            Copies claimed = ServerClaim.judge(claims.match(image.name()), image, decided);
            return claimed.areKnown() && !silent.isEmpty() && mayBeReused.test(image.name())
                    ? Copies.unknown(
                            claimed.lastEpoch(),
                            "a later volume of this name may be on " + Words.some(silent)
                                    + ", whose claims are missing or have no closing row."
                                    + " Gather them, or give --gone for each server that is lost")
                    : claimed;
        }
        if (image.isBlank()) {
            return Copies.unknown(0, "no record is left");
        }
        return trust ? Copies.named(image.record().primary(), "", 0) : Copies.unknown(0, "");
    }

    /** A claim's volume may be unknown to the backup, and its name must not get the claimed epochs again either. */
    Reviver.Needs needs() {
        return new Reviver.Needs(claims == null ? 0 : claims.highestEpoch());
    }

    String describeStrayClaims(String where) {
        List<String> strays = claims == null ? List.of() : claims.unmatched();
        return strays.isEmpty() ? "" : "claimed, but not found in " + where + ": " + Words.some(strays) + "\n";
    }

    /** The volume exists, so its rows are no mistake. Returns the highest epoch in them, or 0. */
    long excuse(String volume) {
        Copies planned = listed == null ? null : listed.match(volume);
        if (planned != null) {
            return planned.lastEpoch();
        }
        return claims == null ? 0 : ServerClaim.highestEpoch(claims.match(volume));
    }

    /** Refuses a plan with a row that neither {@link #of} nor {@link #excuse} was asked about. */
    void requireAllRowsIn(String where) {
        if (listed != null) {
            listed.requireAllMatched(where);
        }
    }

    /** The nodes' clocks may be slow together, as when they share a time server, so every other clock is a witness. */
    NewEra.Past past(BackupFile.@Nullable Heading backup) {
        if (trustClocks) {
            return NewEra.Past.UNKNOWN;
        }

        return backup != null && backup.begun().isAfter(Instant.now())
                ? new NewEra.Past(backup.begun(), "the backup was made at")
                : NewEra.Past.byThisMachine();
    }

    void writePlan(Consumer<Rows> source) {
        if (plan != null) {
            Plan.write(
                    plan,
                    rows -> source.accept((image, decided, note) -> rows.add(image, unplanned(image, decided), note)));
        }
    }

    static String describe(Reviver.Tally tally, String verb) {
        var text = new StringBuilder(tally.revived() + " volumes " + verb + ", in epoch " + tally.epoch()
                + " or above; " + tally.existed() + " exist and were left alone\n");
        tally.problems().forEach((name, problem) -> text.append("not " + verb + ": " + name + ": " + problem + "\n"));
        tally.notes().forEach(note -> text.append(note + "\n"));
        return text.toString();
    }
}

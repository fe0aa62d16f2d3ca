package dev.tidepool.cli.command.recovery;

import dev.tidepool.cli.admin.BackupFile;
import dev.tidepool.cli.admin.NewEra;
import dev.tidepool.cli.admin.Operator;
import dev.tidepool.cli.admin.Rescue;
import dev.tidepool.cli.admin.Reviver;
import dev.tidepool.cli.console.CommandFailure;
import dev.tidepool.cli.console.Exit;
import dev.tidepool.csv.BadInputException;
import dev.tidepool.roster.RosterView;
import dev.tidepool.roster.ShutOuts;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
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
            description =
                    "Make each last known primary the only copy. Only if none has been deposed since, or has lost its disk.")
    private boolean trust;

    @Option(
            names = {"--trust-node-clocks", "--ignore-backup-date"},
            description =
                    "Go on though this machine's clock or the backup's date is ahead of the nodes' clocks. Check those first: if they are slow, epochs can be given out twice.")
    private boolean trustClocks;

    private @Nullable Plan listed;
    private @Nullable ClaimFiles claims;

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

    /** For a look at a backup that asks no node. */
    Judge judgeAlone() {
        return new Judge(
                new Judge.Word(null, List.of(), null, false),
                new Judge.Cluster(0, 0, any -> false, any -> true, List.of()));
    }

    /** See {@link ShutOuts#missedBy} for the flag. */
    Judge judge(Operator operator, long clusterId, BackupFile.Heading backup, boolean rosterMayBeOlder) {
        if (areGiven() && !operator.fetchFreshRoster()) {
            throw new CommandFailure(
                    Exit.NOT_APPLIED,
                    "too many nodes are silent to know all the storage servers, and which are barred; nothing was changed");
        }
        Set<String> shutOut = operator.fromRoster(roster -> backup.shutOuts()
                .serversShutOutOf(
                        roster, backup.servers().keySet(), backup.clusterId() == clusterId, rosterMayBeOlder));
        return new Judge(
                new Judge.Word(claims, claims == null ? List.of() : silent(operator, backup, claims), listed, trust),
                new Judge.Cluster(
                        clusterId,
                        NewEra.earliest(operator, backup.begun()),
                        shutOut::contains,
                        Rescue.namesInRebuiltShards(operator),
                        operator.fromRoster(RosterView::removedNodes)));
    }

    private List<String> silent(Operator operator, BackupFile.Heading backup, ClaimFiles files) {
        Set<String> known = new HashSet<>(backup.servers().keySet());
        return operator.fromRoster(roster -> {
            roster.forEachServer((name, site) -> known.add(name));
            Set<String> unheard = files.silent(known);
            gone.forEach(unheard::remove);
            unheard.removeIf(roster::removed);
            return List.copyOf(unheard);
        });
    }

    /** A claim's volume may be unknown to the backup, and its name must not get the claimed epochs again either. */
    Reviver.Needs needs() {
        return new Reviver.Needs(claims == null ? 0 : claims.highestEpoch());
    }

    /**
     * Call it once every name in {@code where} has been judged. Gives the names that only the claims or the plan have, and
     * refuses a plan with any other row left.
     */
    List<String> namesNotIn(String where) {
        if (listed == null) {
            return claims == null ? List.of() : claims.unmatched();
        }
        List<String> unlisted = listed.unlisted();
        unlisted.forEach(listed::match);
        listed.requireAllMatched(where);
        return unlisted;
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

    /** Runs the source, and writes its rows if a plan was asked for. */
    void writePlan(Consumer<Plan.Rows> source) {
        if (plan == null) {
            source.accept(Plan.Rows.NONE);
        } else {
            Plan.write(plan, source);
        }
    }
}

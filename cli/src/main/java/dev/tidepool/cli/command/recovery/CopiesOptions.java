package dev.tidepool.cli.command.recovery;

import dev.tidepool.cli.admin.BackupFile;
import dev.tidepool.cli.admin.NewEra;
import dev.tidepool.cli.admin.Reviver;
import dev.tidepool.csv.BadInputException;
import dev.tidepool.recovery.Image;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The operator's word on who holds the volumes that come back. Without it, a command only looks. */
final class CopiesOptions {
    static final String HELP =
            "The last known record may name a copy that was dropped since, and lacks writes. So nothing changes until you say who holds each volume, with --copies or --trust-records. Volumes come back in a far higher epoch: the time in microseconds, as most nodes have it.";

    @Option(
            names = "--plan",
            paramLabel = "FILE",
            description =
                    "Write the last known records as CSV, to be checked against the storage servers. The file must not exist.")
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

    /** Checks the options, and says whether they tell the command to act. */
    boolean decide() {
        if (Stream.of(plan != null, file != null, trust).filter(given -> given).count() > 1) {
            throw new BadInputException("give only one of --plan, --copies and --trust-records");
        }
        if (plan != null && Files.exists(plan)) {
            // Its primaries may have been corrected by hand, and a wrong one loses writes. Or it is the backup itself.
            throw new BadInputException(
                    plan + " exists, and a plan never replaces a file; give it with --copies, or name another");
        }
        listed = file == null ? null : new Plan(file);
        return trust || listed != null;
    }

    /** Null if the volume is to be left alone. */
    Reviver.@Nullable Copies of(Image image) {
        if (listed == null) {
            return image.isBlank() ? null : new Reviver.Copies(image.record().primary(), null, 0, true);
        }
        return listed.match(image.name());
    }

    /** The volume exists, so its row in the plan is no mistake. */
    void excuse(String volume) {
        if (listed != null) {
            listed.match(volume);
        }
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
        Instant now = Instant.now();
        return backup != null && backup.begun().isAfter(now)
                ? new NewEra.Past(backup.begun(), "the backup was made at")
                : new NewEra.Past(now, "this machine's clock says");
    }

    void writePlan(Consumer<BiConsumer<Image, String>> imagesAndNotes) {
        if (plan != null) {
            Plan.write(plan, imagesAndNotes);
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

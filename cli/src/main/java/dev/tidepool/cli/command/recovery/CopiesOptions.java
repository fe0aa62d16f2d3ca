package dev.tidepool.cli.command.recovery;

import dev.tidepool.cli.admin.BackupFile;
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
                    "Bring back only these, with these copies. A CSV file: volume,primary,secondary. A row that matches no volume is refused.")
    private @Nullable Path file;

    @Option(
            names = "--trust-records",
            description = "Make each last known primary the only copy. Only if none has been deposed since.")
    private boolean trust;

    @Option(
            names = "--ignore-backup-date",
            description =
                    "Use a backup that is dated in the future. Check the nodes' clocks first: if they are slow, epochs can be given out twice.")
    private boolean ignoreDate;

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
            return image.isBlank() ? null : new Reviver.Copies(image.record().primary(), null);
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

    /** A time that the nodes' clocks must have passed. */
    Instant past(BackupFile.@Nullable Heading backup) {
        return backup == null || ignoreDate ? Instant.EPOCH : backup.begun();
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

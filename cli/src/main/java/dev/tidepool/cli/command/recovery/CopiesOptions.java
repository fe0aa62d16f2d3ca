package dev.tidepool.cli.command.recovery;

import dev.tidepool.cli.admin.Reviver;
import dev.tidepool.csv.BadInputException;
import dev.tidepool.csv.CsvOutput;
import dev.tidepool.csv.Volumes;
import dev.tidepool.recovery.Image;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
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
            description = "Bring back only these, with these copies. A CSV file: volume,primary,secondary.")
    private @Nullable Path file;

    @Option(
            names = "--trust-records",
            description = "Make each last known primary the only copy. Only if none has been deposed since.")
    private boolean trust;

    private @Nullable Volumes listed;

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
        listed = file == null ? null : Volumes.read(file);
        return trust || listed != null;
    }

    /** Null if the volume is to be left alone. */
    Reviver.@Nullable Copies of(Image image) {
        if (listed == null) {
            return image.isBlank() ? null : new Reviver.Copies(image.record().primary(), null);
        }
        int row = listed.indexOf(image.name());
        if (row == Volumes.NONE) {
            return null;
        }
        return new Reviver.Copies(listed.primary(row), listed.secondary(row).isEmpty() ? null : listed.secondary(row));
    }

    /** The secondary's column is left empty, as only a copy that is known to be level may be named in it. */
    void writePlan(Consumer<Consumer<Image>> images) {
        if (plan != null) {
            try (var out =
                    new CsvOutput(plan, List.of("volume", "primary", "secondary", "last_epoch", "last_secondary"))) {
                images.accept(image -> out.write(
                        image.name(),
                        image.record().primary(),
                        "",
                        image.record().epoch(),
                        Objects.requireNonNullElse(image.record().secondary(), "")));
            }
        }
    }

    static String describe(Reviver.Tally tally, String verb) {
        var text = new StringBuilder(tally.revived() + " volumes " + verb + ", in epoch " + tally.epoch()
                + " or above; " + tally.existed() + " exist and were left alone\n");
        tally.problems().forEach((name, problem) -> text.append("not " + verb + ": " + name + ": " + problem + "\n"));
        return text.toString();
    }
}

package dev.tidepool.cli.command.recovery;

import dev.tidepool.cell.GuardedKeys;
import dev.tidepool.cell.LastServed;
import dev.tidepool.cli.admin.BackupFile;
import dev.tidepool.csv.BadInputException;
import dev.tidepool.recovery.Image;
import dev.tidepool.wire.Bytes;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The operator's word on the hosts that a backup names. One that has lost a volume since would get its blocks again. */
final class HostsOption {
    private static final int LISTED = 20;

    enum Choice {
        KEEP,
        DROP
    }

    @Option(
            names = "--hosts",
            paramLabel = "keep|drop",
            description =
                    "Whether supervised volumes come back with the backup's keys writers and readers, or with no host. It is needed if the backup names any.")
    private @Nullable Choice choice;

    void requireFor(BackupFile backup) {
        if (choice != null) {
            return;
        }
        var lines = new ArrayList<String>();
        var count = new AtomicLong();
        backup.forEach(image -> {
            List<Bytes> keys = keysOf(image);
            if (!keys.isEmpty() && count.incrementAndGet() <= LISTED) {
                lines.add(image.name() + ": "
                        + keys.stream()
                                .map(key -> text(key) + " " + text(image.keys().get(key)))
                                .collect(Collectors.joining("; ")));
            }
        });
        if (!lines.isEmpty()) {
            throw new BadInputException("nothing was changed. The backup lets hosts at the blocks of " + count
                    + " of its volumes, and some may have lost that right since. Give --hosts keep, or --hosts drop and name them again. Among those:\n"
                    + String.join("\n", lines));
        }
    }

    Image applyTo(Image image) {
        if (choice != Choice.DROP) {
            return image;
        }
        var removals = new TreeMap<Bytes, Bytes>();
        keysOf(image).forEach(key -> removals.put(key, Bytes.EMPTY));
        return image.withKeys(image.keys().with(removals));
    }

    /** Those that name hosts, if a supervisor has made the volume or could. */
    private static List<Bytes> keysOf(Image image) {
        boolean supervised = !image.keys().get(LastServed.KEY).isEmpty()
                || !image.keys().get(GuardedKeys.SIZE).isEmpty();
        return Stream.of(GuardedKeys.WRITERS, GuardedKeys.READERS)
                .filter(key -> supervised && !image.keys().get(key).isEmpty())
                .toList();
    }

    private static String text(Bytes value) {
        return new String(value.toArray(), StandardCharsets.UTF_8).replaceAll("\\p{Cc}", "?");
    }
}

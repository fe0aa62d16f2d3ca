package dev.tidepool.cli.command.volume;

import dev.tidepool.cell.Keys;
import dev.tidepool.cli.admin.BulkCreation;
import dev.tidepool.cli.admin.Operator;
import dev.tidepool.cli.admin.VolumeMaker;
import dev.tidepool.cli.command.ClusterCommand;
import dev.tidepool.cli.console.BadInput;
import dev.tidepool.cli.console.Console;
import dev.tidepool.cli.console.Exit;
import dev.tidepool.cli.console.Progress;
import dev.tidepool.client.TidepoolClient;
import dev.tidepool.creation.Creation;
import dev.tidepool.creation.Creator;
import dev.tidepool.creation.Heritage;
import dev.tidepool.creation.NewVolume;
import dev.tidepool.csv.BadInputException;
import dev.tidepool.csv.Volumes;
import dev.tidepool.transport.ClusterFile;
import dev.tidepool.transport.CredentialFile;
import dev.tidepool.wire.Bytes;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "create",
        header = "Create a volume, or all those of a CSV file.",
        customSynopsis = {
            "tidepool create [OPTIONS] VOLUME PRIMARY [SECONDARY]",
            "   or: tidepool create [OPTIONS] --csv FILE"
        },
        description =
                "A volume that exists is left as it is. Alone it is refused; in a file it is only counted, so an interrupted run can be repeated. A file that was created only in part exits with 4.")
public final class CreateCommand extends ClusterCommand {
    @Parameters(index = "0", arity = "0..1", paramLabel = "VOLUME", description = "The volume's name.")
    private @Nullable String volume;

    @Parameters(index = "1", arity = "0..1", paramLabel = "PRIMARY", description = "The server with the primary copy.")
    private @Nullable String primary;

    @Parameters(index = "2", arity = "0..1", paramLabel = "SECONDARY", description = "The server with the other copy.")
    private @Nullable String secondary;

    @Option(names = "--csv", paramLabel = "FILE", description = "A CSV file: volume,primary,secondary.")
    private @Nullable Path csv;

    @Option(
            names = "--part",
            paramLabel = "I/N",
            description = "Create only part I of the file, from 1 to N, so that N machines can share the work.")
    private String part = "1/1";

    @Option(
            names = "--key",
            paramLabel = "KEY[=VALUE]",
            description =
                    "A key that the volume has from its first moment. Repeat it for more. With no value, each row of the file has one in the column of that name.")
    private List<String> keys = List.of();

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (csv != null && volume == null) {
            var keysByRow = new ArrayList<Keys>();
            var alike = new HashMap<Keys, Keys>(); // Millions of rows have only a few different ones.
            Volumes listed = Volumes.read(
                    csv,
                    row -> keysByRow.add(alike.computeIfAbsent(keysFrom(row::textUnder), Function.identity())),
                    console::note);
            return createAll(listed, name -> keysByRow.get(listed.indexOf(name)), share());
        }
        if (csv != null || volume == null || primary == null) {
            throw new BadInputException("give either VOLUME PRIMARY [SECONDARY], or --csv FILE");
        }
        Keys first = keysFrom(key -> {
            throw new BadInputException("--key " + key + " needs a value, as in " + key + "=VALUE");
        });
        var wanted = new NewVolume(volume, primary, secondary, 1, Heritage.NONE, first);
        if (cluster.readEither() instanceof CredentialFile) {
            try (TidepoolClient client = cluster.client()) {
                return answerOf(client.create(wanted).join()).print(console);
            }
        }
        try (Operator operator = cluster.operator()) {
            return answerOf(new VolumeMaker(operator).create(wanted)).print(console);
        }
    }

    private Keys keysFrom(UnaryOperator<String> column) {
        var values = new HashMap<Bytes, Bytes>();
        for (String key : keys) {
            String[] halves = key.split("=", 2);
            if (values.put(Bytes.utf8(halves[0]), Bytes.utf8(halves.length == 2 ? halves[1] : column.apply(key)))
                    != null) {
                throw new BadInputException("--key names " + halves[0] + " twice");
            }
        }
        return BadInput.guard(() -> NewVolume.checked(Keys.NONE.with(new TreeMap<>(values))));
    }

    private static Answer answerOf(Creation creation) {
        return switch (creation.status()) {
            case CREATED ->
                new Answer(
                        Answer.Ending.OK,
                        null,
                        Objects.requireNonNull(creation.route()).record(),
                        Map.of());
            case EXISTS -> new Answer(Answer.Ending.REFUSED, "exists", null, Map.of());
            case FAILED -> new Answer(Answer.Ending.NOT_APPLIED, creation.problem(), null, Map.of());
            case UNKNOWN -> new Answer(Answer.Ending.UNKNOWN, creation.problem(), null, Map.of());
            case BAD_INPUT -> throw new BadInputException(creation.problem());
        };
    }

    private Creator.Share share() {
        if (part.matches("[1-9]\\d{0,3}/[1-9]\\d{0,3}")) {
            int[] numbers =
                    Stream.of(part.split("/")).mapToInt(Integer::parseInt).toArray();
            if (numbers[0] <= numbers[1]) {
                return new Creator.Share(numbers[0] - 1, numbers[1]);
            }
        }
        throw new BadInputException("--part must be like 3/10, not '" + part + "'");
    }

    private int createAll(Volumes listed, Function<String, Keys> keysOf, Creator.Share share)
            throws IOException, InterruptedException {
        BulkCreation.check(listed);
        if (cluster.readEither() instanceof CredentialFile && share.parts() == 1) {
            try (TidepoolClient client = cluster.client()) {
                return report(listed.size(), progress -> BulkCreation.through(client, listed, keysOf, progress));
            }
        }
        ClusterFile file = cluster.read();
        Volumes volumes = share.parts() == 1 ? listed : new Volumes(List.of());
        for (int i = 0; share.parts() > 1 && i < listed.size(); i++) {
            if (share.has(listed.name(i), file.catalogShards())) {
                volumes.add(listed.name(i), listed.primary(i), listed.secondary(i));
            }
        }
        return report(volumes.size(), new BulkCreation(file, volumes, share, keysOf, (index, location) -> {})::run);
    }

    private interface Bulk {
        BulkCreation.Tally run(LongConsumer progress) throws IOException, InterruptedException;
    }

    private int report(int count, Bulk creation) throws IOException, InterruptedException {
        long startNs = System.nanoTime();
        BulkCreation.Tally tally;
        try (Progress progress = console.progress("creating volumes", count)) {
            tally = creation.run(progress::reach);
        }
        console.result(tally + ", in " + Console.secondsSince(startNs), tally);
        if (tally.isComplete()) {
            return Exit.OK;
        }
        return tally.unknown() + tally.created() > 0 ? Exit.UNKNOWN : Exit.NOT_APPLIED;
    }
}

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidepool.cell.Transaction;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.client.Reply;
import dev.tidepool.client.TidepoolClient;
import dev.tidepool.creation.Creation;
import dev.tidepool.creation.NewVolume;
import dev.tidepool.wire.Bytes;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Lends the Java client to callers.js: a line of input for each request, and a line of output for each reply. */
final class Bridge {
    public static void main(String[] args) throws IOException {
        try (var client = TidepoolClient.open(Path.of(args[0]))) {
            new BufferedReader(new InputStreamReader(System.in, UTF_8)).lines().forEach(line -> {
                String[] fields = line.split(",", -1);
                CompletableFuture<String> reply = fields[1].equals("create")
                        ? client.create(new NewVolume(fields[2], fields[3], fields[7].isEmpty() ? null : fields[7]))
                                .thenApply(Bridge::describe)
                        : send(client, fields).thenApply(Bridge::describe);
                reply.thenAccept(text -> System.out.println(fields[0] + "," + text));
            });
        }
    }

    private static CompletableFuture<Reply> send(TidepoolClient client, String[] fields) {
        String volume = fields[2];
        String server = fields[3];
        long epoch = Long.parseLong(fields[4]);
        Bytes key = Bytes.utf8(fields[5]);
        if (!fields[8].isEmpty()) {
            return client.transact(volume, onTwins(List.of(key, Bytes.utf8(fields[8])), fields));
        }
        return switch (fields[1]) {
            case "delete" -> client.delete(volume);
            case "read" -> client.read(volume);
            case "check" -> client.check(volume, server, epoch);
            case "promote" -> client.promote(volume, server, epoch);
            case "attach" -> client.attach(volume, server, epoch, fields[7]);
            case "get" -> client.get(volume, key);
            case "put" -> client.put(volume, server, epoch, key, Bytes.utf8(fields[7]));
            case "cas" -> client.cas(volume, key, Bytes.utf8(fields[6]), Bytes.utf8(fields[7]));
            default -> throw new IllegalArgumentException("no such operation: " + fields[1]);
        };
    }

    private static Transaction onTwins(List<Bytes> keys, String[] fields) {
        if (fields[1].equals("get")) {
            return new Transaction(List.of(), keys, List.of());
        }
        Bytes value = Bytes.utf8(fields[7]);
        return new Transaction(
                Transaction.cas(keys.get(0), Bytes.utf8(fields[6]), value).conditions(),
                keys,
                keys.stream().map(key -> new Transaction.Write(key, value)).toList());
    }

    private static String describe(Creation creation) {
        return switch (creation.status()) {
            case CREATED -> "ok,," + describe(creation.route().record());
            case EXISTS -> "refused,exists";
            case UNKNOWN -> "unknown,creation";
            case FAILED, BAD_INPUT -> "not_applied," + creation.status();
        };
    }

    private static String describe(VolumeRecord record) {
        return record.epoch() + "," + record.primary() + "," + Objects.toString(record.secondary(), "");
    }

    private static String describe(Reply reply) {
        if (reply instanceof Reply.Answered answer) {
            return String.join(
                    ",",
                    reply instanceof Reply.Ok ? "ok" : "refused",
                    "",
                    describe(answer.record()),
                    answer.values().stream()
                            .map(value -> new String(value.toArray(), UTF_8))
                            .collect(Collectors.joining(",")));
        }
        return reply instanceof Reply.NotApplied refusal
                ? "not_applied," + refusal.reason()
                : "unknown," + ((Reply.Unknown) reply).reason();
    }
}

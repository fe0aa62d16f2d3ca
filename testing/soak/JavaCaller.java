import dev.tidepool.cell.Condition;
import dev.tidepool.cell.Transaction;
import dev.tidepool.client.Reply;
import dev.tidepool.client.TidepoolClient;
import dev.tidepool.wire.Bytes;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Makes a call of the Java client for each line of NAME=VALUE words, and prints its reply as the HTTP API would. */
final class JavaCaller {
    public static void main(String[] arguments) throws IOException {
        Map<String, TidepoolClient> clients = new HashMap<>();
        var lines = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
        for (String line; (line = lines.readLine()) != null; ) {
            Map<String, String> call = new HashMap<>();
            for (String word : line.split("\t")) {
                call.put(word.substring(0, word.indexOf('=')), word.substring(word.indexOf('=') + 1));
            }
            String credential = call.get("credential");
            if (!clients.containsKey(credential)) {
                clients.put(
                        credential,
                        TidepoolClient.builder()
                                .bind(new InetSocketAddress(call.get("bind"), 0))
                                .timeout(Duration.ofSeconds(4))
                                .rehearse(false)
                                .open(Path.of(credential)));
            }
            send(clients.get(credential), call)
                    .thenAccept(reply -> System.out.printf("{\"id\": %s, %s}%n", call.get("id"), fields(reply)));
        }
    }

    private static CompletableFuture<Reply> send(TidepoolClient client, Map<String, String> call) {
        String volume = call.get("volume");
        String server = call.get("server");
        long epoch = Long.parseLong(call.getOrDefault("epoch", "0"));
        Bytes key = Bytes.utf8(call.getOrDefault("key", ""));
        Bytes value = Bytes.utf8(call.getOrDefault("value", ""));
        Bytes expected = Bytes.utf8(call.getOrDefault("expected", ""));
        Bytes a = Bytes.utf8("a");
        Bytes b = Bytes.utf8("b");
        return switch (call.get("op")) {
            case "read" -> client.read(volume);
            case "get" -> client.get(volume, key);
            case "check" -> client.check(volume, server, epoch);
            case "promote" -> client.promote(volume, server, epoch);
            case "attach" -> client.attach(volume, server, epoch, call.get("secondary"));
            case "switchover" -> client.switchover(volume, server, epoch);
            case "put" -> client.put(volume, server, epoch, key, value);
            case "cas" ->
                client.transact(
                        volume,
                        new Transaction(
                                List.of(new Condition.PrimaryIs(server), new Condition.Holds(key, expected)),
                                List.of(),
                                List.of(new Transaction.Write(key, value))));
            case "read-both" -> client.transact(volume, new Transaction(List.of(), List.of(a, b), List.of()));
            case "write-both" ->
                client.transact(
                        volume,
                        new Transaction(
                                List.of(new Condition.PrimaryIs(server), new Condition.Holds(key, expected)),
                                List.of(a, b),
                                List.of(new Transaction.Write(a, value), new Transaction.Write(b, value))));
            default -> throw new IllegalArgumentException(call.get("op"));
        };
    }

    private static String fields(Reply reply) {
        if (reply instanceof Reply.NotApplied none) {
            return outcome("not_applied", none.reason());
        }
        if (reply instanceof Reply.Unknown unknown) {
            return outcome("unknown", unknown.reason());
        }
        var answer = (Reply.Answered) reply;
        var record = answer.record();
        return "%s, \"record\": {\"epoch\": %d, \"primary\": \"%s\", \"secondary\": %s}, \"values\": [%s]"
                .formatted(
                        reply instanceof Reply.Refused no ? outcome("refused", no.why()) : "\"outcome\": \"ok\"",
                        record.epoch(),
                        record.primary(),
                        record.secondary() == null ? null : '"' + record.secondary() + '"',
                        answer.values().stream()
                                .map(value -> '"' + new String(value.toArray(), StandardCharsets.UTF_8) + '"')
                                .collect(Collectors.joining(", ")));
    }

    private static String outcome(String outcome, Enum<?> reason) {
        return "\"outcome\": \"%s\", \"reason\": \"%s\""
                .formatted(outcome, reason.name().toLowerCase(Locale.ROOT));
    }
}

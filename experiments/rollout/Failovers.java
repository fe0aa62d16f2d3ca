import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.client.Reply;
import dev.tidepool.client.TidepoolClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;

/** Arguments: a cluster file and a volumes.csv. Fails each volume over and back, until its input ends. */
final class Failovers {
    private static final long PAUSE_MS = 1_000;
    private static final Map<String, Long> COUNTS = new ConcurrentSkipListMap<>();

    public static void main(String[] args) throws Exception {
        try (var client = TidepoolClient.open(Path.of(args[0]))) {
            List<String> rows = Files.readAllLines(Path.of(args[1]));
            for (String row : rows.subList(1, rows.size())) {
                turn(client, row.split(","));
                Thread.sleep(PAUSE_MS / rows.size());
            }
            System.in.readAllBytes();
            COUNTS.forEach((what, count) -> System.out.println(what + ": " + count));
        }
    }

    private static void turn(TidepoolClient client, String[] row) {
        client.read(row[0])
                .thenCompose(read -> count(row, read) instanceof Reply.Ok ok
                        ? step(client, row, ok.record()).thenApply(reply -> count(row, reply))
                        : CompletableFuture.completedFuture(read))
                .thenRunAsync(
                        () -> turn(client, row), CompletableFuture.delayedExecutor(PAUSE_MS, TimeUnit.MILLISECONDS));
    }

    private static CompletableFuture<Reply> step(TidepoolClient client, String[] row, VolumeRecord record) {
        return record.secondary() != null
                ? client.promote(row[0], record.secondary(), record.epoch())
                : client.attach(
                        row[0],
                        record.primary(),
                        record.epoch(),
                        record.primary().equals(row[1]) ? row[2] : row[1]);
    }

    private static Reply count(String[] row, Reply reply) {
        if (!(reply instanceof Reply.Answered)) {
            System.err.println(Instant.now() + " " + row[0] + ": " + reply);
        }
        COUNTS.merge(
                reply instanceof Reply.Answered ? "answered" : "lost, of volumes on " + row[1] + " and " + row[2],
                1L,
                Long::sum);
        return reply;
    }
}

import dev.tidepool.cell.Seat;
import dev.tidepool.cli.admin.Operator;
import dev.tidepool.client.Reply;
import dev.tidepool.client.TidepoolClient;
import dev.tidepool.transport.ClusterFile;
import dev.tidepool.wire.Bytes;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/**
 * The client, which probe.py runs as a source file. It writes to volumes in turn and takes the census,
 * and prints a line for each. When its input ends it reads every confirmed write back.
 */
public final class Probe {
    private static final Bytes KEY = Bytes.utf8("probe");
    private static final int VOLUMES = 2_000;
    private static final long CENSUS_PAUSE_MS = 500;
    private static final Duration CENSUS_TIMEOUT = Duration.ofMillis(1_500);
    private static final Duration TIMEOUT = Duration.ofSeconds(2);
    private static final long READ_BACK_MS = 60_000;

    private final TidepoolClient client;
    private final List<Volume> volumes;

    /** By volume, the number of the last write that was confirmed. */
    private final Map<String, Long> confirmed = new ConcurrentHashMap<>();

    private long writes;

    private record Volume(String name, String primary) {}

    private Probe(Path cluster, Path volumesFile) throws IOException {
        client = TidepoolClient.builder().timeout(TIMEOUT).open(cluster);
        volumes = Files.readAllLines(volumesFile).stream()
                .skip(1)
                .limit(VOLUMES)
                .map(line -> line.split(",", -1))
                .map(fields -> new Volume(fields[0], fields[1]))
                .toList();
        volumes.forEach(volume -> client.hold(volume.name()).join());
    }

    /** The arguments are the cluster file, the volumes' file, and the writes a second. */
    public static void main(String[] arguments) throws IOException {
        Path cluster = Path.of(arguments[0]);
        var probe = new Probe(cluster, Path.of(arguments[1]));
        long gapNs = (long) (1e9 / Double.parseDouble(arguments[2]));
        var timers = Executors.newScheduledThreadPool(2);
        var tasks = List.of(
                timers.scheduleWithFixedDelay(censusTaker(cluster), 0, CENSUS_PAUSE_MS, TimeUnit.MILLISECONDS),
                timers.scheduleAtFixedRate(probe::write, 0, gapNs, TimeUnit.NANOSECONDS));
        System.in.readAllBytes();
        tasks.forEach(task -> task.cancel(false));
        probe.readBack();
        System.exit(0);
    }

    private static Runnable censusTaker(Path cluster) throws IOException {
        var operator = new Operator(ClusterFile.read(cluster));
        var nodes = operator.members().nodes();
        return () -> {
            long atMs = System.currentTimeMillis();
            var survey = operator.survey(nodes, CENSUS_TIMEOUT);
            var total = survey.total();
            long whole = total.cellsWith(Seat.PER_CELL);
            long lacking = total.cellsWithAtMost(Seat.PER_CELL - 1);
            System.out.printf("census %d %d %d %d %d%n", atMs, survey.silent().size(), whole, lacking, total.swapped());
        };
    }

    private void write() {
        long number = ++writes;
        Volume volume = volumes.get((int) (number % volumes.size()));
        long atMs = System.currentTimeMillis();
        long fromNs = System.nanoTime();
        client.put(volume.name(), volume.primary(), 1, KEY, Bytes.utf8(Long.toString(number)))
                .thenAccept(reply -> {
                    boolean ok = reply instanceof Reply.Ok;
                    if (ok) {
                        confirmed.merge(volume.name(), number, Math::max);
                    }
                    System.out.printf("write %d %d %d%n", atMs, ok ? 1 : 0, (System.nanoTime() - fromNs) / 1_000);
                });
    }

    private void readBack() {
        Map<String, Long> expected = Map.copyOf(confirmed);
        long fromMs = System.currentTimeMillis();
        int lost = 0;
        int unanswered = 0;
        for (var write : expected.entrySet()) {
            boolean inTime = System.currentTimeMillis() < fromMs + READ_BACK_MS;
            if (inTime && client.get(write.getKey(), KEY).join() instanceof Reply.Ok got) {
                String text = new String(got.values().get(0).toArray(), StandardCharsets.UTF_8);
                lost += text.isEmpty() || Long.parseLong(text) < write.getValue() ? 1 : 0;
            } else {
                unanswered++;
            }
        }
        System.out.printf("read %d %d %d %d%n", fromMs, expected.size(), lost, unanswered);
    }
}

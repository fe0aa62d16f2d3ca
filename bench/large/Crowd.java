import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.cli.admin.Issuer;
import dev.tidepool.cli.admin.Operator;
import dev.tidepool.client.ClientLoop;
import dev.tidepool.client.Reply;
import dev.tidepool.client.TidepoolClient;
import dev.tidepool.env.Role;
import dev.tidepool.transport.ClusterFile;
import dev.tidepool.watch.ServerNews;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.zip.CRC32;

/** The clients of run.py. Arguments: CLUSTER_FILE, and then {@code promotes VOLUMES} or {@code streams SUMS_FILE}. */
public final class Crowd {
    private static final int PATIENCE_SECONDS = 180;

    public static void main(String[] arguments) throws Exception {
        ClusterFile cluster = ClusterFile.read(Path.of(arguments[0]));
        if (arguments[1].equals("promotes")) {
            promote(cluster, Integer.parseInt(arguments[2]));
        } else {
            List<String> sums = Files.readAllLines(Path.of(arguments[2]));
            System.exit(follow(cluster, sums.subList(0, sums.size() - 1)) ? 0 : 1);
        }
    }

    /** Begins 20 promotes a second, and prints each one's wait in ms. One that is not granted waited for ever. */
    private static void promote(ClusterFile cluster, int volumes) throws Exception {
        TidepoolClient client = TidepoolClient.builder().open(cluster);
        for (int turn = 0; ; turn++) {
            String volume = "busy" + turn % volumes;
            client.read(volume).thenAccept(read -> {
                if (read instanceof Reply.Ok ok) {
                    swap(client, volume, ok.record());
                }
            });
            Thread.sleep(50);
        }
    }

    private static void swap(TidepoolClient client, String volume, VolumeRecord record) {
        String heir = record.secondary();
        if (heir == null) {
            client.attach(volume, record.primary(), record.epoch(), record.primary().equals("busy0") ? "busy1" : "busy0");
            return;
        }
        long beganNs = System.nanoTime();
        client.promote(volume, heir, record.epoch()).thenAccept(reply -> {
            System.out.println(reply instanceof Reply.Ok ? (System.nanoTime() - beganNs) / 1e6 : Double.POSITIVE_INFINITY);
            client.attach(volume, heir, record.epoch() + 1, record.primary());
        });
    }

    /** Each server gets a client and a credential of its own, as its agent would have. They share a few threads. */
    private static boolean follow(ClusterFile cluster, List<String> sums) throws Exception {
        var loops = new ArrayList<ClientLoop>();
        while (loops.size() < Math.max(1, Runtime.getRuntime().availableProcessors() / 2)) {
            loops.add(ClientLoop.open(cluster));
        }
        loops.forEach(loop -> loop.ready().join());
        var clients = new ArrayList<TidepoolClient>();
        try (var operator = new Operator(cluster)) {
            var issuer = new Issuer(operator);
            for (int server = 0; server < sums.size(); server++) {
                clients.add(TidepoolClient.builder()
                        .callbacksOn(Runnable::run)
                        .credential(issuer.issue(Role.SERVER, "s" + server, Duration.ofDays(1)))
                        .openOn(loops.get(server % loops.size())));
            }
        }
        var behind = new CountDownLatch(sums.size());
        var wrong = new AtomicInteger();
        long beganNs = System.nanoTime();
        for (int server = 0; server < sums.size(); server++) {
            long[] left = {Long.parseLong(sums.get(server)), 1};
            clients.get(server).follow("s" + server, news -> {
                if (news.kind() == ServerNews.Kind.HELD) {
                    left[0] -= digest(news);
                } else if (news.kind() == ServerNews.Kind.CURRENT && left[1]-- == 1) {
                    wrong.addAndGet(left[0] == 0 ? 0 : 1);
                    behind.countDown();
                }
            });
        }
        for (int seconds = 10; !behind.await(10, TimeUnit.SECONDS) && seconds < PATIENCE_SECONDS; seconds += 10) {
            System.out.printf("%d behind at %d s; ", behind.getCount(), seconds);
        }
        System.out.printf(
                "%d of %d streams were current after %.1f s, and %s of them too soon%n",
                sums.size() - behind.getCount(), sums.size(), (System.nanoTime() - beganNs) / 1e9, wrong);
        return behind.getCount() == 0 && wrong.get() == 0;
    }

    private static long digest(ServerNews news) {
        var crc = new CRC32();
        crc.update((news.volume() + "," + news.record().primary() + "," + news.record().secondary())
                .getBytes(StandardCharsets.UTF_8));
        return crc.getValue();
    }
}

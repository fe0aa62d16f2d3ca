import dev.tidepool.cli.admin.Issuer;
import dev.tidepool.cli.admin.Operator;
import dev.tidepool.client.*;
import dev.tidepool.env.Role;
import dev.tidepool.transport.ClusterFile;
import dev.tidepool.wire.Bytes;
import java.nio.file.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Callers that each ask one volume again as soon as they are answered, or after the hint. Its secondary promotes at the end.
 * Arguments: the cluster file, the history, milliseconds for each episode, and episodes as VOLUME:WRITERS:READERS.
 * Every volume is on s1 and s2. Writers have the primary's credential, and readers that of a third server.
 * Meanwhile s2 promotes b1, b2 and so on, 50 a second.
 */
public class Hot {
    static final long ORIGIN = System.nanoTime();
    static final Queue<String> ROWS = new ConcurrentLinkedQueue<>();
    static final AtomicLong VALUES = new AtomicLong();
    static final ScheduledExecutorService TIMER = Executors.newSingleThreadScheduledExecutor();
    static volatile boolean running;

    static long now() {
        return (System.nanoTime() - ORIGIN) / 1000;
    }

    static Reply note(
            String op, String volume, String server, String key, String value, long start, int caller, Reply reply) {
        long end = now();
        String got = ",,,", outcome = reply instanceof Reply.Unknown ? "unknown" : "failed";
        if (reply instanceof Reply.Answered answer) {
            outcome = reply instanceof Reply.Ok ? "ok" : "refused";
            got = answer.record().epoch() + "," + answer.record().primary() + ","
                    + Objects.toString(answer.record().secondary(), "") + ","
                    + (answer.values().isEmpty() ? "" : answer.values().get(0));
        }
        String why = reply instanceof Reply.NotApplied no
                ? "" + no.reason()
                : reply instanceof Reply.Unknown no ? "" + no.reason() : "";
        ROWS.add(String.join(
                ",",
                op,
                volume,
                server,
                "1",
                key,
                "",
                value,
                "" + start,
                "" + start,
                "" + end,
                outcome,
                got,
                "" + reply.effort().attempts(),
                "" + reply.effort().redirects(),
                "" + reply.effort().hints(),
                "" + caller,
                why));
        return reply;
    }

    static void ask(TidepoolClient client, int caller, boolean writes, String volume, CountDownLatch ended) {
        if (!running) {
            ended.countDown();
            return;
        }
        long start = now();
        String key = "k" + caller % 4, value = writes ? "x" + VALUES.incrementAndGet() : "";
        (writes ? client.put(volume, "s1", 1, Bytes.utf8(key), Bytes.utf8(value)) : client.get(volume, Bytes.utf8(key)))
                .thenAccept(reply -> {
                    note(writes ? "put" : "get", volume, writes ? "s1" : "s3", key, value, start, caller, reply);
                    if (reply instanceof Reply.Answered) ask(client, caller, writes, volume, ended);
                    else
                        TIMER.schedule(
                                () -> ask(client, caller, writes, volume, ended),
                                Math.min(1000, reply.retryAfter().toMillis()),
                                TimeUnit.MILLISECONDS);
                });
    }

    static CompletableFuture<Reply> promote(TidepoolClient client, String volume) {
        long start = now();
        return client.promote(volume, "s2", 1)
                .thenApply(reply -> note("promote", volume, "s2", "", "", start, -1, reply));
    }

    public static void main(String[] args) throws Exception {
        ClusterFile cluster = ClusterFile.read(Path.of(args[0]));
        var issuer = new Issuer(new Operator(cluster));
        var loops = new ArrayList<ClientLoop>();
        for (int i = 0; i < 4; i++) loops.add(ClientLoop.open(cluster));
        loops.forEach(loop -> loop.ready().join());
        var keys = issuer.issue(Role.SERVER, List.of("s1", "s2", "s3"), "", Duration.ofDays(1));
        var secondary = TidepoolClient.builder()
                .credential(keys.get(1))
                .callbacksOn(Runnable::run)
                .openOn(loops.get(3));
        int length = Integer.parseInt(args[2]), bystander = 0;
        for (String episode : Arrays.copyOfRange(args, 3, args.length)) {
            String volume = episode.split(":")[0];
            int writers = Integer.parseInt(episode.split(":")[1]),
                    callers = writers + Integer.parseInt(episode.split(":")[2]);
            var clients = new ArrayList<TidepoolClient>();
            for (int i = 0; i < callers; i++) {
                clients.add(TidepoolClient.builder()
                        .credential(keys.get(i < writers ? 0 : 2))
                        .callbacksOn(Runnable::run)
                        .openOn(loops.get(i % 3)));
                clients.get(i).read(volume).join();
            }
            secondary.read(volume).join();
            for (int i = 1; i <= length / 20; i++)
                secondary.read("b" + (bystander + i)).join();
            var ended = new CountDownLatch(callers);
            var promotes = new ArrayList<CompletableFuture<Reply>>();
            System.out.println(episode + " " + now());
            running = true;
            for (int i = 0; i < callers; i++) ask(clients.get(i), i, i < writers, volume, ended);
            for (int i = 1; i <= length / 20; i++) {
                Thread.sleep(20);
                promotes.add(promote(secondary, "b" + ++bystander));
            }
            promote(secondary, volume).join();
            running = false;
            ended.await();
            promotes.forEach(CompletableFuture::join);
            clients.forEach(TidepoolClient::close);
        }
        var lines = new ArrayList<>(
                List.of("op,volume,server,epoch,key,expect,value,due_us,start_us,end_us,outcome,got_epoch,"
                        + "got_primary,got_secondary,got_value,attempts,redirects,hints,caller,why"));
        lines.addAll(ROWS);
        Files.write(Path.of(args[1]), lines);
        System.exit(0);
    }
}

import dev.tidepool.client.*; import dev.tidepool.creation.*; import dev.tidepool.watch.*;
import java.nio.file.*; import java.util.*; import java.util.concurrent.*;

/** Merged CLUSTER CREDENTIAL CONTROL: s2 follows itself, while v1 and v2 are deleted and their names are used again. */
public class Merged {
    static void ok(CompletableFuture<Reply> reply) { if (!(reply.join() instanceof Reply.Ok)) System.exit(2); }
    static void sleep(long ms) { try { Thread.sleep(ms); } catch (InterruptedException e) { System.exit(2); } }

    public static void main(String[] a) throws Exception {
        var operator = TidepoolClient.builder().rehearse(false).open(Path.of(a[0]));
        var server = TidepoolClient.builder().rehearse(false).open(Path.of(a[1]));
        var heard = new CopyOnWriteArrayList<ServerNews>();
        server.follow("s2", news -> {
            heard.add(news);
            if ("big".equals(news.volume()) && !Boolean.parseBoolean(a[2])) sleep(4_000); // It makes that volume's file.
        });
        while (heard.stream().noneMatch(news -> news.kind() == ServerNews.Kind.CURRENT)) sleep(20);
        operator.create(new NewVolume("big", "s2", null)).join();
        while (heard.stream().noneMatch(news -> "big".equals(news.volume()))) sleep(20);

        ok(operator.promote("v1", "s1", 1)); // s2 loses its copy of v1. It keeps that of v2 to the end.
        sleep(500);
        for (String volume : List.of("v1", "v2")) {
            ok(operator.delete(volume));
            if (operator.create(new NewVolume(volume, "s2", "s3")).join().status() != Creation.Status.CREATED) System.exit(2);
        }
        sleep(30_000);
        for (ServerNews news : heard) System.out.println(news.kind() + " " + Objects.toString(news.volume(), "") + " " + Objects.toString(news.record(), ""));
        boolean told = heard.stream().anyMatch(news -> "v1".equals(news.volume()) && news.kind() != ServerNews.Kind.HELD);
        System.out.println("verdict: " + (told ? "the old v1 ended before the new one came" : "the new v1 was given as a later epoch of the old one"));
        System.exit(told ? 0 : 1);
    }
}

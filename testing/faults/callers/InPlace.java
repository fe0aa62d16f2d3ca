import dev.tidepool.client.*;
import java.nio.file.*; import java.time.Duration; import java.util.*; import java.util.concurrent.*;

/** InPlace CREDENTIAL CONTROL: a program's event thread has an executor that runs a task in place if called on that thread. */
public class InPlace {
    static volatile Thread eventThread;

    public static void main(String[] a) throws Exception {
        var events = Executors.newSingleThreadExecutor(task -> eventThread = new Thread(task, "events"));
        Executor onEvents = task -> { if (Thread.currentThread() == eventThread) task.run(); else events.execute(task); };
        Callable<TidepoolClient> open =
                () -> TidepoolClient.builder().rehearse(false).timeout(Duration.ofSeconds(3)).callbacksOn(onEvents).open(Path.of(a[0]));
        var client = Boolean.parseBoolean(a[1]) ? open.call() : events.submit(open).get();
        for (int i = 1; i <= 2; i++) if (!(client.hold("v" + i).get(20, TimeUnit.SECONDS) instanceof Reply.Ok)) System.exit(2);

        // The executor cannot begin the callback, as its thread waits for it.
        var waited = new CompletableFuture<Reply>();
        events.execute(() -> waited.complete(client.promote("v1", "s2", 1).join()));
        Thread.sleep(12_000);
        System.out.println("12 s on, with a timeout of 3 s, the promote that the event thread waits for: " + waited.getNow(null));

        // The executor rejects the callback.
        events.shutdown();
        var rejected = client.promote("v2", "s2", 1);
        Thread.sleep(12_000);
        System.out.println("12 s on, the promote whose callback was rejected: " + rejected.getNow(null));
        System.out.println("the records: " + client.blocking().read("v1") + " " + client.blocking().read("v2"));
        client.close();
        Thread.sleep(5_000);
        System.out.println("5 s after close, done: " + waited.isDone() + " " + rejected.isDone());
        System.exit(waited.isDone() && rejected.isDone() ? 0 : 1);
    }
}

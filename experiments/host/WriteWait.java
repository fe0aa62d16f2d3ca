import dev.tidepool.server.disk.DiskStore;
import dev.tidepool.store.LogStore;
import dev.tidepool.store.Table;
import dev.tidepool.transport.EventLoop;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;

/** Times one put until it is written, and until it is durable. usage: java -cp tidepool.jar WriteWait.java FOLDER */
public class WriteWait {
    public static void main(String[] arguments) throws Exception {
        Path folder = Path.of(arguments[0]);
        EventLoop loop = EventLoop.start("loop", Throwable::printStackTrace);
        LogStore store = loop.call(() -> DiskStore.open(folder.resolve("data"), folder, 1, 1, loop, loop, () -> 0)).store();
        for (String kind : new String[] {"warm-up", "written", "durable"}) {
            long[] us = new long[3_000];
            for (int i = 0; i < us.length; i++) {
                var waited = new CompletableFuture<Long>();
                boolean durable = kind.equals("warm-up") ? i % 2 == 0 : kind.equals("durable");
                loop.execute(() -> {
                    long startNs = System.nanoTime();
                    store.put(Table.PLEDGES, 1, new byte[60]);
                    Runnable done = () -> waited.complete((System.nanoTime() - startNs) / 1_000);
                    if (durable) {
                        store.whenDurable(done);
                    } else {
                        store.whenWritten(done);
                    }
                });
                us[i] = waited.join();
                Thread.sleep(1);
            }
            Arrays.sort(us);
            System.out.printf("%s p50 %d p99 %d us; ", kind, us[us.length / 2], us[us.length * 99 / 100]);
        }
        System.out.println();
    }
}

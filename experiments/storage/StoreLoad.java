import dev.tidepool.env.Scheduler;
import dev.tidepool.server.disk.DiskStore;
import dev.tidepool.store.LogStore;
import dev.tidepool.store.Table;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Opens stores, and puts 150-byte rows in each, 500 to a sync. Usage: StoreLoad FOLDER STORES ROWS PASSES */
public final class StoreLoad implements Scheduler {
    private static final int BATCH_ROWS = 500;

    private final ScheduledThreadPoolExecutor loop = new ScheduledThreadPoolExecutor(1);
    private final CompletableFuture<Void> loaded = new CompletableFuture<>();
    private LogStore store;

    public static void main(String[] args) throws Exception {
        int rows = Integer.parseInt(args[2]);
        long puts = (long) rows * Integer.parseInt(args[3]);
        long heapBefore = heapBytes();
        var nodes = new ArrayList<StoreLoad>();
        long startNs = System.nanoTime();
        for (int id = 1; id <= Integer.parseInt(args[1]); id++) {
            var node = new StoreLoad();
            node.open(Path.of(args[0]), id);
            nodes.add(node);
        }
        long openedNs = System.nanoTime();
        nodes.forEach(node -> node.soon(() -> node.load(0, puts, rows)));
        nodes.forEach(node -> node.loaded.join());
        long loadedNs = System.nanoTime();
        LogStore first = nodes.get(0).store;
        System.out.printf(
                "%s: open %d ms, load %d ms, %d rows each, heap %d bytes a row, log %d MiB each%n",
                first.verdict(),
                (openedNs - startNs) / MS,
                (loadedNs - openedNs) / MS,
                first.size(Table.REPLICAS),
                (heapBytes() - heapBefore) / ((long) rows * nodes.size()),
                first.logBytes() >> 20);
        System.exit(0);
    }

    private void open(Path folder, int id) throws Exception {
        store = loop.submit(() -> DiskStore.open(
                        folder.resolve("node" + id), folder, 1, id, 0, held -> false, this, loop, () -> 0))
                .get()
                .store();
    }

    private void load(long from, long puts, int rows) {
        if (from >= puts) {
            loaded.complete(null);
            return;
        }
        for (long put = from; put < from + BATCH_ROWS; put++) {
            store.put(Table.REPLICAS, put % rows, new byte[150]);
        }
        store.whenDurable(() -> load(from + BATCH_ROWS, puts, rows));
    }

    private static long heapBytes() {
        System.gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }

    @Override
    public long nowNs() {
        return System.nanoTime();
    }

    @Override
    public Timer after(long delayNs, Runnable task) {
        var future = loop.schedule(task, delayNs, TimeUnit.NANOSECONDS);
        return () -> future.cancel(false);
    }

    @Override
    public void soon(Runnable task) {
        loop.execute(task);
    }
}

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import com.sun.nio.file.ExtendedOpenOption;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.WriteOptions;

/** Times ways to save a small record. Each writer has its own file. Usage: SyncWays FOLDER WRITERS... */
public final class SyncWays {
    private static final int RECORD_BYTES = 400;
    private static final int PAGE_BYTES = 4096;
    private static final int FILE_BYTES = 1 << 20;
    private static final long RUN_NS = 700_000_000;

    enum Way {
        APPEND,
        PREWRITTEN,
        /** The zeros were written in one call, not page by page. */
        PREWRITTEN_AT_ONCE,
        PREWRITTEN_SYNC_THREAD,
        PREWRITTEN_DSYNC,
        PREWRITTEN_DIRECT_DSYNC,
        /** Times only write(), while another thread syncs the same file. */
        WRITE_DURING_SYNC,
        APPEND_DURING_SYNC,
        ROCKSDB
    }

    public static void main(String[] args) throws Exception {
        ExecutorService threads = Executors.newCachedThreadPool();
        for (String count : List.of(args).subList(1, args.length)) {
            for (Way way : Way.values()) {
                Path folder = Files.createTempDirectory(Path.of(args[0]), way.name());
                var writers = new ArrayList<Callable<List<Long>>>();
                for (int i = 0; i < Integer.parseInt(count); i++) {
                    Path path = folder.resolve("log" + i);
                    writers.add(way == Way.ROCKSDB ? rocksWriter(path) : fileWriter(way, path, threads));
                }
                var waitsNs = new ArrayList<Long>();
                for (Future<List<Long>> writer : threads.invokeAll(writers)) {
                    waitsNs.addAll(writer.get());
                }
                Collections.sort(waitsNs);
                int size = waitsNs.size();
                System.out.printf(
                        "%3s writers %-24s n %6d  p50 %.3f  p99 %.3f  max %.1f ms%n",
                        count,
                        way,
                        size,
                        waitsNs.get(size / 2) / 1e6,
                        waitsNs.get(size * 99 / 100) / 1e6,
                        waitsNs.get(size - 1) / 1e6);
            }
        }
        threads.shutdown();
    }

    private static Callable<List<Long>> fileWriter(Way way, Path path, ExecutorService threads) throws Exception {
        if (way != Way.APPEND && way != Way.APPEND_DURING_SYNC) {
            int step = way == Way.PREWRITTEN_AT_ONCE ? FILE_BYTES : PAGE_BYTES;
            try (FileChannel file = FileChannel.open(path, CREATE, WRITE)) {
                for (int at = 0; at < FILE_BYTES; at += step) {
                    file.write(ByteBuffer.allocate(step), at);
                }
                file.force(true);
            }
        }
        boolean direct = way == Way.PREWRITTEN_DIRECT_DSYNC;
        Set<OpenOption> options = new HashSet<>(List.of(CREATE, WRITE));
        if (direct || way == Way.PREWRITTEN_DSYNC) {
            options.add(DSYNC);
        }
        if (direct) {
            options.add(ExtendedOpenOption.DIRECT);
        }
        ByteBuffer page = ByteBuffer.allocateDirect(2 * PAGE_BYTES).alignedSlice(PAGE_BYTES);
        return () -> {
            try (FileChannel file = FileChannel.open(path, options.toArray(OpenOption[]::new))) {
                Callable<Void> sync = () -> {
                    file.force(false);
                    return null;
                };
                boolean overlap = way == Way.WRITE_DURING_SYNC || way == Way.APPEND_DURING_SYNC;
                Future<?>[] running = {threads.submit(sync)};
                Step between = record -> {
                    if (overlap) {
                        running[0] = running[0].isDone() ? threads.submit(sync) : running[0];
                        LockSupport.parkNanos(200_000);
                    }
                };
                List<Long> waitsNs = time(between, record -> {
                    long at = record * RECORD_BYTES % (FILE_BYTES - PAGE_BYTES);
                    file.write(page.clear().limit(direct ? PAGE_BYTES : RECORD_BYTES), direct ? at & -PAGE_BYTES : at);
                    if (way == Way.PREWRITTEN_SYNC_THREAD) {
                        threads.submit(sync).get();
                    } else if (!overlap && !options.contains(DSYNC)) {
                        sync.call();
                    }
                });
                running[0].get();
                return waitsNs;
            }
        };
    }

    private static Callable<List<Long>> rocksWriter(Path path) throws Exception {
        RocksDB database =
                RocksDB.open(new Options().setCreateIfMissing(true).setWriteBufferSize(4 << 20), path.toString());
        return () -> {
            try (database;
                    WriteOptions synced = new WriteOptions().setSync(true)) {
                return time(
                        record -> {},
                        record -> database.put(
                                synced, ByteBuffer.allocate(8).putLong(record).array(), new byte[RECORD_BYTES]));
            }
        };
    }

    private static List<Long> time(Step untimed, Step timed) throws Exception {
        var waitsNs = new ArrayList<Long>();
        for (long endNs = System.nanoTime() + RUN_NS; System.nanoTime() < endNs; ) {
            untimed.run(waitsNs.size());
            long startNs = System.nanoTime();
            timed.run(waitsNs.size());
            waitsNs.add(System.nanoTime() - startNs);
        }
        return waitsNs;
    }

    private interface Step {
        void run(long record) throws Exception;
    }
}

import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.client.*;
import dev.tidepool.inventory.*;
import dev.tidepool.transport.ClusterFile;
import java.nio.file.Path;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import java.util.concurrent.locks.LockSupport;

/**
 * Times lists and watches on the cluster that the script beside it starts. Run it with the tidepool jar as the class path:
 *
 * <pre>
 * Measure.java CLUSTER_FILE list
 * Measure.java CLUSTER_FILE storm FIRST_VOLUME VOLUMES PER_SECOND ROUNDS
 * </pre>
 *
 * Storms take turns with no watchers and with one on each volume, and each takes the next volumes. There are 600 promoting
 * clients and 600 watching ones.
 */
public final class Measure {
    private static final int CLIENTS = 600;

    public static void main(String[] args) throws Exception {
        ClusterFile cluster = ClusterFile.read(Path.of(args[0]));
        if (args[1].equals("list")) {
            list(TidepoolClient.builder().rehearse(false).open(cluster).inventory());
        } else {
            int[] n = Arrays.stream(args).skip(2).mapToInt(Integer::parseInt).toArray();
            List<TidepoolClient> servers = clients(cluster);
            List<TidepoolClient> hosts = clients(cluster);
            for (int round = 0; round < n[3]; round++) {
                storm(servers, round % 2 == 1 ? hosts : List.of(), n[0] + round * n[1], n[1], n[2]);
            }
        }
        System.exit(0);
    }

    private static void list(InventoryClient inventory) {
        for (int i = 0; i < 20; i++) {
            page("server s" + 7 * i, inventory, VolumeQuery.ALL.onServer("s" + 7 * i));
        }
        for (int i = 0; i < 3; i++) {
            page("prefix", inventory, VolumeQuery.ALL.withPrefix("v1234" + i));
            page("one copy", inventory, VolumeQuery.ALL.withOneCopy());
            page("all", inventory, VolumeQuery.ALL);
        }
    }

    private static void page(String what, InventoryClient inventory, VolumeQuery query) {
        long startNs = System.nanoTime();
        VolumePage page = inventory.list(query).join();
        long read = page.volumes().stream()
                .filter(volume -> volume.record() != null)
                .count();
        System.out.printf(
                "%s: %d of %d read, complete %b, %d ms%n",
                what, read, page.volumes().size(), page.complete(), (System.nanoTime() - startNs) / 1_000_000);
    }

    private static List<TidepoolClient> clients(ClusterFile cluster) throws Exception {
        List<ClientLoop> loops = List.of(ClientLoop.open(cluster), ClientLoop.open(cluster), ClientLoop.open(cluster));
        loops.forEach(loop -> loop.ready().join());
        var clients = new ArrayList<TidepoolClient>();
        for (int i = 0; i < CLIENTS; i++) {
            clients.add(TidepoolClient.builder()
                    .rehearse(false)
                    .callbacksOn(Runnable::run)
                    .openOn(loops.get(i % loops.size())));
        }
        return clients;
    }

    private static void storm(
            List<TidepoolClient> servers, List<TidepoolClient> hosts, int first, int count, int perSecond)
            throws Exception {
        var records = new VolumeRecord[count];
        var heardNs = new AtomicLongArray(count);
        var heard = new AtomicReferenceArray<VolumeRecord>(count);
        var watches = new ArrayList<VolumeWatch>();
        var room = new Semaphore(200);
        for (int i = 0; i < count; i++) {
            int at = i;
            room.acquire(hosts.isEmpty() ? 1 : 2);
            servers.get(i % CLIENTS).hold("v" + (first + i)).thenAccept(reply -> {
                records[at] = reply instanceof Reply.Ok ok ? ok.record() : null;
                room.release();
            });
            if (!hosts.isEmpty()) {
                watches.add(hosts.get(i / 100 % CLIENTS).watch("v" + (first + i), record -> {
                    if (heard.getAndSet(at, record) == null) {
                        room.release();
                    } else {
                        heardNs.set(at, System.nanoTime());
                    }
                }));
            }
        }
        room.acquire(200);
        Thread.sleep(2_000);

        var waitsNs = new long[count];
        var grantedNs = new long[count];
        var granted = new VolumeRecord[count];
        var ended = new CountDownLatch(count);
        long startNs = System.nanoTime();
        for (int i = 0; i < count; i++) {
            int at = i;
            long dueNs = startNs + i * 1_000_000_000L / perSecond;
            LockSupport.parkNanos(dueNs - System.nanoTime());
            servers.get(i % CLIENTS)
                    .promote("v" + (first + i), records[i].secondary(), records[i].epoch())
                    .thenAccept(reply -> {
                        grantedNs[at] = System.nanoTime();
                        waitsNs[at] = grantedNs[at] - dueNs;
                        granted[at] = reply instanceof Reply.Ok ok ? ok.record() : null;
                        ended.countDown();
                    });
        }
        ended.await();
        Thread.sleep(3_000);
        System.out.printf(
                "%s: %d granted, waits %s",
                hosts.isEmpty() ? "unwatched" : "watched  ",
                Arrays.stream(granted).filter(Objects::nonNull).count(),
                spread(waitsNs));
        if (!hosts.isEmpty()) {
            long[] lagsNs = java.util.stream.IntStream.range(0, count)
                    .filter(i -> heard.get(i).equals(granted[i]))
                    .mapToLong(i -> heardNs.get(i) - grantedNs[i])
                    .toArray();
            System.out.printf("; %d watchers heard the grant, after it by %s", lagsNs.length, spread(lagsNs));
        }
        System.out.println();
        watches.forEach(VolumeWatch::close);
        Thread.sleep(24_000); // Until the promotes have been announced.
    }

    private static String spread(long[] ns) {
        Arrays.sort(ns);
        return "p50 %.1f, p99 %.1f, most %.1f ms"
                .formatted(ns[ns.length / 2] / 1e6, ns[ns.length * 99 / 100] / 1e6, ns[ns.length - 1] / 1e6);
    }
}

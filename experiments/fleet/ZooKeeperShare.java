import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.locks.LockSupport;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.ZooKeeper;

/**
 * Plays the promotes of one machine's share on ZooKeeper, each as one compare-and-set, and prints each one's due time,
 * lateness, wait in microseconds and result code. All of the machine's servers share one session, which favours ZooKeeper.
 *
 * <p>usage: ZooKeeperShare MEMBERS SHARE UNTIL_MS START, with START in seconds since 1970. Start it a minute ahead.
 */
public final class ZooKeeperShare {
    private static final int WARM_UPS = 400;
    private static final byte[] RECORD = "2 s12345".getBytes(StandardCharsets.US_ASCII);

    public static void main(String[] arguments) throws Exception {
        List<String[]> promotes = Files.readAllLines(Path.of(arguments[1], "events.csv")).stream()
                .map(line -> line.split(","))
                .filter(row ->
                        row[1].equals("promote") && Double.parseDouble(row[0]) < Double.parseDouble(arguments[2]))
                .toList();
        var connected = new CountDownLatch(1);
        var session = new ZooKeeper(arguments[0], 60_000, event -> connected.countDown());
        connected.await();
        String folder = session.create("/m", RECORD, ZooDefs.Ids.OPEN_ACL_UNSAFE, CreateMode.PERSISTENT_SEQUENTIAL);
        var creations = new ArrayList<Op>();
        for (String[] row : promotes) {
            creations.add(Op.create(folder + "/" + row[2], RECORD, ZooDefs.Ids.OPEN_ACL_UNSAFE, CreateMode.PERSISTENT));
        }
        session.multi(creations);
        long[] warmUpsUs = new long[WARM_UPS];
        Arrays.setAll(warmUpsUs, i -> i / 5 * 250_000L);
        play(session, Collections.nCopies(WARM_UPS, folder), -1, warmUpsUs, System.nanoTime());
        System.gc();
        long leftMs = Long.parseLong(arguments[3]) * 1_000 - System.currentTimeMillis();
        System.err.println("ready " + leftMs + " ms before the start");
        long startNs = System.nanoTime() + leftMs * 1_000_000;
        long[] dueUs = promotes.stream()
                .mapToLong(row -> Math.round(Double.parseDouble(row[0]) * 1_000))
                .toArray();
        List<String> paths = promotes.stream().map(row -> folder + "/" + row[2]).toList();
        for (long[] row : play(session, paths, 0, dueUs, startNs)) {
            System.out.println(row[0] + "," + row[1] + "," + row[2] + "," + row[3]);
        }
        session.close();
    }

    private static long[][] play(ZooKeeper session, List<String> paths, int version, long[] dueUs, long startNs)
            throws InterruptedException {
        long[][] rows = new long[dueUs.length][4];
        var left = new CountDownLatch(rows.length);
        for (int i = 0; i < rows.length; i++) {
            long[] row = rows[i];
            long dueNs = startNs + dueUs[i] * 1_000;
            while (System.nanoTime() < dueNs) {
                LockSupport.parkNanos(dueNs - System.nanoTime());
            }
            row[0] = dueUs[i];
            row[1] = (System.nanoTime() - dueNs) / 1_000;
            session.setData(
                    paths.get(i),
                    RECORD,
                    version,
                    (code, path, context, stat) -> {
                        row[2] = (System.nanoTime() - dueNs) / 1_000;
                        row[3] = code;
                        left.countDown();
                    },
                    null);
        }
        left.await();
        return rows;
    }
}

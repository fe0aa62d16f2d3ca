import dev.tidepool.client.TidepoolClient;
import dev.tidepool.inventory.VolumeQuery;
import java.nio.file.Path;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;

/** Lists the volumes of the servers s0, s1 and so on, as agents do that start together. Arguments: CLUSTER_FILE SERVERS AT_ONCE. */
public final class ManyLists {
    public static void main(String[] arguments) throws Exception {
        int servers = Integer.parseInt(arguments[1]);
        int atOnce = Integer.parseInt(arguments[2]);
        var places = new Semaphore(atOnce);
        var volumes = new AtomicInteger();
        var incomplete = new AtomicInteger();
        try (TidepoolClient client = TidepoolClient.open(Path.of(arguments[0]))) {
            long beganNs = System.nanoTime();
            for (int server = 0; server < servers; server++) {
                places.acquire();
                client.inventory().list(VolumeQuery.ALL.onServer("s" + server)).thenAccept(page -> {
                    volumes.addAndGet(page.volumes().size());
                    incomplete.addAndGet(page.complete() ? 0 : 1);
                    places.release();
                });
            }
            places.acquire(atOnce);
            System.out.printf(
                    "%d lists with %s volumes in %.1f s; %s incomplete%n",
                    servers, volumes, (System.nanoTime() - beganNs) / 1e9, incomplete);
        }
    }
}

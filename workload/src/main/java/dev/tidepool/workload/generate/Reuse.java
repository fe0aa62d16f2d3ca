package dev.tidepool.workload.generate;

import dev.tidepool.csv.Server;
import dev.tidepool.workload.format.Op;
import dev.tidepool.workload.format.Operation;
import java.util.List;

/** Deletes and creates some names again and again, while servers race to use them. */
final class Reuse {
    private static final int NAMES = 40;
    /** Enough that no client is braked, and few enough that each often holds a route to an earlier volume. */
    private static final int SERVERS = 100;

    /** Less than a client waits before it repeats a lost message to the catalog. */
    private static final int MAX_PAUSE_MS = 100;

    private static final int MAX_REST_MS = 1000;

    private final Script script;
    private final List<String> servers;
    private long valueCount;

    Reuse(Script script) {
        this.script = script;
        servers =
                script.someOf(script.fleet.servers().stream().map(Server::name).toList(), SERVERS);
    }

    /** Takes the last volumes, which get the least background traffic. */
    void write(Span span) {
        for (int volume = Math.max(0, script.volumes.size() - NAMES); volume < script.volumes.size(); volume++) {
            String holder = script.volumes.primary(volume);
            double atMs = span.fromMs() + script.random.nextInt(MAX_REST_MS);
            for (long oldEpoch = 1; atMs < span.toMs(); oldEpoch = Operation.NO_EPOCH) {
                atMs = renew(atMs, volume, holder, oldEpoch) + script.random.nextInt(MAX_REST_MS);
                holder = script.anyOf(servers);
            }
        }
    }

    /** One deletion, and the holder's new volume, which may have a rival. Returns when the last request is due. */
    private double renew(double fromMs, int volume, String holder, long oldEpoch) {
        double atMs = fromMs;
        script.operation(atMs, Op.DELETE, volume, script.anyOf(servers), Operation.NO_EPOCH, "");
        script.operation(atMs += pauseMs(), Op.READ, volume, script.anyOf(servers), Operation.NO_EPOCH, "");
        create(atMs += pauseMs(), volume, holder);
        if (script.random.nextInt(4) == 0) {
            create(atMs, volume, script.anyOf(servers));
        }
        script.operation(atMs += pauseMs(), Op.PROMOTE, volume, holder, oldEpoch, "");
        script.keyOperation(atMs += pauseMs(), Op.CAS, volume, holder, "owner", "", "n" + ++valueCount);
        script.keyOperation(atMs += pauseMs(), Op.GET, volume, script.anyOf(servers), "owner", "", "");
        return atMs;
    }

    private void create(double atMs, int volume, String primary) {
        String secondary = script.anyOf(servers);
        boolean alone = secondary.equals(primary) || script.random.nextBoolean();
        script.operation(atMs, Op.CREATE, volume, primary, Operation.NO_EPOCH, alone ? "" : secondary);
    }

    private double pauseMs() {
        return script.random.nextDouble(MAX_PAUSE_MS);
    }
}

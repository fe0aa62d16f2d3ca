package dev.tidepool.health;

import dev.tidepool.env.Timeouts;
import dev.tidepool.rpc.Nothing;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Responder;
import dev.tidepool.rpc.Rpc;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Pings other nodes, for this node and as a peer for others, and notices when its own silence proves nothing. */
final class Prober {

    /** A zone's death brings a peer about five suspects. Beyond the bound it gives no testimony. */
    private static final int MAX_SUSPECTS = 128;

    /** Three observers, each asking up to six times. */
    private static final int MAX_ASKERS = 32;

    final Rpc rpc;
    private final Set<Integer> everHeard = new HashSet<>();
    private final Map<Integer, List<Responder<HealthMethods.Testimony>>> askers = new HashMap<>();
    private final List<Attempt> attempts = new ArrayList<>(0);
    private long tickedAtNs;
    private long stalledAtNs;

    Prober(Rpc rpc) {
        this.rpc = rpc;
        rpc.onReply(this::heardReplyOf);
        tickedAtNs = stalledAtNs = nowNs();
    }

    long nowNs() {
        return rpc.scheduler().nowNs();
    }

    /** Returns how late the tick is. */
    long tick() {
        long lateNs = nowNs() - tickedAtNs - HealthTimes.HEARTBEAT_NS;
        tickedAtNs = nowNs();
        if (lateNs > HealthTimes.STALL_NS) {
            stalledAtNs = nowNs();
        }
        return lateNs;
    }

    /** Whether this node was paused or overloaded after that time, or is so now. */
    boolean stalledSince(long sinceNs) {
        return stalledAtNs - sinceNs > 0 || nowNs() - tickedAtNs > HealthTimes.HEARTBEAT_NS + HealthTimes.STALL_NS;
    }

    boolean everHeard(int node) {
        return everHeard.contains(node);
    }

    void ping(int node, Consumer<HealthMethods.@Nullable Heartbeat> done) {
        ping(node, Timeouts.SILENT_NS, lost -> {}, done);
    }

    void ping(int node, long timeoutNs, Consumer<Boolean> lost, Consumer<HealthMethods.@Nullable Heartbeat> done) {
        Consumer<HealthMethods.@Nullable Heartbeat> answer = heartbeat -> {
            if (heartbeat != null) {
                everHeard.add(node);
            }
            done.accept(heartbeat);
        };
        rpc.askNotingLoss(node, HealthMethods.PING, Priority.HEARTBEAT, Nothing.NOTHING, timeoutNs, answer, lost);
    }

    /** Any reply will do. A node that is still answering earlier requests has only not got to the ping. */
    void reach(int suspect, Consumer<Boolean> done) {
        var attempt = new Attempt(suspect);
        attempts.add(attempt);
        ping(suspect, heartbeat -> {
            attempts.remove(attempt);
            done.accept(heartbeat != null || attempt.replied);
        });
    }

    private void heardReplyOf(int node) {
        for (int i = 0; i < attempts.size(); i++) {
            attempts.get(i).replied |= attempts.get(i).suspect == node;
        }
    }

    private static final class Attempt {
        final int suspect;
        boolean replied;

        Attempt(int suspect) {
            this.suspect = suspect;
        }
    }

    /** Requests about one suspect share a ping. */
    void testify(int suspect, Responder<HealthMethods.Testimony> asker) {
        var waiting = askers.get(suspect);
        if (waiting != null) {
            if (waiting.size() < MAX_ASKERS) {
                waiting.add(asker);
            }
        } else if (askers.size() < MAX_SUSPECTS) {
            var responders = new ArrayList<>(List.of(asker));
            askers.put(suspect, responders);
            long startedAtNs = nowNs();
            reach(suspect, runs -> {
                askers.remove(suspect);
                if (runs || !stalledSince(startedAtNs)) {
                    responders.forEach(each -> each.answer(new HealthMethods.Testimony(runs)));
                }
            });
        }
    }
}

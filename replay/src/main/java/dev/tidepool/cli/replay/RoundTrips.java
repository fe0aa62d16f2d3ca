package dev.tidepool.cli.replay;

import dev.tidepool.csv.Node;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.transport.AddressBook;
import dev.tidepool.transport.Daemons;
import java.io.IOException;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Pings the cluster's machines in turn while a share plays. Their kernels answer, so the times are the network's own and
 * hold none of Tidepool's work. The silences show when a cut took hold.
 */
final class RoundTrips {
    static final List<String> COLUMNS = List.of("at_us", "round_trip_us", "reach", "machine");

    private static final long EVERY_US = 50_000;
    private static final int PATIENCE_MS = 200;

    private final List<Sample> samples = new ArrayList<>();
    private final Thread thread;

    /** How far away a machine is. */
    enum Reach {
        RACK,
        ZONE,
        OTHER_ZONE
    }

    /** One ping. Its round trip is null if no answer came. */
    record Sample(long atUs, @Nullable Long roundTripUs, Reach reach, String machine) {}

    private record Target(String machine, InetAddress address, Reach reach) {}

    RoundTrips(Node here, List<NodeInfo> nodes, ReplayClock clock) {
        var byMachine = new HashMap<String, Target>();
        for (NodeInfo node : nodes) {
            Reach reach = !node.site().zone().equals(here.zone())
                    ? Reach.OTHER_ZONE
                    : node.site().rack().equals(here.rack()) ? Reach.RACK : Reach.ZONE;
            byMachine.computeIfAbsent(
                    node.machine(),
                    machine -> new Target(
                            machine, AddressBook.resolve(node.address()).getAddress(), reach));
        }
        byMachine.remove(here.machine());
        var targets = new ArrayList<>(byMachine.values());
        Collections.shuffle(targets);
        thread = Daemons.start("round-trips", () -> pingUntilInterrupted(targets, clock));
    }

    List<Sample> stop() throws InterruptedException {
        thread.interrupt();
        thread.join();
        return samples;
    }

    private void pingUntilInterrupted(List<Target> targets, ReplayClock clock) {
        try {
            while (!targets.isEmpty()) {
                for (Target target : targets) {
                    long atUs = clock.nowUs();
                    Long roundTripUs = answers(target) ? clock.nowUs() - atUs : null;
                    samples.add(new Sample(atUs, roundTripUs, target.reach(), target.machine()));
                    clock.sleepUntil(clock.nowUs() + EVERY_US);
                }
            }
        } catch (InterruptedException stopped) {
            Thread.currentThread().interrupt();
        }
    }

    private static boolean answers(Target target) {
        try {
            return target.address().isReachable(PATIENCE_MS);
        } catch (IOException noRoute) {
            return false;
        }
    }
}

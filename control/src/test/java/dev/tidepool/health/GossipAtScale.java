package dev.tidepool.health;

import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;

import dev.tidepool.cell.Seat;
import dev.tidepool.roster.SimCluster;
import dev.tidepool.roster.SimCluster.Member;
import dev.tidepool.testing.SimHost;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;

/** Prints what the roster and failure detection cost in a simulated cluster. Arguments: nodes, racks, servers, shards. */
public final class GossipAtScale {
    private static final long LIMIT_NS = 60 * SECOND;
    private static final int KILLS = 10;

    private final SimCluster cluster;
    private final int servers;
    private final int shards;

    private GossipAtScale(int nodes, int racks, int servers, int shards) {
        cluster = new SimCluster(1, nodes, racks, 3);
        this.servers = servers;
        this.shards = shards;
    }

    public static void main(String[] arguments) {
        int[] sizes = Arrays.stream(arguments).mapToInt(Integer::parseInt).toArray();
        var run = new GossipAtScale(sizes[0], sizes[1], sizes[2], sizes[3]);
        run.startUp();
        run.changes();
        run.deaths();
    }

    private void startUp() {
        cluster.infos.forEach(cluster::startEmpty);
        measure("waiting to be founded", () -> idle(5 * SECOND));
        measure("founding, until confirmed", () -> {
            long startNs = cluster.clock.nowNs();
            return cluster.found(servers, shards) == null ? cluster.clock.nowNs() - startNs : -1;
        });
        measure(
                "then until all are ready",
                () -> cluster.timeUntilAll(node -> node.roster().ready(), LIMIT_NS));
        measure("then until all are alike", () -> cluster.timeUntilAlike(LIMIT_NS));
        idle(5 * SECOND);
        measure("idle", () -> idle(10 * SECOND));
    }

    private void changes() {
        measure("one shard moves", () -> moveShards(1, 1));
        measure("a node's shards move at once", () -> moveShards(shards * Seat.PER_CELL / cluster.infos.size(), 2));
    }

    private long moveShards(int count, int generation) {
        for (int shard = 0; shard < count; shard++) {
            cluster.node(shard % cluster.infos.size())
                    .roster()
                    .publishShard(shard, cluster.location(shard, generation));
        }
        return cluster.timeUntilAlike(LIMIT_NS);
    }

    private void deaths() {
        var down = new LongSummaryStatistics();
        var up = new LongSummaryStatistics();
        for (int i = 0; i < KILLS; i++) {
            Member victim = cluster.node(5 + i);
            down.accept(kill(List.of(victim)) / MS);
            up.accept(restart(List.of(victim)) / MS);
        }
        System.out.println("a node is known down, ms: " + down + "\nand up again, ms: " + up);
        outage("rack", cluster.running(node -> node.site().rack().equals("r4")));
        outage("zone", cluster.running(node -> node.site().zone().equals("z1")));
        System.out.println("nodes ever called down, of " + KILLS + " that should be: " + cluster.everDown.size());
    }

    private void outage(String what, List<Member> victims) {
        idle(5 * SECOND);
        measure("a " + what + " dies, until all know", () -> kill(victims));
        idle(2 * SECOND);
        measure("idle without the " + what, () -> idle(5 * SECOND));
        measure("it restarts, until all know", () -> restart(victims));
    }

    private long kill(List<Member> victims) {
        victims.forEach(cluster::kill);
        return cluster.timeUntilAll(
                node -> victims.stream()
                        .allMatch(dead -> node.health().diagnosis(dead.id()).silent()),
                LIMIT_NS);
    }

    private long restart(List<Member> victims) {
        victims.forEach(victim -> cluster.start(victim.info(), victim.store()));
        long elapsedNs = cluster.timeUntilAll(
                node -> victims.stream().allMatch(back -> node.health().state(back.id()) == NodeState.UP), LIMIT_NS);
        idle(SECOND);
        return elapsedNs;
    }

    private long idle(long durationNs) {
        cluster.clock.runFor(durationNs);
        return durationNs;
    }

    private void measure(String what, LongSupplier action) {
        var before = new HashMap<SimHost, Sent>();
        cluster.running().forEach(node -> before.put(node.host(), Sent.by(node.host())));
        long elapsedNs = action.getAsLong();
        Function<ToLongFunction<Sent>, String> growth = counter -> {
            LongSummaryStatistics all = cluster.running().stream()
                    .mapToLong(node -> counter.applyAsLong(Sent.by(node.host()))
                            - counter.applyAsLong(before.getOrDefault(node.host(), new Sent(0, 0, 0))))
                    .summaryStatistics();
            return String.format("%.1f (most %d)", all.getAverage(), all.getMax());
        };
        System.out.printf(
                "%-32s %6.2f s; per node: messages %s, bytes %s, wake-ups %s%n",
                what,
                elapsedNs / (double) SECOND,
                growth.apply(Sent::messages),
                growth.apply(Sent::bytes),
                growth.apply(Sent::wakeUps));
    }

    private record Sent(long messages, long bytes, long wakeUps) {
        static Sent by(SimHost host) {
            return new Sent(host.messagesSent(), host.bytesSent(), host.wakeUps());
        }
    }
}

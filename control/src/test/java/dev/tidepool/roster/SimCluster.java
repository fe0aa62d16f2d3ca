package dev.tidepool.roster;

import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cell.Location;
import dev.tidepool.cell.Seat;
import dev.tidepool.health.Health;
import dev.tidepool.health.HealthSettings;
import dev.tidepool.health.NodeState;
import dev.tidepool.rpc.Dispatcher;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.testing.MemoryStore;
import dev.tidepool.testing.SimHost;
import dev.tidepool.testing.SimWorld;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.topology.Site;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Simulated nodes that run only the roster and health. Like real ones, they reach only nodes whose address they know. */
public final class SimCluster extends SimWorld {
    private static final int SEEDS = 3;

    public final List<NodeInfo> infos = new ArrayList<>();
    public final List<Integer> seeds;

    /** The nodes that any node would ever have repaired. */
    public final Set<Integer> everDown = new HashSet<>();

    private final Map<Integer, Member> running = new LinkedHashMap<>();
    private int clients;

    /** The level that the cluster is founded at. */
    public int protocol = Protocol.LATEST;

    /** Starts no node yet. Nodes are dealt round the racks, and racks round the zones; a machine holds up to three. */
    public SimCluster(long seed, int nodes, int racks, int zones) {
        super(seed);
        for (int i = 0; i < nodes; i++) {
            int rack = i % racks;
            String machine = "m" + rack + "-" + (i / racks) % Math.max(2, nodes / racks / 3);
            infos.add(new NodeInfo(
                    "node-" + i, new Site("z" + rack % zones, "r" + rack), machine, "127.0.0.1:" + (9000 + i)));
        }
        seeds = infos.stream().limit(SEEDS).map(NodeInfo::id).toList();
    }

    /** Starts every node and founds the cluster, with some storage servers and shards, and lets it settle. */
    public SimCluster founded(int servers, int shards) {
        infos.forEach(this::startEmpty);
        assertThat(found(servers, shards)).isNull();
        assertThat(timeUntilAll(member -> member.roster().ready(), 30 * SECOND)).isNotNegative();
        assertThat(timeUntilAlike(30 * SECOND)).isNotNegative();
        clock.runFor(2 * SECOND);
        return this;
    }

    public @Nullable String found(int servers, int shards) {
        var change = new RosterChange();
        infos.forEach(change::addNode);
        for (int i = 0; i < servers; i++) {
            change.addServer("server-" + i, infos.get(i % infos.size()).site());
        }
        for (int shard = 0; shard < shards; shard++) {
            change.setShard(shard, location(shard, 0));
        }
        return await(done -> editor().found(change, protocol, done));
    }

    public Location location(int shard, long generation) {
        var members = new ArrayList<Integer>();
        for (int i = 0; i < Seat.PER_CELL; i++) {
            members.add(
                    infos.get((int) ((shard + generation + i) % infos.size())).id());
        }
        return new Location(shard + 1, generation, members);
    }

    public @Nullable String apply(RosterChange change) {
        return await(done -> editor().apply(change, done));
    }

    public RosterEditor editor() {
        var known = new HashSet<>(seeds);
        return new RosterEditor(client(known), seeds, node -> known.add(node.id()));
    }

    /** Clients have negative ids. */
    public Rpc client(Set<Integer> knownAddresses) {
        SimHost host = network.start(- ++clients);
        host.knowOnly(knownAddresses::contains);
        return rpc(host);
    }

    public Member startEmpty(NodeInfo info) {
        return start(info, new MemoryStore(random.nextInt() | 1));
    }

    public Member start(NodeInfo info, MemoryStore store) {
        SimHost host = network.start(info.id());
        var rpc = rpc(host);
        var dispatcher = new Dispatcher(host, host, random.split());
        var roster = new Roster(info, seeds, store, store, rpc, dispatcher);
        host.knowOnly(node -> seeds.contains(node) || roster.view().node(node) != null);
        var health = new Health(roster, store, rpc, dispatcher, HealthSettings.DEFAULT);
        health.onChange(node -> {
            if (health.state(node) == NodeState.DOWN) {
                everDown.add(node);
            }
        });
        var member = new Member(info, host, store, roster, health);
        roster.start();
        health.start();
        running.put(info.id(), member);
        return member;
    }

    public void kill(Member member) {
        member.host().kill();
        running.remove(member.id());
    }

    public Member node(int index) {
        return Objects.requireNonNull(running.get(infos.get(index).id()));
    }

    public List<Member> running() {
        return List.copyOf(running.values());
    }

    public List<Member> running(Predicate<NodeInfo> which) {
        return running.values().stream()
                .filter(member -> which.test(member.info()))
                .toList();
    }

    public static IntPredicate ids(List<Member> members) {
        var ids = new HashSet<Integer>();
        members.forEach(member -> ids.add(member.id()));
        return ids::contains;
    }

    /** How long it took until the condition held on all running nodes, to 10 ms, or -1. */
    public long timeUntilAll(Predicate<Member> condition, long limitNs) {
        for (long elapsedNs = 0; elapsedNs <= limitNs; elapsedNs += SECOND / 100) {
            if (running.values().stream().allMatch(condition)) {
                return elapsedNs;
            }
            clock.runFor(SECOND / 100);
        }
        return -1;
    }

    public long timeUntilAlike(long limitNs) {
        return timeUntilAll(
                member -> member.root() == running.values().iterator().next().root(), limitNs);
    }

    private @Nullable String await(Consumer<Consumer<@Nullable String>> action) {
        List<Optional<String>> outcome = answersWithin(
                120 * SECOND, done -> action.accept(refusal -> done.accept(Optional.ofNullable(refusal))));
        return outcome.get(0).orElse(null);
    }

    /** One run of a node. */
    public record Member(NodeInfo info, SimHost host, MemoryStore store, Roster roster, Health health) {
        public int id() {
            return info.id();
        }

        public RosterView view() {
            return roster.view();
        }

        long root() {
            return roster.gossip().root();
        }
    }
}

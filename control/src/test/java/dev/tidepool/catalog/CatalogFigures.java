package dev.tidepool.catalog;

import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Location;
import dev.tidepool.cell.Transaction;
import dev.tidepool.creation.Creation;
import dev.tidepool.driver.Route;
import dev.tidepool.env.Scheduler;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.volumes.Volumes;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.ToLongFunction;

/** Prints the catalog's costs in simulation, for the journal. Times are virtual: 0.1 to 1 ms each way, and no disk. */
final class CatalogFigures {
    private static final int VOLUMES = 125_000;
    private static final int SHARDS = 256;

    private CatalogFigures() {}

    public static void main(String[] args) {
        World world = World.founded(1, 36, SHARDS);
        List<Creation> creations = world.createAll(World.some(VOLUMES));
        CellState shard = shardState(world, 0);
        System.out.println("bytes of a shard of about 490 volumes: " + shard.encode().length);
        publish(world, creations, 5_000, 1);
        publish(world, creations, 25_000, 2);
        lookUps(world, "all up");
        world.network.isolate(party -> party < 0 || world.ids.indexOf(party) % 6 < 2);
        lookUps(world, "the client's zone cut off");
        world.network.heal();
        for (int rack = 0; rack < 2; rack++) {
            for (int node = rack; node < 36; node += 6) {
                world.member(world.ids.get(node)).host().kill();
            }
            lookUps(world, (rack + 1) + " of the 2 racks of the client's zone dead");
        }
        idleBytes(world);
    }

    private static CellState shardState(World world, int shard) {
        return world.drive(new Route(Shards.cellName(shard), world.shard(shard), null), Transaction.READ);
    }

    private static long sum(int count, ToLongFunction<Integer> term) {
        long sum = 0;
        for (int i = 0; i < count; i++) {
            sum += term.applyAsLong(i);
        }
        return sum;
    }

    private static void publish(World world, List<Creation> creations, int moves, int generation) {
        long slots = sum(SHARDS, shard -> shardState(world, shard).slot());
        long startNs = world.clock.nowNs();
        var results = new ArrayList<Catalog.Publication>();
        for (int i = 0; i < moves; i++) {
            Route route = Objects.requireNonNull(creations.get(i).route());
            var later = new Location(route.cell(), generation, route.location().nodes());
            Catalog catalog = world.member(world.ids.get(i % 36)).catalog();
            world.clock.after(Scheduler.SECOND * i / moves, () -> catalog.publish(route.name(), later, results::add));
        }
        world.clock.runUntil(() -> results.size() == moves, 600 * Scheduler.SECOND);
        long tookMs = (world.clock.nowNs() - startNs) / Scheduler.MS;
        long writes = sum(SHARDS, shard -> shardState(world, shard).slot()) - slots;
        System.out.println(moves + " moves over 1 s: " + writes + " shard writes, confirmed in " + tookMs + " ms");
    }

    private static void lookUps(World world, String condition) {
        for (Priority priority : List.of(Priority.FAILOVER, Priority.CLIENT)) {
            World.Client client = world.client();
            CatalogClient catalog = world.volumes(client).catalog();
            var waitsNs = new ArrayList<Long>();
            long startNs = world.clock.nowNs();
            for (int i = 0; i < 5_000; i++) {
                catalog.lookUp(
                        List.of("vol-" + i),
                        false,
                        priority,
                        World.TIMEOUT_NS,
                        reply -> waitsNs.add(world.clock.nowNs() - startNs));
            }
            world.clock.runUntil(() -> waitsNs.size() == 5_000, 2 * World.TIMEOUT_NS);
            System.out.printf(
                    "look-up, %s, %s: p50 %.1f ms, p99 %.1f ms, %.2f requests each%n",
                    condition,
                    priority,
                    waitsNs.get(2_500) / 1e6,
                    waitsNs.get(4_950) / 1e6,
                    client.host().messagesSent() / 5e3);
        }
    }

    private static void idleBytes(World world) {
        Rpc rpc = world.client().rpc();
        Contacts contacts = (key, random) -> world.ids;
        var many = new ArrayList<Volumes>();
        long before = heapBytes();
        for (int i = 0; i < 400_000; i++) {
            many.add(new Volumes(rpc, contacts));
        }
        System.out.println("bytes of an idle Volumes: " + (heapBytes() - before) / many.size());
    }

    private static long heapBytes() {
        System.gc();
        return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
    }
}

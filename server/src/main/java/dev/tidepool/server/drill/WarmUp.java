package dev.tidepool.server.drill;

import dev.tidepool.client.rehearsal.Rehearsal;
import dev.tidepool.env.Scheduler;
import dev.tidepool.member.Acceptor;
import dev.tidepool.member.Permissions;
import dev.tidepool.member.Replicas;
import dev.tidepool.member.Seating;
import dev.tidepool.rpc.Dispatcher;
import dev.tidepool.store.LogStore;
import dev.tidepool.transport.KeyRing;
import dev.tidepool.transport.RingSigner;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;

/** Readies a node's code for a storm: the {@link Drill} loads it, and a rehearsal on real members has it compiled. */
public final class WarmUp {
    /** A member's code runs 7 times for each of a volume's 7 operations, and a node's JVM compiles early. */
    private static final int VOLUMES = 160;

    private WarmUp() {}

    /** It runs in the background, and never fails. */
    public static CompletableFuture<Void> start() {
        return CompletableFuture.allOf(CompletableFuture.runAsync(Drill::run), Rehearsal.start(VOLUMES, WarmUp::serve));
    }

    static void serve(int node, Dispatcher dispatcher, Scheduler scheduler) {
        LogStore store = Nowhere.store(node, scheduler, new SplittableRandom());
        var replicas = new Replicas(node, store);
        KeyRing keys = KeyRing.generate();
        new Acceptor(store, replicas)
                .serve(dispatcher, new Permissions(replicas, new RingSigner(() -> keys), () -> 0, cell -> {}));
        new Seating(store, replicas).serve(dispatcher);
    }
}

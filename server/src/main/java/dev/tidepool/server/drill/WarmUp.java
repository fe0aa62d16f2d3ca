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

/**
 * Readies a node's code for a storm. The {@link Drill} runs all of the protocol, and a rehearsal on loopback the
 * transport. See journal/cheap-node.md.
 */
public final class WarmUp {
    /** Each calls 7 members as a stranger, and the code for strangers must run over 1,000 times to get its final form. */
    private static final int VOLUMES = 160;

    /** Enough to have the code compiled at all. */
    private static final int FIRST_VOLUMES = 16;

    private WarmUp() {}

    /** It runs in the background, and never fails. Its parts take turns, which leaves a core to the compiler. */
    public static CompletableFuture<Void> start() {
        return Rehearsal.start(FIRST_VOLUMES, WarmUp::serve)
                .thenRunAsync(CompilerWait::untilIdle)
                .thenRun(Drill::run)
                .thenCompose(drilled -> Rehearsal.start(VOLUMES, WarmUp::serve));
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

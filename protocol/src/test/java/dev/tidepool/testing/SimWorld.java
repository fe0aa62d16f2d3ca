package dev.tidepool.testing;

import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.tidepool.rpc.Rpc;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/** The clock, network and randomness of a simulated cluster. Each module's fixture adds its layer of a node. */
public abstract class SimWorld {
    public final SimScheduler clock = new SimScheduler();
    public final SplittableRandom random;
    public final SimNetwork network;

    protected SimWorld(long seed) {
        random = new SplittableRandom(Seeds.shifted(seed));
        network = new SimNetwork(clock, random.split());
    }

    /** Starts a caller. */
    public final Rpc rpc(int id) {
        return rpc(network.start(id));
    }

    public final Rpc rpc(SimHost host) {
        return new Rpc(host, host, random.split());
    }

    /** Runs until the call has answered, and fails if that takes longer than the limit. */
    protected final <T> List<T> answersWithin(long limitNs, Consumer<Consumer<T>> call) {
        var answers = new ArrayList<T>();
        call.accept(answers::add);
        assertTrue(clock.runUntil(() -> !answers.isEmpty(), limitNs), "the call never ended");
        return answers;
    }
}

package dev.tidepool.sim.callers;

import dev.tidepool.catalog.Contacts;
import dev.tidepool.clock.ClusterClock;
import dev.tidepool.creation.Creation;
import dev.tidepool.creation.NewVolume;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.env.Claims;
import dev.tidepool.env.Role;
import dev.tidepool.retry.KeyedRequests;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.sim.world.Violation;
import dev.tidepool.sim.world.Wires;
import dev.tidepool.volumes.RecordGuard;
import dev.tidepool.volumes.Volumes;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One run of a sound process that has a credential. */
record Agent(Wires.Port port, Claims credential, Rpc rpc, Volumes volumes, ClusterClock clock)
        implements KeyedRequests.Means {
    /** Later than any run ends. */
    private static final long EXPIRY_SECONDS = 1_000_000;

    static Claims credential(Role role, String holder, long generation) {
        return Claims.of(role, holder, generation, EXPIRY_SECONDS);
    }

    static Agent start(Scene scene, Claims credential) {
        Wires.Port port = scene.cluster.newClient();
        port.useCredential(credential, false);
        Rpc rpc = port.newRpc();
        var clock = new ClusterClock(rpc, () -> scene.nodes, () -> port.loop.nowNs() / 1_000);
        Contacts contacts = scene.newContacts();
        var volumes = new Volumes(rpc, contacts);
        volumes.guardWith(new RecordGuard(rpc, contacts, volumes, () -> scene.nodes, rollback -> {
            throw new Violation("a client raised the alarm of a rollback: " + rollback);
        }));
        return new Agent(port, credential, rpc, volumes, clock);
    }

    /** The task waits while the process is paused. */
    void run(Consumer<KeyedRequests.Means> task) {
        port.loop.after(0, () -> task.accept(this));
    }

    @Override
    public void submit(String volume, Request request, Consumer<Outcome> done) {
        volumes.submit(volume, request, done);
    }

    @Override
    public void create(NewVolume volume, Request.@Nullable Key key, long timeoutNs, Consumer<Creation> done) {
        throw new UnsupportedOperationException("an agent creates no volumes");
    }
}

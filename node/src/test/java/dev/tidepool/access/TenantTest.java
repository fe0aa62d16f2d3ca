package dev.tidepool.access;

import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.catalog.Contacts;
import dev.tidepool.catalog.Page;
import dev.tidepool.cell.Action;
import dev.tidepool.cell.Transaction;
import dev.tidepool.consensus.AcceptorState;
import dev.tidepool.consensus.Ballot;
import dev.tidepool.consensus.Consensus;
import dev.tidepool.consensus.Prepare;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.driver.Route;
import dev.tidepool.env.Claims;
import dev.tidepool.env.Network;
import dev.tidepool.env.Role;
import dev.tidepool.repair.Pool;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.testing.SimHost;
import dev.tidepool.volumes.Volumes;
import dev.tidepool.wire.Bytes;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A tenant's program that ignores its own prefix, so that only the nodes stand in its way. The tenant has v0, and not v1. */
class TenantTest {
    private final Guarded world = new Guarded(1);
    private final Pool pool = world.pool;
    private final Route foreign = pool.routes.get(1);
    private final StringBuilder heard = new StringBuilder();
    private int lastParty = -2_000;

    @ParameterizedTest
    @EnumSource(names = {"READER", "PROVISIONER"})
    void noNodeShowsAnotherTenantsVolume(Role role) {
        Rpc rpc = tenant(role);
        Volumes volumes = volumesOf(rpc);
        assertThat(run(volumes, "v0", Transaction.READ)).isInstanceOf(Outcome.Answered.class);
        assertThat(run(volumes, "v1", Transaction.READ)).as("by the catalog").isInstanceOf(Outcome.NotApplied.class);
        assertThat(run(volumes, "none", Transaction.READ).reason()).isNotEqualTo(Outcome.Reason.GONE);
        assertThat(pool.<List<Page.Volume>>await(done -> volumes.catalog().refresh(List.of("v0", "v1"), SECOND, done)))
                .isEmpty();

        volumes.hold(foreign);
        assertThat(run(volumes, "v1", Transaction.READ)).as("by its cell").isInstanceOf(Outcome.NotApplied.class);
        var told = new ArrayList<AcceptorState>();
        rpc.ask(
                foreign.location().nodes(),
                Consensus.PREPARE,
                Priority.CLIENT,
                new Prepare(foreign.cell(), 0, Ballot.NONE, 0, null, null),
                SECOND,
                told::add);
        pool.clock.runFor(2 * SECOND);
        assertThat(told).containsOnlyNulls();
        assertThat(heard).contains("\2s0").doesNotContain("\2s2");
    }

    @Test
    void aProvisionerDeletesOnlyUnderItsPrefixAndChangesNothingElse() {
        Volumes volumes = volumesOf(tenant(Role.PROVISIONER));
        volumes.hold(foreign);
        assertThat(run(volumes, "v1", new Action.Delete())).isNotInstanceOf(Outcome.Answered.class);
        assertThat(pool.newest(foreign.cell()).deleted()).isFalse();
        assertThat(run(volumes, "v0", new Action.Promote("s1", 1)).reason()).isEqualTo(Outcome.Reason.FORBIDDEN);
        assertThat(run(volumes, "v0", Transaction.cas(Bytes.utf8("k"), Bytes.EMPTY, Bytes.utf8("v")))
                        .reason())
                .isEqualTo(Outcome.Reason.FORBIDDEN);

        assertThat(run(volumesOf(tenant(Role.READER)), "v0", new Action.Delete()))
                .isNotInstanceOf(Outcome.Answered.class);
        assertThat(pool.newest(world.cell).deleted()).isFalse();
        Volumes sound = world.new Party(Claims.of(Role.PROVISIONER, "tenant", 0, Guarded.EXPIRY_SECONDS)
                        .within("v0"))
                .volumes;
        assertThat(run(sound, "v0", new Action.Delete())).isInstanceOf(Outcome.Answered.class);
        assertThat(run(sound, "v0", Transaction.READ).reason()).isEqualTo(Outcome.Reason.GONE);
    }

    private Outcome run(Volumes volumes, String name, Action action) {
        return pool.await(done -> volumes.submit(name, Request.of(action, 3 * SECOND), done));
    }

    private Volumes volumesOf(Rpc rpc) {
        List<Integer> nodes = List.copyOf(pool.running.keySet());
        return new Volumes(rpc, Contacts.among(() -> nodes, node -> null, null));
    }

    /** Its own code takes it for the cluster key, so none of the client's guards applies. */
    private Rpc tenant(Role role) {
        SimHost host = pool.network.start(--lastParty);
        host.claim(Claims.of(role, "tenant", 0, Guarded.EXPIRY_SECONDS).within("v0"));
        var unaware = new Network() {
            @Override
            public void send(int node, byte[] request) {
                host.send(node, request);
            }

            @Override
            public void onRequest(RequestListener listener) {}

            @Override
            public void onReply(ReplyListener listener) {
                host.onReply((node, reply) -> {
                    heard.append(new String(reply, StandardCharsets.ISO_8859_1));
                    listener.heard(node, reply);
                });
            }
        };
        return new Rpc(unaware, host, new SplittableRandom(lastParty));
    }
}

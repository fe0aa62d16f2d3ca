package dev.tidepool.access;

import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.catalog.Contacts;
import dev.tidepool.catalog.Page;
import dev.tidepool.cell.Action;
import dev.tidepool.cell.Transaction;
import dev.tidepool.consensus.AcceptorState;
import dev.tidepool.consensus.Attestation;
import dev.tidepool.consensus.Ballot;
import dev.tidepool.consensus.Consensus;
import dev.tidepool.consensus.Parcel;
import dev.tidepool.consensus.Prepare;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.driver.Route;
import dev.tidepool.env.Claims;
import dev.tidepool.env.Network;
import dev.tidepool.env.Role;
import dev.tidepool.lead.Lead;
import dev.tidepool.lead.Ping;
import dev.tidepool.legacy.OldMethods;
import dev.tidepool.repair.Pool;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.testing.SimHost;
import dev.tidepool.testing.SimSigner;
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
    private byte[] lastSent = new byte[0];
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

    @Test
    void noNodeOffersToLeadAnotherTenantsCell() {
        Rpc rpc = tenant(Role.READER);
        assertThat(world.ask(rpc, world.members, Lead.PING, new Ping(world.cell, 0, false)))
                .anyMatch(Ping.Pong::leads);
        assertThat(world.ask(rpc, foreign.location().nodes(), Lead.PING, new Ping(foreign.cell(), 0, false)))
                .isNotEmpty()
                .noneMatch(Ping.Pong::leads);
    }

    @Test
    void aParcelOfAnotherTenantsCellGetsNoReply() {
        Rpc rpc = tenant(Role.READER);
        assertThat(carryRead(rpc, pool.routes.get(0))).hasSize(1);
        assertThat(carryRead(rpc, foreign)).isEmpty();
    }

    @Test
    void aRequestThatKnowsNoPrefixesIsClosedToTenants() {
        Guarded old = Guarded.withOldCallers(1);
        var request = new Attestation.Request(old.cell);
        Claims reader = Claims.of(Role.READER, "tenant", 0, Guarded.EXPIRY_SECONDS);
        assertThat(old.ask(old.new Party(reader).rpc, old.members, OldMethods.ATTEST, request))
                .isNotEmpty();
        assertThat(old.ask(old.new Party(reader.within("v1")).rpc, old.members, OldMethods.ATTEST, request))
                .isEmpty();
    }

    /** Delivers a well-sealed read from one member to another, and returns the replies. */
    private List<Parcel> carryRead(Rpc carrier, Route route) {
        List<Integer> members = route.location().nodes();
        List<Integer> to = List.of(members.get(1));
        world.ask(carrier, to, Consensus.PREPARE, new Prepare(route.cell(), 0, Ballot.NONE, 0, null, null));
        Parcel parcel = Parcel.request(
                route.cell(), 0, members.get(0), to.get(0), pool.clock.nowNs(), lastSent, new SimSigner());
        return world.ask(carrier, to, Lead.CARRY, parcel);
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
                lastSent = request;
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

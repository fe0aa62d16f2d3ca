package dev.tidepool.catalog;

import static org.junit.jupiter.api.Assertions.*;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import dev.tidepool.catalog.Catalog.Publication;
import dev.tidepool.cell.Action;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Location;
import dev.tidepool.cell.Result;
import dev.tidepool.cell.Transaction;
import dev.tidepool.cell.Verdict;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.creation.Creation;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.driver.Route;
import dev.tidepool.env.Scheduler;
import dev.tidepool.rpc.Priority;
import dev.tidepool.testing.KnownBug;
import dev.tidepool.volumes.Volumes;
import dev.tidepool.wire.Bytes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class DiscoveryTest {
    private static final Action TAKE_OVER = new Action.Promote("s1", 1);
    private static final Action WRITE = Transaction.cas(Bytes.utf8("k"), Bytes.EMPTY, Bytes.utf8("1"));

    private final World world = World.founded(1, 24, 1);

    private static void assertNoSuchVolume(Outcome outcome) {
        assertEquals(
                Outcome.Reason.GONE,
                assertInstanceOf(Outcome.NotApplied.class, outcome).reason());
    }

    private void publish(String name, Location location) {
        Catalog catalog = world.member(world.ids.get(0)).catalog();
        assertNotEquals(Publication.GIVEN_UP, world.<Publication>await(done -> catalog.publish(name, location, done)));
    }

    @Test
    void aReusedNameStartsAboveItsOldEpochAndOldRoutesFollow() {
        Volumes stale = world.volumes();
        Volumes staler = world.volumes();
        Route first = world.created("v");
        stale.hold(first);
        staler.hold(new Route("v", first.location(), null));
        world.answer(stale, "v", TAKE_OVER);
        assertEquals(
                Verdict.OK,
                world.answer(world.volumes(), "v", new Action.Delete()).result().verdict());
        assertNoSuchVolume(world.run(world.volumes(), "v", Transaction.READ));
        world.created("v");

        Result result = world.answer(stale, "v", TAKE_OVER).result();
        assertEquals(new Result(Verdict.REFUSED, new VolumeRecord(4, "s0", "s1"), List.of()), result);
        world.dropSeats(first.location());
        assertEquals(
                4, world.answer(staler, "v", Transaction.READ).result().record().epoch());
    }

    @Test
    void aKeyedWriteIsNeitherRepeatedNorDeniedAfterADeletion() {
        Location first = world.created("v").location();
        var write = new Request(WRITE, Priority.CLIENT, World.TIMEOUT_NS, new Request.Key(7, 1_000));
        assertInstanceOf(Outcome.Answered.class, world.run(world.volumes(), "v", write));
        world.answer(world.volumes(), "v", new Action.Delete());
        assertInstanceOf(Outcome.Unknown.class, world.run(world.volumes(), "v", write));
        var later = new Request(WRITE, Priority.CLIENT, World.TIMEOUT_NS, new Request.Key(8, 2_000));
        assertInstanceOf(
                Outcome.Unknown.class, world.run(world.volumes(), "v", later), "the next volume could take it");
        Action inOldEpoch = Transaction.put("s0", 1, Bytes.utf8("k"), Bytes.utf8("v"));
        assertNoSuchVolume(world.run(
                world.volumes(), "v", new Request(inOldEpoch, Priority.CLIENT, World.TIMEOUT_NS, later.key())));

        world.created("v");
        assertInstanceOf(Outcome.Unknown.class, world.run(world.volumes(), "v", write));
        assertEquals(
                Verdict.OK, world.answer(world.volumes(), "v", WRITE).result().verdict(), "the key is still absent");

        world.dropSeats(first);
        for (Request request : List.of(write, later)) {
            Volumes stale = world.volumes();
            stale.hold(new Route("v", first, null));
            assertEquals(request.equals(write), world.run(stale, "v", request) instanceof Outcome.Unknown);
        }
    }

    @Test
    void aDeletionThatStoppedHalfwayIsFinishedByAnyone() {
        CellState deleted = world.drive(world.created("v"), new Action.Delete());
        assertNoSuchVolume(world.run(world.volumes(), "v", Transaction.READ));
        assertEquals(CatalogClient.Fate.DISOWNED, world.settle(deleted));

        world.drive(world.created("v"), new Action.Delete());
        assertNoSuchVolume(world.run(world.volumes(), "v", new Action.Delete()));
        assertEquals(5, Objects.requireNonNull(world.created("v").record()).epoch());
    }

    @Test
    void aMemberThatMissedACreationNeverDeniesIt() {
        int lagging = world.shard(0).nodes().get(0);
        world.network.isolate(party -> party == lagging);
        world.created("v");
        var client = world.client();
        var volumes = new Volumes(client.rpc(), (key, random) -> List.of(lagging));
        world.network.heal();
        world.network.cut(party -> party == lagging, party -> party > 0);
        var outcome = assertInstanceOf(Outcome.NotApplied.class, world.run(volumes, "v", Transaction.READ));
        assertNotEquals(Outcome.Reason.GONE, outcome.reason());
        world.network.heal();
        assertEquals(
                Verdict.OK,
                world.answer(volumes, "v", Transaction.READ).result().verdict());
    }

    @Test
    void aClientBehindASlowLinkFindsACellWhoseOldMembersAreGone() {
        Route route = world.created("v");
        World.Client far = world.client();
        Volumes volumes = world.volumes(far);
        world.answer(volumes, "v", Transaction.READ);
        publish("v", world.moveAway("v", route.location()));
        world.network.cut(party -> party == far.id(), route.location().nodes()::contains);
        world.network.distance(far.id(), 300 * Scheduler.MS);
        assertEquals(Verdict.OK, world.answer(volumes, "v", TAKE_OVER).result().verdict());
    }

    @Test
    void andANearOneWaitsForNoTimeout() {
        Route route = world.created("v");
        World.Client near = world.client();
        Volumes volumes = world.volumes(near);
        world.answer(volumes, "v", Transaction.READ);
        publish("v", world.moveAway("v", route.location()));
        world.network.cut(party -> party == near.id(), route.location().nodes()::contains);
        long startNs = world.clock.nowNs();
        assertEquals(Verdict.OK, world.answer(volumes, "v", TAKE_OVER).result().verdict());
        long waitMs = (world.clock.nowNs() - startNs) / Scheduler.MS;
        assertTrue(waitMs < 1_500, waitMs + " ms");
        KnownBug.expect("missed-move", " ms", () -> assertTrue(waitMs < 250, waitMs + " ms"));
    }

    @Test
    void frozenDiscoveryDelaysAClientAndNeverMisleadsIt() {
        Location before = world.created("v").location();
        world.frozen = true;
        Location after = world.moveAway("v", before);
        publish("v", after);
        world.created("meanwhile");
        assertEquals(before, world.entry("v").location());

        var outcomes = new ArrayList<Outcome>();
        world.volumes().submit("v", Request.of(TAKE_OVER, World.TIMEOUT_NS), outcomes::add);
        world.clock.runFor(3 * Scheduler.SECOND);
        assertEquals(List.of(), outcomes);
        world.frozen = false;
        world.clock.runFor(2 * Scheduler.SECOND);
        var answered = assertInstanceOf(Outcome.Answered.class, outcomes.get(0));
        assertEquals(Verdict.OK, answered.result().verdict());
        assertEquals(1, answered.effort().redirects());
    }

    @Test
    void failoversGoOnWhileTheCatalogIsDown() {
        Route route = world.created("v");
        Volumes volumes = world.volumes();
        volumes.holdLazily(name -> name.equals("v") ? route : null);
        world.dropSeats(world.shard(0));
        long startNs = world.clock.nowNs();
        assertEquals(Verdict.OK, world.answer(volumes, "v", TAKE_OVER).result().verdict());
        assertTrue(world.clock.nowNs() - startNs <= 4 * Scheduler.MS, "two round trips at most");

        volumes.forget();
        var outcome = assertInstanceOf(Outcome.NotApplied.class, world.run(volumes, "v", Transaction.READ));
        assertEquals(Outcome.Reason.NO_MAJORITY, outcome.reason());
    }

    /** A route holds the ballot that its party keeps, in which only one value may ever be proposed. */
    @Test
    void partiesThatAreGivenOneRouteNeverShareIt() {
        Route given = world.created("v");
        Volumes lazy = world.volumes();
        Volumes eager = world.volumes();
        lazy.holdLazily(name -> given);
        eager.hold(given);
        Route exported = eager.export().get(0);

        assertEquals(Verdict.OK, world.answer(lazy, "v", TAKE_OVER).result().verdict());
        assertEquals(1, eager.route("v").record().epoch());
        world.answer(eager, "v", Transaction.READ);
        assertEquals(2, eager.route("v").record().epoch());
        assertEquals(1, given.record().epoch());
        assertEquals(1, exported.record().epoch());
    }

    @Test
    void aLookUpNeedsOnlyOneMemberOfTheShard() {
        Location volume = world.created("v").location();
        world.clock.runFor(Scheduler.SECOND);
        List<Integer> members = world.shard(0).nodes();
        members.subList(1, 7).forEach(node -> world.member(node).host().kill());
        for (int i = 0; i < 50; i++) {
            CatalogClient catalog = world.volumes().catalog();
            CatalogReply<Entries> reply =
                    world.await(done -> catalog.lookUp(List.of("v"), false, Priority.FAILOVER, Scheduler.SECOND, done));
            assertEquals(volume, Objects.requireNonNull(reply.answer()).first().location());
        }
    }

    @Test
    void aShardThatMovesIsFoundThroughTheRoster() {
        long cell = world.created("v").cell();
        Location moved = world.moveAway(Shards.cellName(0), world.shard(0));
        assertEquals(cell, world.entry("v").cell());
        world.clock.runFor(5 * Scheduler.SECOND);
        assertEquals(moved, world.shard(0));
    }

    @Test
    void heldRoutesAreRefreshedAndOutlastTheCache() {
        List<Creation> creations = world.createAll(World.some(100));
        var volumes = new Volumes(world.client().rpc(), Contacts.among(() -> world.ids, world.roster()::node, null), 2);
        World.some(90).forEach(volume -> volumes.hold(volume.name()));
        Route held = Objects.requireNonNull(creations.get(80).route());
        volumes.hold(held);
        Location moved = world.moveAway(held.name(), held.location());
        publish(held.name(), moved);
        volumes.keepFresh(10 * Scheduler.SECOND);
        world.clock.runFor(30 * Scheduler.SECOND);
        for (int i = 90; i < 100; i++) {
            world.answer(volumes, "vol-" + i, Transaction.READ);
        }
        assertEquals(90, volumes.export().size());
        assertEquals(moved, volumes.route(held.name()).location());
        assertNull(volumes.route("vol-97"));
        assertNotNull(volumes.route("vol-98"));
    }

    @Test
    void inALargeCatalogMovesGatherForLonger() {
        World large = World.founded(2, 24, 1_024);
        Route route = large.created("v");
        var later = new Location(route.cell(), 1, route.location().nodes());
        long startNs = large.clock.nowNs();
        assertEquals(
                Publication.WRITTEN,
                large.<Publication>await(
                        done -> large.member(large.ids.get(0)).catalog().publish("v", later, done)));
        assertEquals(4, (large.clock.nowNs() - startNs) / Scheduler.SECOND);
    }

    @Test
    void movesFromEveryNodeShareAFewWrites() {
        List<Creation> creations = world.createAll(World.some(480));
        var shard = new Route(Shards.cellName(0), world.shard(0), null);
        long slot = world.drive(shard, Transaction.READ).slot();
        var results = new ArrayList<Publication>();
        for (int i = 0; i < creations.size(); i++) {
            Route route = Objects.requireNonNull(creations.get(i).route());
            var later = new Location(route.cell(), 1, route.location().nodes());
            world.member(world.ids.get(i % 24)).catalog().publish(route.name(), later, results::add);
        }
        world.clock.runFor(2 * Scheduler.SECOND);
        assertEquals(Collections.nCopies(480, Publication.WRITTEN), results);
        assertEquals(slot + 1, world.drive(shard, Transaction.READ).slot());
        assertEquals(1, Objects.requireNonNull(world.entry("vol-7").location()).generation());
    }
}

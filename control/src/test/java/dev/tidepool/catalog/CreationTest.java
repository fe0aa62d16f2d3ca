package dev.tidepool.catalog;

import static org.junit.jupiter.api.Assertions.*;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;

import dev.tidepool.catalog.CatalogClient.Fate;
import dev.tidepool.cell.Action;
import dev.tidepool.cell.Amendment;
import dev.tidepool.cell.CatalogEntry;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Keys;
import dev.tidepool.cell.Location;
import dev.tidepool.cell.Transaction;
import dev.tidepool.cell.Verdict;
import dev.tidepool.creation.Creation;
import dev.tidepool.creation.Creation.Status;
import dev.tidepool.creation.Creator;
import dev.tidepool.creation.Heritage;
import dev.tidepool.creation.NewVolume;
import dev.tidepool.creation.Requester;
import dev.tidepool.env.Scheduler;
import dev.tidepool.member.Replica;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.roster.RosterEditor;
import dev.tidepool.rpc.Priority;
import dev.tidepool.store.Table;
import dev.tidepool.testing.Medium;
import dev.tidepool.testing.SimHost;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Medium
class CreationTest {
    @Test
    void aBulkFileCanBeRunAgainAndListed() {
        World world = World.founded(1, 18, 4);
        world.network.loss(0.02).duplication(0.05);
        List<NewVolume> volumes = World.some(3_000);
        world.createAll(volumes).forEach(creation -> assertEquals(Status.CREATED, creation.status()));
        world.createAll(volumes).forEach(creation -> assertEquals(Status.EXISTS, creation.status()));
        assertEquals(3_000, world.cells().size(), "the second run made no cell");

        var listed = new ArrayList<String>();
        CatalogClient catalog = world.volumes().catalog();
        for (int shard = 0; shard < 4; shard++) {
            int number = shard;
            for (String[] after = {""}; ; after[0] = listed.get(listed.size() - 1)) {
                CatalogReply<Page> reply = world.await(done -> catalog.list(number, after[0], World.TIMEOUT_NS, done));
                Page page = Objects.requireNonNull(reply.answer());
                page.volumes().forEach(volume -> listed.add(volume.name()));
                if (!page.more()) {
                    break;
                }
            }
        }
        assertEquals(
                volumes.stream().map(NewVolume::name).sorted().toList(),
                listed.stream().sorted().toList());
    }

    @Test
    void sharesCoverTheListOnceAndBadRowsSayWhy() {
        World world = World.founded(2, 12, 8);
        var volumes = new ArrayList<>(World.some(200));
        volumes.add(new NewVolume("lost", "s0", "nowhere"));
        volumes.add(new NewVolume("twins", "s0", "s0"));
        volumes.add(new NewVolume("\0catalog/0", "s0", null));
        var results = new TreeMap<Integer, Creation>();
        for (int part = 0; part < 3; part++) {
            Creator.Listener listener = (position, creation) -> assertNull(results.put(position, creation));
            world.creator(world.client()).createAll(volumes, new Creator.Share(part, 3), listener, () -> {});
        }
        assertTrue(world.clock.runUntil(() -> results.size() == 203, World.TIMEOUT_NS));
        results.forEach((at, creation) -> assertEquals(
                at < 200 ? Status.CREATED : at == 200 ? Status.FAILED : Status.BAD_INPUT, creation.status()));
        assertTrue(Objects.requireNonNull(results.get(200)).problem().contains("knows the storage server 'nowhere'"));
    }

    @Test
    void aNewVolumeCannotBeginNearTheEpochsThatADoubleRounds() {
        World world = World.founded(2, 9, 1);
        var volumes = List.of(
                new NewVolume("highest", "s0", null, 1L << 52),
                new NewVolume("above", "s0", null, (1L << 52) + 1),
                new NewVolume("restored", "s0", null, 1L << 60, Heritage.restored(Keys.NONE, 1)));
        var results = new TreeMap<Integer, Status>();
        world.creator(world.client())
                .createAll(volumes, Creator.Share.ALL, (at, creation) -> results.put(at, creation.status()), () -> {});
        assertTrue(world.clock.runUntil(() -> results.size() == 3, World.TIMEOUT_NS));
        assertEquals(List.of(Status.CREATED, Status.BAD_INPUT, Status.CREATED), List.copyOf(results.values()));
    }

    @Test
    void racingAndCrashedCreatorsLeaveOneCell() {
        for (int seed = 0; seed < 40; seed++) {
            World world = World.founded(seed, 9, 1);
            world.network.loss(0.05).duplication(0.05);
            var results = new ArrayList<Creation>();
            for (int i = 0; i < 4; i++) {
                World.Client client = world.client();
                world.creator(client).create(new NewVolume("v", "s" + i, null), results::add);
                if (i < 2) {
                    world.clock.after(world.random.nextLong(12 * Scheduler.MS), client.host()::kill);
                }
            }
            world.clock.runFor(World.TIMEOUT_NS);
            long named = world.entry("v").cell();
            assertTrue(results.size() >= 2);
            assertTrue(results.stream()
                            .filter(each -> each.status() == Status.CREATED)
                            .count()
                    <= 1);
            results.forEach(each ->
                    assertEquals(named, Objects.requireNonNull(each.route()).cell()));
            for (CellState state : world.cells()) {
                assertEquals(state.cell() == named ? Fate.NAMED : Fate.RIVALLED, world.settle(state));
            }
        }
    }

    @Test
    void aSlowCreatorCannotClaimADisownedCell() {
        World world = World.founded(3, 9, 1);
        World.Client slow = world.client();
        var results = new ArrayList<Creation>();
        world.creator(slow).create(new NewVolume("v", "s0", "s1"), results::add);
        assertTrue(world.clock.runUntil(() -> !world.cells().isEmpty(), World.TIMEOUT_NS));
        slow.host().pause();
        CellState orphan = world.cells().iterator().next();
        assertEquals(Fate.DISOWNED, world.settle(orphan));
        world.dropSeats(orphan.location());

        slow.host().resume();
        world.clock.runFor(World.TIMEOUT_NS);
        assertEquals(Status.CREATED, results.get(0).status());
        assertNotEquals(orphan.cell(), world.entry("v").cell());
        assertEquals(
                1,
                world.answer(world.volumes(), "v", Transaction.READ)
                        .result()
                        .record()
                        .epoch());
    }

    @Test
    void deadNodesAreRoutedAround() {
        World world = World.founded(4, 18, 2);
        List<Integer> dead = world.ids.subList(6, 8);
        dead.forEach(node -> world.member(node).host().kill());
        for (Creation creation : world.createAll(World.some(300))) {
            assertEquals(Status.CREATED, creation.status());
            assertTrue(Collections.disjoint(
                    dead, Objects.requireNonNull(creation.route()).location().nodes()));
        }
    }

    @Test
    void noVolumeIsMadeOnFewerThanSevenNodes() {
        World world = World.founded(5, 7, 1);
        world.network.cut(party -> party < 0, party -> party == world.ids.get(6));
        Creation refused = world.create("v");
        assertEquals(Status.FAILED, refused.status());
        assertTrue(refused.problem().contains("needs 7 nodes"), refused.problem());
        world.createAll(World.some(20)).forEach(creation -> assertEquals(Status.FAILED, creation.status()));
        world.network.heal();
        assertEquals(CatalogEntry.ABSENT, world.entry("v"));
        world.created("v");
    }

    @Test
    void whatIsCreatedIsOnSevenDisksWheneverNodesDie() {
        for (int diesAfterMs = 0; diesAfterMs < 12; diesAfterMs++) {
            World world = World.founded(diesAfterMs, 10, 1);
            var results = new ArrayList<Creation>();
            world.creator(world.client()).create(new NewVolume("v", "s0", "s1"), results::add);
            world.clock.runFor(diesAfterMs * Scheduler.MS / 2);
            world.ids.subList(7, 10).forEach(node -> world.member(node).host().kill());
            world.clock.runFor(2 * World.TIMEOUT_NS);

            assertEquals(Status.CREATED, results.get(0).status(), results.get(0).problem());
            Location location = Objects.requireNonNull(results.get(0).route()).location();
            for (int node : location.nodes()) {
                Replica replica = world.member(node).replicas().get(location.cell());
                assertNotNull(Objects.requireNonNull(replica).seat(node));
            }
        }
    }

    @Test
    void anOutdatedNodeGetsNoSeat() {
        World world = World.founded(5, 9, 1);
        int outdated = world.ids.get(8);
        world.network.cut(party -> party >= 0, party -> party == outdated);
        var editor = new RosterEditor(world.client().rpc(), world.ids.subList(0, 3), node -> {});
        world.await(done ->
                editor.apply(new RosterChange().set("version." + outdated, "2 0.4.0"), problem -> done.accept(true)));
        for (Creation creation : world.createAll(World.some(30))) {
            assertFalse(
                    Objects.requireNonNull(creation.route()).location().nodes().contains(outdated));
        }
    }

    @Test
    void aBulkRunAgainstADeadClusterEndsSoon() {
        World world = World.founded(8, 7, 1_024);
        world.members.values().forEach(member -> member.host().kill());
        long startNs = world.clock.nowNs();
        world.createAll(World.some(5_000)).forEach(creation -> assertEquals(Status.FAILED, creation.status()));
        assertTrue(world.clock.nowNs() - startNs < 100 * Scheduler.SECOND);
    }

    @Test
    void aSuspendedRestoreDoesNotUndoADeletionThatFollowedALaterOne() {
        World world = World.founded(6, 7, 1);
        LongFunction<Status> restoreAt =
                era -> world.createAll(List.of(new NewVolume("v", "s0", null, era, Heritage.restored(Keys.NONE, era))))
                        .get(0)
                        .status();
        assertEquals(Status.CREATED, restoreAt.apply(2_000));
        world.answer(world.volumes(), "v", new Action.Delete());

        assertEquals(Status.FAILED, restoreAt.apply(1_000));
        assertEquals(Status.CREATED, restoreAt.apply(3_000));
    }

    @Test
    void aFullShardSaysSoAndStillDeletes() {
        World world = World.founded(6, 7, 1);
        String padding = "x".repeat(110);
        var volumes = World.some(1_920).stream()
                .map(volume -> new NewVolume(volume.name() + padding, "s0", "s1"))
                .toList();
        assertTrue(
                world.createAll(volumes.subList(0, 1_280)).stream().allMatch(each -> each.status() == Status.CREATED));
        var refused = new ArrayList<>(world.createAll(volumes.subList(1_280, 1_920)));
        refused.removeIf(creation -> creation.status() == Status.CREATED);
        assertTrue(refused.size() > 0);
        refused.addAll(world.createAll(List.of(new NewVolume("one-more" + padding, "s0", "s1"))));
        for (Creation creation : refused) {
            assertEquals(Status.FAILED, creation.status());
            assertTrue(creation.problem().contains("shard is full"));
        }
        assertEquals(
                Verdict.OK,
                world.answer(world.volumes(), "vol-0" + padding, new Action.Delete())
                        .result()
                        .verdict());
    }

    @Test
    void aCreationEndsByItsDeadlineAndClaimsNothingAfterIt() {
        World world = World.founded(5, 18, 1);
        world.ids.subList(6, 8).forEach(node -> world.member(node).host().pause());
        long timeoutNs = 900 * Scheduler.MS;
        var late = new ArrayList<String>();
        for (NewVolume volume : World.some(6)) {
            long startNs = world.clock.nowNs();
            Creation creation =
                    world.await(done -> world.creator(world.client()).create(volume, null, timeoutNs, done));
            assertTrue(world.clock.nowNs() - startNs <= timeoutNs + 2 * Scheduler.MS);
            if (creation.status() != Status.CREATED) {
                assertEquals(Status.UNKNOWN, creation.status());
                late.add(volume.name());
            }
        }
        assertFalse(late.isEmpty());
        world.clock.runFor(World.TIMEOUT_NS);
        late.forEach(name -> assertNull(world.entry(name).location()));
    }

    @Test
    void fencesDoNotStarveACreationThatMeetsADeadNode() {
        World world = World.founded(4, 9, 1);
        world.member(world.ids.get(6)).host().kill();
        CatalogClient writer = world.volumes().catalog();
        for (NewVolume volume : World.some(8)) {
            for (int i = 1; i <= 30; i++) {
                List<Amendment> fence = List.of(new Amendment.Fence(volume.name(), i));
                world.clock.after(
                        i * 500L * Scheduler.MS,
                        () -> writer.amend(fence, Priority.CLIENT, World.TIMEOUT_NS, reply -> {}));
            }
            world.created(volume.name());
        }
    }

    @Test
    void norOneWhoseEveryTryIsSlow() {
        World world = World.founded(4, 9, 1);
        CatalogClient writer = world.volumes().catalog();
        for (int i = 1; i <= 300; i++) {
            List<Amendment> fence = List.of(new Amendment.Fence("v", i));
            world.clock.after(
                    i * 500L * Scheduler.MS, () -> writer.amend(fence, Priority.CLIENT, Scheduler.SECOND, reply -> {}));
        }
        World.Client far = world.client();
        world.network.distance(far.id(), 150 * Scheduler.MS);

        Creation creation = world.await(
                done -> world.creator(far).create(new NewVolume("v", "s0", "s1"), null, 10 * Scheduler.SECOND, done));

        assertEquals(Status.CREATED, creation.status(), creation.problem());
        List<Amendment> other = List.of(new Amendment.Fence("other", 1));
        CatalogReply<Entries> reply = world.await(done -> writer.amend(other, Priority.CLIENT, Scheduler.SECOND, done));
        assertNotNull(reply.answer(), "fences go on once the name is claimed");
    }

    @Test
    void aTryThatBeganBeforeAVolumeWasMadeDoesNotBringItBack() {
        World world = World.founded(3, 9, 1);
        World.Client slow = world.client();
        var results = new ArrayList<Creation>();
        world.creator(slow).create(new NewVolume("v", "s0", "s1"), results::add);
        assertTrue(world.clock.runUntil(() -> !world.cells().isEmpty(), World.TIMEOUT_NS));
        slow.host().pause();
        world.created("v");
        world.answer(world.volumes(), "v", new Action.Delete());

        slow.host().resume();
        world.clock.runFor(World.TIMEOUT_NS);
        assertEquals(Status.FAILED, results.get(0).status());
        assertNull(world.entry("v").location());
        world.created("v");
    }

    @Test
    void norDoesOneWhoseRequesterHasGivenUp() {
        World world = World.founded(3, 9, 1);
        world.drive(world.created("v"), new Action.Delete());

        Creation late = world.await(done -> world.creator(world.client())
                .create(
                        new NewVolume("v", "s0", "s1"),
                        null,
                        new Requester(world.clock.nowNs(), () -> false),
                        World.TIMEOUT_NS,
                        done));

        assertEquals(Status.FAILED, late.status());
        assertNull(world.entry("v").location());
    }

    @Test
    void foundingSurvivesACrashAtAnyPointAndARival() {
        for (int seed = 0; seed < 40; seed++) {
            var world = new World(seed, 9);
            World.Client crashing = world.client();
            world.founder(crashing).found(world.nodes, world.servers, 4, problem -> {});
            world.clock.runFor(seed * Scheduler.MS);
            if (seed % 4 != 0) {
                crashing.host().kill();
            }
            assertEquals("", world.found(world.client(), 4), "seed " + seed);
            world.clock.runFor(5 * Scheduler.SECOND);
            long cell = world.created("v").cell();

            assertEquals("", world.found(world.client(), 8));
            world.clock.runFor(5 * Scheduler.SECOND);
            assertEquals(4, Shards.count(world.roster()));
            assertEquals(cell, world.entry("v").cell());
        }
    }

    @Test
    void foundingNamesASilentNodeAndFinishesLater() {
        var world = new World(7, 7);
        world.network.isolate(party -> party == world.ids.get(6));
        assertTrue(world.found(world.client(), 2).endsWith("did not answer: n6"));
        world.network.heal();
        assertEquals("", world.found(world.client(), 2));
        world.clock.runFor(5 * Scheduler.SECOND);
        world.created("v");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 6})
    void foundingWaitsForANodeThatStalls(int index) {
        var world = new World(7, 7);
        SimHost host = world.member(world.ids.get(index)).host();
        host.pause();
        world.clock.after(8 * Scheduler.SECOND, host::resume);
        assertEquals("", world.found(world.client(), 2));
    }

    @Test
    void ofTwoFoundersWithDifferentListsOnlyOneBuildsACatalog() {
        for (int seed = 0; seed < 20; seed++) {
            var world = new World(seed, 9);
            var problems = new ArrayList<String>();
            for (int nodes = 8; nodes <= 9; nodes++) {
                world.founder(world.client()).found(world.nodes.subList(0, nodes), world.servers, 4, problems::add);
            }
            world.clock.runFor(30 * Scheduler.SECOND);
            var cells = new HashSet<Long>();
            world.members
                    .values()
                    .forEach(member -> member.store().scan(Table.REPLICAS, 0, 100, (cell, row) -> cells.add(cell)));
            assertEquals(4, cells.size(), "seed " + seed + ": " + problems);
            assertTrue(problems.contains(null), "seed " + seed + ": " + problems);
        }
    }
}

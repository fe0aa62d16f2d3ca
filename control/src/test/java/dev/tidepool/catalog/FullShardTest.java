package dev.tidepool.catalog;

import static org.junit.jupiter.api.Assertions.*;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.tidepool.catalog.CatalogClient.Fate;
import dev.tidepool.cell.Action;
import dev.tidepool.cell.Amend;
import dev.tidepool.cell.Amendment;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Keys;
import dev.tidepool.cell.Transaction;
import dev.tidepool.creation.Creation;
import dev.tidepool.creation.Creation.Status;
import dev.tidepool.creation.Heritage;
import dev.tidepool.creation.NewVolume;
import dev.tidepool.driver.Driver;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.driver.Route;
import dev.tidepool.rpc.Priority;
import dev.tidepool.testing.Medium;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class FullShardTest {
    private static final long ERA = 1_800_000_000_000_000L;

    private final World world = World.founded(6, 7, 1);
    private int names;

    private static String name(int number) {
        return "x".repeat(120) + (10_000 + number);
    }

    private List<Creation> createMore(int count) {
        names += count;
        return world.createAll(IntStream.range(names - count, names)
                .mapToObj(number -> new NewVolume(name(number), "s0", "s1"))
                .toList());
    }

    private List<CellState> cellsFrom(int number) {
        return world.cells().stream()
                .filter(state -> state.name().compareTo(name(number)) >= 0)
                .toList();
    }

    @BeforeEach
    void fill() {
        for (int batch = 512; batch > 0; ) {
            batch /= createMore(batch).get(0).status() == Status.CREATED ? 1 : 8;
        }
    }

    @Test
    void aLateCopyOfARefusedClaimWinsNothing() {
        String name = name(names);
        long seenVersion = world.entry(name).version();
        assertEquals(Status.FAILED, world.create(name).status());
        for (int number = 0; number < 20; number++) {
            world.answer(world.volumes(), name(number), new Action.Delete());
        }

        List<Amendment> copy = List.of(new Amendment.Claim(
                name, seenVersion, 1, cellsFrom(names).get(0).location()));
        CatalogReply<Entries> reply =
                world.await(done -> world.volumes().catalog().claim(copy, Priority.CLIENT, World.TIMEOUT_NS, done));
        assertFalse(Objects.requireNonNull(reply.answer()).full());
        assertNull(world.entry(name).location());
    }

    @Test
    @Medium
    void aBatchThatIsTooLargeStillTakesTheRoomThatIsLeft() {
        for (int number = 0; number < 20; number++) {
            world.answer(world.volumes(), name(number), new Action.Delete());
        }
        List<Status> statuses = createMore(100).stream().map(Creation::status).toList();
        assertEquals(Set.of(Status.CREATED, Status.FAILED), Set.copyOf(statuses));
        assertEquals(Status.FAILED, createMore(1).get(0).status());
    }

    @Test
    @Medium
    void anEraTakesNoRoomFromARestoredVolume() {
        for (int number = 0; number == 0 || room() < 120; number++) {
            world.answer(world.volumes(), name(number), new Action.Delete());
        }
        int before = room();
        world.created("a");
        int overhead = before - room() - 1;
        String last = "b".repeat(room() - overhead);

        int missed = world.<Integer>await(
                done -> world.volumes().catalog().beginEra(1, ERA, World.TIMEOUT_NS, done::accept));
        assertEquals(0, missed);
        assertEquals(
                Status.CREATED, world.createAll(List.of(restored(last))).get(0).status());
        assertFalse(world.entry("d").isFolded());
        assertEquals(
                Status.CREATED, world.createAll(List.of(restored("c"))).get(0).status());
        assertTrue(world.entry("d").isFolded(), "one more had no room but that of the tombstones");
    }

    @Test
    void theLargestBatchOfRestoredVolumesHasRoomForTheEra() {
        World empty = World.founded(6, 7, 1);
        empty.<Integer>await(done -> empty.volumes().catalog().beginEra(1, ERA, World.TIMEOUT_NS, done::accept));
        List<NewVolume> volumes = IntStream.range(0, Amend.MAX_AMENDMENTS)
                .mapToObj(number -> restored(name(number)))
                .toList();
        empty.createAll(volumes).forEach(creation -> assertEquals(Status.CREATED, creation.status()));
    }

    private static NewVolume restored(String name) {
        return new NewVolume(name, "s0", "s1", ERA, Heritage.restored(Keys.NONE, ERA));
    }

    private int room() {
        var route = new Route("shard", world.shard(0), null);
        Request read = Request.of(Transaction.READ, World.TIMEOUT_NS);
        Outcome outcome =
                world.await(done -> new Driver(world.client().rpc(), (lost, priority) -> {}).submit(route, read, done));
        CellState shard = assertInstanceOf(Outcome.Answered.class, outcome).state();
        return Amend.roomBytes(true) - shard.keys().sizeBytes();
    }

    @Test
    @Medium
    void theCellsOfRefusedNamesAreDisownedAndUseUpNoRoom() {
        int first = names;
        createMore(200).forEach(creation -> assertEquals(Status.FAILED, creation.status()));
        assertEquals(200, cellsFrom(first).size());
        cellsFrom(first).forEach(state -> assertEquals(Fate.DISOWNED, world.settle(state)));

        for (int number = 0; number < 10; number++) {
            world.answer(world.volumes(), name(number), new Action.Delete());
        }
        world.created(name(0));
    }
}

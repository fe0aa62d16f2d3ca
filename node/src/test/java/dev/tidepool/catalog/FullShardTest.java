package dev.tidepool.catalog;

import static org.junit.jupiter.api.Assertions.*;

import dev.tidepool.catalog.CatalogClient.Fate;
import dev.tidepool.cell.Action;
import dev.tidepool.cell.Amendment;
import dev.tidepool.cell.CellState;
import dev.tidepool.creation.Creation;
import dev.tidepool.creation.Creation.Status;
import dev.tidepool.creation.NewVolume;
import dev.tidepool.rpc.Priority;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class FullShardTest {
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
                world.await(done -> world.volumes().catalog().amend(copy, Priority.CLIENT, World.TIMEOUT_NS, done));
        assertFalse(Objects.requireNonNull(reply.answer()).full());
        assertNull(world.entry(name).location());
    }

    @Test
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

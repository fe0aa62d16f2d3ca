package dev.tidepool.catalog;

import static dev.tidepool.env.Scheduler.MS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cell.Amendment;
import dev.tidepool.creation.Creation;
import dev.tidepool.rpc.Priority;
import java.util.List;
import org.junit.jupiter.api.Test;

class RestlessNameTest {
    private final World world = World.founded(1, 7, 1);

    @Test
    void aCreationOutlastsTheCleanUpOfItsNamesEarlierCells() {
        CatalogClient member = world.volumes().catalog();
        for (int ms = 0; ms < 1_000; ms++) {
            List<Amendment> cleanUp = List.of(new Amendment.Disown("v", 1 + ms));
            world.clock.after(ms * MS, () -> member.amend(cleanUp, Priority.CLIENT, World.TIMEOUT_NS, reply -> {}));
        }
        world.clock.runFor(50 * MS);
        Creation creation = world.create("v");
        assertThat(creation.status()).as(creation.problem()).isEqualTo(Creation.Status.CREATED);
    }
}

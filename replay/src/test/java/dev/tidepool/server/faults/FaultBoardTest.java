package dev.tidepool.server.faults;

import static dev.tidepool.transport.LinkFilter.Direction.INBOUND;
import static dev.tidepool.transport.LinkFilter.Direction.OUTBOUND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.transport.LinkFilter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FaultBoardTest {
    @Test
    void anotherMappingSeesEachChangeAndCutsAreOneWay(@TempDir Path folder) throws IOException {
        FaultBoard writer = FaultBoard.create(folder.resolve("board"), List.of(30, 10, 20));
        FaultBoard reader = FaultBoard.open(folder.resolve("board"));
        writer.setLink(30, 10, 100, 0);
        writer.setLink(30, 20, 0, 15);
        writer.setExtraSyncMs(30, 7);
        writer.setDiscoveryFrozen(true);

        LinkFilter filter = reader.filterOf(30);
        assertThat(filter.verdict(10, OUTBOUND)).isEqualTo(LinkFilter.DROP);
        assertThat(filter.verdict(20, OUTBOUND)).isEqualTo(15);
        assertThat(filter.verdict(10, INBOUND)).isEqualTo(LinkFilter.PASS);
        assertThat(filter.verdict(0, OUTBOUND)).isEqualTo(LinkFilter.PASS);
        assertThat(reader.filterOf(10).verdict(30, OUTBOUND)).isEqualTo(LinkFilter.PASS);

        writer.heal();
        assertThat(filter.verdict(10, OUTBOUND)).isEqualTo(LinkFilter.PASS);
        assertThat(reader.extraSyncMs(30)).isEqualTo(7);
        assertThat(reader.discoveryFrozen()).isTrue();
    }
}

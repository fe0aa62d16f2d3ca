package dev.tidepool.roster;

import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class ProtocolTest {
    private final SimCluster cluster = new SimCluster(1, 9, 3, 1);

    @Test
    void nodesAnnounceTheReleaseThatIsBuilt() throws IOException {
        assertThat(Files.readString(Path.of("pom.xml")))
                .contains("<version>" + NodeVersion.OWN.release() + "</version>");
    }

    @Test
    void aNewClusterStartsAtTheLatestLevel() {
        cluster.founded(0, 0);
        assertThat(cluster.node(8).view().protocol()).isEqualTo(Protocol.LATEST);
    }

    @Test
    void aRiseIsToldOnceAndNeverUndone() {
        cluster.protocol = Protocol.OLDEST;
        cluster.founded(0, 0);
        RosterView view = cluster.node(8).view();
        var rises = new AtomicInteger();
        view.listen(new RosterListener() {
            @Override
            public void protocolRaised() {
                rises.incrementAndGet();
            }
        });
        cluster.protocol = Protocol.LATEST;
        assertThat(cluster.found(0, 0)).isNull();
        cluster.clock.runFor(5 * SECOND);
        assertThat(view.protocol()).as("after founding again").isEqualTo(Protocol.OLDEST);

        assertThat(cluster.apply(new RosterChange().raiseProtocol(Protocol.LATEST)))
                .isNull();
        assertThat(cluster.apply(new RosterChange().raiseProtocol(Protocol.OLDEST)))
                .isNull();
        cluster.clock.runFor(5 * SECOND);
        assertThat(view.protocol()).isEqualTo(Protocol.LATEST);
        assertThat(rises).hasValue(1);
    }
}

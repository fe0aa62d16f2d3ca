package dev.tidepool.cli.stored;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidepool.cli.admin.CallersLeft;
import dev.tidepool.cli.admin.Operator;
import dev.tidepool.cli.admin.Topology;
import dev.tidepool.cli.admin.UpgradeHold;
import dev.tidepool.csv.Node;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.transport.ClusterFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** This release runs on the folders of 0.8.0, with one node silent, so that the level has not risen here. */
class UpgradeHoldTest {
    @TempDir
    Path scratch;

    @Test
    void aHoldIsNotClaimedWhileTheNodeThatRaisesTheLevelIsSilent() throws IOException, InterruptedException {
        without(0, operator -> {
            assertThatThrownBy(() -> UpgradeHold.set(operator)).hasMessageContaining("may have raised");
            assertThatThrownBy(() -> UpgradeHold.keep(operator)).hasMessageContaining("may have raised");
        });
    }

    @Test
    void anyOtherMayBe() throws IOException, InterruptedException {
        without(1, operator -> assertThat(UpgradeHold.set(operator)).isTrue());
    }

    @Test
    void aRolloutTrustsOnlyAHoldThatWasConfirmed() throws IOException, InterruptedException {
        without(0, operator -> {
            operator.change(new RosterChange().holdUpgradeUnconfirmed());
            assertThatThrownBy(() -> UpgradeHold.keep(operator)).hasMessageContaining("may have raised");
            operator.change(new RosterChange().holdUpgrade(true));
            assertThat(UpgradeHold.keep(operator)).isTrue();
        });
    }

    @Test
    void aClusterThatIsStillAtLevel5IsToldTheStepThatWasSkipped() throws IOException, InterruptedException {
        without(
                "0.7.0",
                1,
                operator -> assertThatThrownBy(operator::requireSupportedLevel)
                        .hasMessageContainingAll("upgrade to 0.8.0 is not finished", "tidepool upgrade finish"));
    }

    @Test
    void storageServersThatAreNotHeardStandInTheWayOfTheFinish() throws IOException, InterruptedException {
        without(1, operator -> {
            CallersLeft left = CallersLeft.seenBy(operator);
            assertThat(left.oldCallers()).isEmpty();
            assertThat(left.unheardServers()).isNotEmpty();
            assertThat(left.silentNodes()).hasSize(1);
            assertThat(left.obstacles()).hasSize(2);
        });
    }

    private interface Body {
        void run(Operator operator) throws InterruptedException;
    }

    private void without(int rankById, Body body) throws IOException, InterruptedException {
        without("0.8.0", rankById, body);
    }

    private void without(String release, int rankById, Body body) throws IOException, InterruptedException {
        Path folder = scratch.resolve("sample");
        StoredDataTest.unpack(StoredDataTest.SAMPLES.resolve("release-" + release + ".zip"), folder);
        StoredDataTest.adoptFolders(folder);
        List<Node> all = Shelf.nodesOn("127.0.0.1").stream()
                .sorted(Comparator.comparingInt(node -> NodeInfo.idOf(node.name())))
                .toList();
        List<Node> running =
                all.stream().filter(node -> !node.equals(all.get(rankById))).toList();
        ClusterFile file = ClusterFile.read(folder.resolve(Shelf.CLUSTER)).withSeeds(Topology.seedsOf(running));
        try (var shelf = new Shelf(folder, running)) {
            StoredDataTest.introduce(shelf, running);
            try (var operator = new Operator(file)) {
                body.run(operator);
            }
        }
    }
}

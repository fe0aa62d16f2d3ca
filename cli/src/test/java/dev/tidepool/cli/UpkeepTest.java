package dev.tidepool.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cli.console.Exit;
import dev.tidepool.testing.Slow;
import dev.tidepool.transport.ClusterFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** Planned work on a cluster of processes, while a client with its own copy of the cluster file must see no failure. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@SuppressWarnings("NullAway.Init")
@Slow
class UpkeepTest {
    @TempDir
    static Path folder;

    private static Yard yard;
    private static Load load;
    private static Path clientsFile;

    @BeforeAll
    static void up() throws IOException {
        yard = new Yard(folder);
        yard.createVolumes(Load.VOLUMES);
        clientsFile = Files.copy(yard.file, folder.resolve("client"));
        load = new Load(clientsFile);
    }

    @AfterEach
    void noRequestHasFailed() throws InterruptedException {
        load.awaitRound();
    }

    @AfterAll
    static void down() {
        try {
            load.close();
        } finally {
            yard.close();
        }
    }

    @Test
    @Order(1)
    void everyNodeRestartsInTurn() throws InterruptedException {
        for (int node = 1; node <= 7; node++) {
            yard.awaitOk("what-if node:n" + node);
            assertThat(yard.ok("down --node n" + node)).isEqualTo("stopped 1 nodes");
            load.awaitRound();
            yard.start(node);
        }
    }

    /** Every cell is on all 7 nodes, so a client that kept the old addresses would have no majority. */
    @Test
    @Order(2)
    void aClientFollowsAMajorityToNewAddresses() throws IOException, InterruptedException {
        for (int node = 1; node <= 4; node++) {
            yard.awaitOk("what-if node:n" + node);
            yard.ok("down --node n" + node);
            yard.startAtNewAddresses(node);
            load.awaitRound();
            yard.awaitOk("status");
        }
        ClusterFile before = ClusterFile.read(yard.file);
        yard.ok("seeds");
        assertThat(ClusterFile.read(yard.file).seeds())
                .filteredOn(seed -> !before.seeds().contains(seed))
                .hasSize(4);
    }

    @Test
    @Order(3)
    void eachStepOfAKeyRotationWaitsUntilItIsSafe() throws IOException {
        Path operators = Files.copy(yard.file, folder.resolve("operator"));
        Run.of("keys", "add", "--cluster", operators).exitsWith(Exit.OK);
        Run early = Run.of("keys", "activate", "--cluster", operators);
        early.exitsWith(Exit.REFUSED);
        assertThat(early.err()).contains("without this cluster file", "n7");

        ClusterFile.read(operators).write(yard.file);
        yard.run("keys retire").exitsWith(Exit.REFUSED);
        yard.ok("keys activate --wait 60");
        var waiting = CompletableFuture.supplyAsync(() -> yard.ok("keys retire --quiet 3 --wait 60"));
        Run clientLags = yard.run("keys retire --quiet 3 --wait 8");
        clientLags.exitsWith(Exit.REFUSED);
        assertThat(clientLags.err()).contains("under an old key");

        ClusterFile.read(yard.file).withRemoved(List.of("gone")).write(yard.file);
        ClusterFile.read(yard.file).write(clientsFile);
        assertThat(waiting.join()).startsWith("keys [2], active 2");
        assertThat(ClusterFile.read(yard.file).removed())
                .as("a change during the wait")
                .contains("gone");
        yard.ok("keys status --wait 60");
        ClusterFile.read(yard.file).write(clientsFile);
        Run shutOut = Run.of("read", "v0", "--timeout", "1", "--cluster", operators);
        shutOut.exitsWith(Exit.NOT_APPLIED);
        assertThat(shutOut.err()).contains("The key is refused at ");
    }

    @Test
    @Order(4)
    void aNewNodeTakesThePlaceOfADrainedOne() throws IOException, InterruptedException {
        yard.startAtNewAddresses(8);
        Yard.await("n8 in the roster", () -> yard.run("drain n7").exitCode() == Exit.OK);
        yard.ok("down --node n8");
        yard.run("drain n7 --no-wait").exitsWith(Exit.REFUSED);
        yard.ok("up");
        assertThatTheLastSeedIsReplacedAsItLeaves("n7");
        yard.run("remove n6").exitsWith(Exit.REFUSED);
        yard.run("remove n6 --lost").exitsWith(Exit.REFUSED);
        yard.ok("remove n7");
        yard.ok("down --node n7");
        Yard.await("n7 to be forgotten", () -> !yard.run("status").out().contains("n7"));
        assertThat(yard.run("explain v0").out()).contains("n8");
    }

    private static void assertThatTheLastSeedIsReplacedAsItLeaves(String node) throws IOException {
        ClusterFile whole = ClusterFile.read(yard.file);
        Path narrow = folder.resolve("one seed");
        for (String command : List.of("drain " + node, "seeds")) {
            whole.withSeeds(whole.seeds().stream()
                            .filter(seed -> seed.name().equals(node))
                            .toList())
                    .write(narrow);
            Run.of(Stream.concat(Stream.of(command.split(" ", -1)), Stream.of("--cluster", narrow))
                            .toArray())
                    .exitsWith(Exit.OK);
            assertThat(ClusterFile.read(narrow).seeds())
                    .hasSize(7)
                    .noneMatch(seed -> seed.name().equals(node));
        }
    }

    @Test
    @Order(5)
    void theHoldIsSettable() {
        assertThat(yard.ok("bands deal")).as("for racks this small").contains("nodes in bands: 0");
        assertThat(yard.ok("hold")).contains("600 s");
        assertThat(yard.ok("hold 3600")).contains("3600 s");
    }

    @Test
    @Order(5)
    void aBackupIsOnline() {
        assertThat(yard.ok("backup", folder.resolve("backup"))).startsWith("saved 20 volumes");
    }

    @Test
    @Order(6)
    void aKeyIsNotActivatedWithoutANodeThatJoinedDuringTheWait() throws IOException, InterruptedException {
        Path operators = Files.copy(yard.file, folder.resolve("second operator"));
        Run.of("keys", "add", "--cluster", operators).exitsWith(Exit.OK);
        var waiting =
                CompletableFuture.supplyAsync(() -> Run.of("keys", "activate", "--wait", 20, "--cluster", operators));
        yard.startAtNewAddresses(9);
        Yard.await("n9 in the roster", () -> yard.run("status --json").out().contains("\"n9\""));
        yard.ok("down --node n9");
        ClusterFile.read(operators).write(yard.file);
        waiting.join().exitsWith(Exit.REFUSED);
    }
}

package dev.tidepool.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cli.admin.Canary;
import dev.tidepool.cli.admin.Operator;
import dev.tidepool.cli.admin.StopFence;
import dev.tidepool.cli.console.Exit;
import dev.tidepool.cli.rollout.RolloutFile;
import dev.tidepool.cli.rollout.Unit;
import dev.tidepool.roster.Protocol;
import dev.tidepool.testing.Slow;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.transport.ClusterFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Seven real nodes under load, so that every cell is on all of them. */
@SuppressWarnings("NullAway.Init")
@Slow
class RolloutTest {
    /** Its arguments: java, a class path, the cluster file, a file for notes, a verb, and then the step's machines. */
    private static final String STEP = """
            java=$1 classes=$2 cluster=$3 notes=$4 verb=$5; shift 5
            tidepool() { "$java" --enable-native-access=ALL-UNNAMED -XX:TieredStopAtLevel=1 -cp "$classes" dev.tidepool.cli.Tidepool "$@" --cluster "$cluster"; }
            echo "$TIDEPOOL_ROLLOUT $*" >>"$notes"
            [ "$verb" = restart-first ] && [ "$1" != m1 ] && exit 3
            for machine; do
              [ "$verb" = "restart-but-$machine" ] && exit 255
              tidepool down --node "n${machine#m}"
              [ "$verb" = stop ] && exit 4
              tidepool up --replicas 1000 --no-rehearsal --no-api --machine "$machine" || exit
            done
            """;

    @TempDir
    static Path folder;

    private static Yard yard;
    private static Load load;

    @TempDir
    Path own;

    @BeforeAll
    static void up() throws IOException {
        yard = new Yard(folder);
        yard.createVolumes(Load.VOLUMES);
        load = new Load(yard.file);
    }

    @AfterEach
    void noRequestHasFailed() throws InterruptedException {
        load.awaitRound();
    }

    @AfterEach
    void freeNodes() throws IOException {
        asRollout("elsewhere", StopFence::freeAll);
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
    void aPlanBeginsWithOneNodeOfTwoRacksAndThenTakesAsManyAsTheSlackAllows() {
        assertThat(yard.ok("rollout --plan")).isEqualTo("""
                5 steps:
                racks r1 and r2, after which changed nodes decide 100.0% of the cells
                1: n1
                2: n5, n2
                3: n6
                zone z, after which changed nodes decide 100.0% of the cells
                4: n4, n3
                5: n7""");
        assertThat(yard.ok("rollout --plan --slack 0")).startsWith("3 steps");
        assertThat(yard.ok("rollout --plan --slack 2")).startsWith("7 steps");
    }

    @Test
    void theWayBackNamesTheNodesOnAnotherReleaseThatItsRecordLacks() throws IOException {
        roll("--by machine", "stop").exitsWith(Exit.UNHEALTHY);
        roll("--back", "restart").exitsWith(Exit.OK);

        Run back = roll("--back --release 0.1.0", "restart");
        back.exitsWith(Exit.UNHEALTHY);
        assertThat(back.err()).contains("but not n1, n2", "To take those to 0.1.0");
    }

    @Test
    void aFailedStepStopsItAndItResumesAndGoesBack() throws IOException {
        assertThat(roll("--by machine", "stop").exitsWith(Exit.UNHEALTHY)).contains("exited with 4");
        assertThat(roll("--by machine", "restart").exitCode()).isEqualTo(Exit.BAD_INPUT);
        assertThat(roll("--resume", "restart-first").exitsWith(Exit.UNHEALTHY)).contains("exited with 3");
        assertThat(roll("--back", "restart").exitsWith(Exit.OK)).isEqualTo("went back in 3 steps");
        assertNoNodeIsHeld();

        assertThat(notes())
                .containsExactly("forward m1", "forward m1", "forward m5 m2", "back m5", "back m2", "back m1");
    }

    @Test
    void aResumedRolloutKeepsItsTermsAndAnswersForANodeThatFailedAfterItPassed() throws IOException {
        assertThat(roll("--by machine --at-most 1", "restart-first").exitsWith(Exit.UNHEALTHY))
                .contains("exited with 3");
        assertThat(withRecord("--resume --plan")).startsWith("6 steps").doesNotContain("m1");
        assertThat(roll("--resume --plan", "restart").exitsWith(Exit.OK))
                .as("with another command")
                .startsWith("7 steps");

        yard.ok("down --node n1");
        assertThat(withRecord("--resume --plan")).contains("1: m1\n2: m5\n");
        assertThat(rollWith("--resume").exitsWith(Exit.UNHEALTHY)).contains("exited with 3");
        assertThat(notes()).containsExactly("forward m1", "forward m5", "forward m1", "forward m5");
    }

    @Test
    void theWayBackPassesOverADeadMachineAndIsClosedOnceTheLevelHasRisen() throws IOException {
        assertThat(roll("--by machine", "restart-first").exitsWith(Exit.UNHEALTHY))
                .contains("exited with 3");
        yard.ok("down --node n5");
        yard.ok("down --node n2");
        assertThat(roll("--back", "restart-but-m5").exitsWith(Exit.UNHEALTHY)).contains("all went back but m5");
        assertThat(notes()).endsWith("back m5 m2", "back m5", "back m2", "back m1");

        String record = Files.readString(own.resolve("record"));
        Files.writeString(
                own.resolve("record"),
                record.replace("\"protocol\":" + Protocol.LATEST, "\"protocol\":" + Protocol.OLDEST));
        roll("--back", "restart").exitsWith(Exit.REFUSED);
        assertThat(notes()).endsWith("back m1");

        Files.writeString(own.resolve("record"), record);
        assertThat(roll("--back", "restart").exitsWith(Exit.OK)).isEqualTo("went back in 1 step");
        assertNoNodeIsHeld();
    }

    @Test
    void aWayBackThatTookNoStepLeavesTheRecordFinished() throws IOException, InterruptedException {
        yard.awaitOk("status");
        rollWith("--by machine", own.resolve("absent")).exitsWith(Exit.UNHEALTHY);
        Path record = own.resolve("record");
        Files.writeString(
                record,
                Files.readString(record)
                        .replace("\"finished\":false", "\"finished\":true")
                        .replace("\"touched\":[]", "\"touched\":[\"m1\"]"));
        asRollout("elsewhere", fence -> fence.take(Set.of(NodeInfo.idOf("n7"))));
        roll("--back --timeout 3", "restart").exitsWith(Exit.UNHEALTHY);
        assertThat(Files.readString(own.resolve("record"))).contains("\"finished\":true");
    }

    @Test
    void theWayBackLeavesNothingOfARunThatWasKilledBeforeItRecordedItsStep() throws IOException, InterruptedException {
        yard.awaitOk("status");
        rollWith("--by machine", own.resolve("absent")).exitsWith(Exit.UNHEALTHY);
        asRollout("record", fence -> fence.take(Set.of(NodeInfo.idOf("n7"))));
        roll("--back", "restart").exitsWith(Exit.OK);
        assertNoNodeIsHeld();

        asRollout("record", StopFence::postNotice);
        roll("--back", "restart").exitsWith(Exit.OK);
        assertNoNodeIsHeld();
        assertThat(notes()).containsExactlyInAnyOrder("back m1", "back m7");
    }

    @Test
    void aMachineThatAFailedTryStartedGetsNoSecondWithoutSlack() throws IOException {
        roll("--by machine", "restart-first").exitsWith(Exit.UNHEALTHY);
        yard.ok("down --node n5,n2");
        try {
            assertThat(roll("--back --slack 2 --timeout 20", "restart-but-m2").exitCode())
                    .isEqualTo(Exit.UNHEALTHY);
            assertThat(notes()).endsWith("back m5 m2", "back m2");
        } finally {
            yard.ok(Yard.UP + " --no-api --machine m2,m5");
        }
    }

    @Test
    void aSecondRolloutTakesNoStepBesideOneThatMayYetStopItsNodes() throws IOException, InterruptedException {
        yard.awaitOk("status");
        for (String record : List.of("elsewhere", "record")) {
            try (var operator = new Operator(ClusterFile.read(yard.file))) {
                operator.members();
                RolloutFile.fresh(own.resolve(record), 0, Unit.Kind.NODE)
                        .fence(operator)
                        .take(Set.of(NodeInfo.idOf("n7")));
            }
            if (record.equals("elsewhere")) {
                assertThat(rollWith("--slack 0", "false").exitsWith(Exit.UNHEALTHY))
                        .contains("a rollout is taking a step", "elsewhere");
                assertThat(rollWith("--take-over", "false").exitsWith(Exit.UNHEALTHY))
                        .contains("exited with 1");
            }
        }
        assertThat(rollWith("--resume").exitsWith(Exit.UNHEALTHY))
                .as("after a killed run of its own")
                .contains("exited with 1");
        assertThat(rollWith("--resume --take-over", own.resolve("absent")).exitsWith(Exit.UNHEALTHY))
                .as("a program that never started holds nothing")
                .contains("Cannot run program");
        yard.ok("create open s1 s2");
    }

    @Test
    void aRolloutThatStopsBeforeItsFirstStepIsTheOneThatIsResumed() throws IOException, InterruptedException {
        yard.awaitOk("status");
        Files.writeString(
                own.resolve("record"), """
                {"cluster":%d,"by":"NODE","touched":["n1","n2","n3","n4","n5","n6","n7"],
                 "passed":["n1","n2","n3","n4","n5","n6","n7"],"finished":true}""".formatted(ClusterFile.read(yard.file).clusterId()));
        asRollout("elsewhere", fence -> {
            fence.take(Set.of(NodeInfo.idOf("n7")));
        });
        assertThat(rollWith("--slack 0", "false").exitsWith(Exit.UNHEALTHY)).contains("elsewhere", "Add --resume");
        assertThat(rollWith("--resume --take-over").exitsWith(Exit.UNHEALTHY)).contains("exited with 1");
    }

    @Test
    void aRecordOfTheEarlierReleaseIsResumed() throws IOException {
        Files.writeString(
                own.resolve("record"), """
                {"cluster":%d,"by":"NODE","touched":["n1","n4"],"passed":["n1"],"finished":false}""".formatted(ClusterFile.read(yard.file).clusterId()));
        assertThat(withRecord("--resume --plan")).contains("n4").doesNotContain("n1");
    }

    @Test
    void aWholeRolloutWatchesEachStageUnderLoad() throws IOException {
        assertThat(roll("--by machine --watch 1", "restart").exitsWith(Exit.OK))
                .isEqualTo("the rollout is finished, after 5 steps");
        assertNoNodeIsHeld();
        assertThat(Files.readString(own.resolve("record"))).contains("\"cleared\":[\"racks r1 and r2\",\"zone z\"]");
    }

    @Test
    void aCommandThatRestartsNothingIsNotTakenForDone() throws InterruptedException {
        yard.awaitOk("status");
        assertThat(rollWith("--timeout 3", "true").exitsWith(Exit.UNHEALTHY)).contains("n1 has not restarted");
    }

    @ParameterizedTest
    @CsvSource({"true,n1 has not restarted", "false,exited with 1"})
    void aNodeWhoseRestartMayStillComeStaysHeld(String program, String reason)
            throws IOException, InterruptedException {
        yard.awaitOk("status");
        assertThat(rollWith("--timeout 3", program).exitsWith(Exit.UNHEALTHY)).contains(reason);
        asRollout("elsewhere", fence -> assertThat(fence.take(Set.of()).rival()).isPresent());
    }

    @Test
    void aResumedRolloutCountsTheNodesOfItsFailedStepAsStopping() throws IOException {
        roll("--by machine", "restart-first").exitsWith(Exit.UNHEALTHY);
        assertThat(roll("--resume", "restart-but-m5").exitsWith(Exit.UNHEALTHY)).contains("exited with 255");
        assertThat(notes())
                .as("m1 needs the new command first, but has no slack beside m5 and m2")
                .containsExactly("forward m1", "forward m5 m2", "forward m5");
    }

    @Test
    void theCanaryFailsANodeThatSixOthersWouldCoverFor() throws IOException {
        List<Integer> others =
                Stream.of(2, 3, 4, 5, 6, 7).map(n -> NodeInfo.idOf("n" + n)).toList();
        try (var operator = new Operator(ClusterFile.read(yard.file))) {
            operator.members();
            var canary = new Canary(operator);
            assertThat(canary.test(NodeInfo.idOf("n1"), others)).isEmpty();
            assertThat(canary.test(NodeInfo.idOf("absent"), others)).contains("it grants no seat");
        }
    }

    private void assertNoNodeIsHeld() throws IOException {
        asRollout("elsewhere", fence -> assertThat(fence.take(Set.of()).rival()).isEmpty());
    }

    private void asRollout(String record, Consumer<StopFence> work) throws IOException {
        try (var operator = new Operator(ClusterFile.read(yard.file))) {
            operator.members();
            work.accept(
                    RolloutFile.fresh(own.resolve(record), 0, Unit.Kind.NODE).fence(operator));
        }
    }

    private List<String> notes() throws IOException {
        return Files.readAllLines(own.resolve("notes"));
    }

    private String withRecord(String options) {
        return rollWith(options).exitsWith(Exit.OK);
    }

    private Run roll(String options, String verb) {
        return rollWith(
                options,
                "sh",
                "-c",
                STEP,
                "step",
                Path.of(System.getProperty("java.home"), "bin", "java"),
                System.getProperty("java.class.path"),
                yard.file,
                own.resolve("notes"),
                verb);
    }

    private Run rollWith(String options, Object... command) {
        var line = new ArrayList<Object>(List.of("rollout", "--cluster", yard.file, "--record", own.resolve("record")));
        line.addAll(List.of(("--soak 0 " + options + " --").split(" ", -1)));
        line.addAll(List.of(command));
        return Run.of(line.toArray());
    }
}

package dev.tidepool.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidepool.cli.admin.Operator;
import dev.tidepool.cli.admin.OperatorCut;
import dev.tidepool.cli.console.Exit;
import dev.tidepool.cli.local.Loopback;
import dev.tidepool.cli.rollout.Rollout;
import dev.tidepool.cli.rollout.RolloutFile;
import dev.tidepool.cli.rollout.Settings;
import dev.tidepool.cli.rollout.StepCommand;
import dev.tidepool.cli.rollout.WayBack;
import dev.tidepool.csv.Node;
import dev.tidepool.roster.Protocol;
import dev.tidepool.testing.Slow;
import dev.tidepool.transport.ClusterFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a rollout makes of nodes that do not answer. */
@SuppressWarnings("NullAway.Init")
@Slow
class RolloutSilenceTest {
    /** Its arguments: java, a class path, the cluster file and one machine. The node n8 stays up only after m2's turn. */
    private static final String STEP = """
            java=$1 classes=$2 cluster=$3
            tidepool() { "$java" --enable-native-access=ALL-UNNAMED -XX:TieredStopAtLevel=1 -cp "$classes" dev.tidepool.cli.Tidepool "$@" --cluster "$cluster"; }
            tidepool down --node "n${4#m}" && tidepool up --replicas 1000 --no-rehearsal --no-api --machine m1,m2 || exit
            [ "$4" = m2 ] || tidepool down --node n8
            """;

    @TempDir
    Path folder;

    @AutoClose
    private Yard yard;

    @BeforeEach
    void up() throws IOException {
        yard = new Yard(folder);
    }

    @Test
    void aNodeThatOnlyTheOperatorCannotHearIsNotRestarted() throws IOException {
        ClusterFile cluster = ClusterFile.read(yard.file);
        RolloutFile file = RolloutFile.read(recordOf("\"m7\""), cluster.clusterId());
        var command = new StepCommand(List.of("false"), folder.resolve("log"));
        var settings = new Settings(1, 1, 3, 0, 0, null);
        try (var operator = new Operator(cluster)) {
            OperatorCut.from(operator, "n7");
            assertThatThrownBy(() -> new WayBack(operator, settings, file, note -> {}).run(command))
                    .hasMessageContaining("n7 does not answer here, but it runs");
            var change = new RolloutFile.Change(command.words(), settings);
            assertThatThrownBy(() -> new Rollout(operator, change, file, note -> {}).run(command))
                    .hasMessageContaining("n7 does not answer here, but it runs");
        }
    }

    @Test
    void aStepForNodesThatAreDownStopsOtherRollouts() throws IOException {
        String rival = """
                exec "$1" --enable-native-access=ALL-UNNAMED -XX:TieredStopAtLevel=1 -cp "$2" dev.tidepool.cli.Tidepool \\
                  rollout --cluster "$3" --slack 0 -- false
                """;
        yard.ok("down --node n7");
        Run.of(
                        "rollout",
                        "--cluster",
                        yard.file,
                        "--record",
                        recordOf("\"m7\""),
                        "--back",
                        "--soak",
                        0,
                        "--",
                        "sh",
                        "-c",
                        rival,
                        "step",
                        Path.of(System.getProperty("java.home"), "bin", "java"),
                        System.getProperty("java.class.path"),
                        yard.file)
                .exitsWith(Exit.UNHEALTHY);
        assertThat(folder.resolve("record.log")).content().contains("a rollout is taking a step");
        assertThat(Run.of("rollout", "--cluster", yard.file, "--slack", 0, "--", "false")
                        .exitsWith(Exit.UNHEALTHY))
                .as("after its end")
                .contains("exited with 1");
    }

    @Test
    void aDeadNodeOnALiveMachineHoldsUpNoOtherMachine() throws IOException, InterruptedException {
        yard.ok("repair stop");
        Path topology = folder.resolve("n8.csv");
        Node.write(topology, Loopback.place(List.of(new Node("n8", "z", "r1", "m1", ""))));
        yard.ok(Yard.UP + " --topology", topology);
        Yard.await("n8 to join", () -> yard.run("status").out().contains("8 of 8"));
        yard.ok("down --node n8");

        Run back = Run.of(
                "rollout",
                "--cluster",
                yard.file,
                "--record",
                recordOf("\"m1\",\"m2\""),
                "--back",
                "--soak",
                0,
                "--timeout",
                120,
                "--",
                "sh",
                "-c",
                STEP,
                "step",
                Path.of(System.getProperty("java.home"), "bin", "java"),
                System.getProperty("java.class.path"),
                yard.file);
        assertThat(back.exitsWith(Exit.OK)).isEqualTo("went back in 2 steps");
        assertThat(back.err()).containsSubsequence(": m1", ": m2");
    }

    private Path recordOf(String touched) throws IOException {
        return Files.writeString(folder.resolve("record"), """
                {"cluster":%d,"by":"MACHINE","touched":[%s],"passed":[],"finished":false,
                "outset":{"protocol":%d,"firstRacks":[{"zone":"z","rack":"r1"}],"usual":{"unanswered":0,"stalled":0}}}""".formatted(
                        ClusterFile.read(yard.file).clusterId(), touched, Protocol.LATEST));
    }
}

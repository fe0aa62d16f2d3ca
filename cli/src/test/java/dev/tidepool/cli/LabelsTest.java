package dev.tidepool.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cli.console.Exit;
import dev.tidepool.testing.Slow;
import dev.tidepool.topology.NodeInfo;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An operator changes the labels and files of a cluster of processes. */
@SuppressWarnings("NullAway.Init")
@Slow
class LabelsTest {
    @TempDir
    static Path folder;

    private static Yard yard;

    @BeforeAll
    static void up() throws IOException {
        yard = new Yard(folder);
    }

    @AfterAll
    static void down() {
        yard.close();
    }

    @Test
    void aRackNameThatTwoZonesShareMustBeGivenWithItsZone() throws Exception {
        yard.ok("add-servers", Files.writeString(folder.resolve("far.csv"), "server,zone,rack\nfar,west,r3\n"));

        Run ambiguous = yard.run("what-if rack:r3");
        ambiguous.exitsWith(Exit.BAD_INPUT);
        assertThat(ambiguous.err()).contains("rack:west/r3, rack:z/r3");
        assertThat(yard.run("what-if rack:west/r3").out()).contains("(0 nodes)");
        assertThat(yard.run("what-if rack:z/r3").out()).contains("(2 nodes)");
        assertThat(yard.run("rename zone:west Z").err()).contains("for the zone z");
    }

    @Test
    void aRackIsRenamedUnlessItsNewNameMeansAnotherPlace() throws Exception {
        yard.run("rename rack:r0 r1").exitsWith(Exit.REFUSED);
        yard.run("rename node:n1 r9").exitsWith(Exit.BAD_INPUT);
        yard.run("rename rack:r0 rack:r9").exitsWith(Exit.BAD_INPUT);

        yard.ok("rename rack:r0 corner");
        assertThat(yard.run("what-if rack:corner").out()).contains("(1 node)");
        assertThat(yard.run("rename rack:r2 r0").err()).contains("former name");

        yard.ok("rename rack:corner r0");
    }

    @Test
    void initChangesNoListedRowAndSaysSo() throws IOException {
        Path nodes = folder.resolve("renamed.csv");
        Files.writeString(nodes, Files.readString(folder.resolve("nodes.csv")).replace(",z,r", ",east,east-r"));
        Path servers = Files.writeString(folder.resolve("moved.csv"), "server,zone,rack\ns1,east,east-r1\n");

        Run init = yard.run("init", nodes, "--servers", servers);
        init.exitsWith(Exit.OK);
        assertThat(init.err()).contains("n1 (z/r1, machine m1", "s1 (z/r1)").containsPattern("have no row.* s2");
        assertThat(yard.run("status").out()).doesNotContain("east");
    }

    @Test
    void aNodeThatStartsWithOtherLabelsRunsAndStatusSaysSo() throws Exception {
        // Its machine is then in two zones, as while a zone is renamed node by node.
        assertThat(statusWith("n5", rows -> rows.replace("n5,z,r1,m5", "n5,north,r1,m6"), "labels that differ"))
                .contains("n5 was listed in z/r1, machine m5, and is now in north/r1, machine m6");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            n6,.*     | ''           | has no node 'n6'
            n6,       | '#n6,'       | has no node 'n6'
            (?s).*    | ''           | is empty
            m6,.*     | m6,0.0.0.0:1 | nobody can send to
            """)
    void aNodeWhoseRowIsSpoiledRunsOnItsLastOne(String part, String replacement, String fault) throws Exception {
        assertThat(statusWith("n6", rows -> rows.replaceFirst(part, replacement), fault))
                .contains("n6 falls back on");
    }

    @Test
    void norDoOtherRowsOrALostCertificateKeepItDown() throws Exception {
        assertThat(statusWith(
                        "n4",
                        rows -> rows + "#n9,z\nn1,z,r1,m1,nowhere,more\n",
                        "serves no HTTP",
                        "--tls-cert=gone",
                        "--tls-key=gone"))
                .doesNotContain("falls back");
    }

    @Test
    void upStartsTheNodesThatRanBeforeAndThenBlamesTheFile() throws IOException {
        yard.ok("down --node n2");
        Run up = yard.run(Yard.UP + " --machine m2 --topology", Files.writeString(folder.resolve("empty.csv"), ""));
        up.exitsWith(Exit.BAD_INPUT);
        assertThat(up.err()).contains("is empty");
        assertThat(yard.ok(Yard.UP)).contains("(0 started now)");
    }

    /** Runs the node as its systemd unit does, on an edited topology file, until the status has the awaited words. */
    private static String statusWith(String node, UnaryOperator<String> edit, String awaited, String... options)
            throws Exception {
        Path topology = Files.writeString(
                folder.resolve("edited.csv"), edit.apply(Files.readString(folder.resolve("nodes.csv"))));
        var command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                Tidepool.class.getName(),
                "node",
                "--no-rehearsal",
                "--name=" + node,
                "--topology=" + topology,
                "--cluster=" + yard.file,
                "--data=" + folder.resolve("cluster.nodes/" + node + "." + NodeInfo.idOf(node) + "/data")));
        command.addAll(List.of(options));
        yard.ok("down --node " + node);
        File log = folder.resolve("log").toFile();
        Process process = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(log)
                .start();
        try {
            Supplier<String> status = () -> yard.run("status").out().replaceAll("\\s+", " ");
            Yard.await(awaited, () -> !process.isAlive() || status.get().contains(awaited));
            assertThat(process.isAlive()).as(Files.readString(log.toPath())).isTrue();
            return status.get();
        } finally {
            process.destroy();
            process.waitFor();
            yard.ok(Yard.UP);
        }
    }
}

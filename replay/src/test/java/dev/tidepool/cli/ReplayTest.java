package dev.tidepool.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.tidepool.cli.console.Exit;
import dev.tidepool.roster.NodeVersion;
import dev.tidepool.testing.Slow;
import dev.tidepool.workload.format.History;
import dev.tidepool.workload.format.HistoryRow;
import dev.tidepool.workload.format.Outcome;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Replays on seven node processes. Every cell is on all seven, so each fault hits every volume. */
@Execution(ExecutionMode.CONCURRENT)
@Slow
class ReplayTest {
    @TempDir
    Path folder;

    private Path write(int nodes, String events) throws IOException {
        Files.writeString(
                folder.resolve("nodes.csv"),
                IntStream.rangeClosed(1, nodes)
                        .mapToObj(n -> "n" + n + ",z,r" + n + ",m" + n + "\n")
                        .collect(Collectors.joining("", "node,zone,rack,machine\n", "")));
        Files.writeString(folder.resolve("servers.csv"), "server,zone,rack\neast,z,r1\nwest,z,r2\nother,z,r3\n");
        Files.writeString(
                folder.resolve("volumes.csv"), "volume,primary,secondary\nv,east,west\nw,east,west\nx,west,\n");
        Files.writeString(folder.resolve("events.csv"), "at_ms,action,target,server,epoch,key,expect,value\n" + events);
        return folder;
    }

    private Run replay(Path workload) {
        return Run.of("replay", workload, "--history", folder.resolve("h.csv"), "--scratch", folder.resolve("scratch"));
    }

    /** Returns the rows, once the history is verified and all is cleaned up. */
    private List<HistoryRow> play(String events) throws IOException {
        replay(write(7, events)).exitsWith(Exit.OK);
        Run.of("verify", folder, folder.resolve("h.csv")).exitsWith(Exit.OK);
        assertThat(folder.resolve("scratch")).isEmptyDirectory();
        return History.read(folder.resolve("h.csv"));
    }

    @Test
    void theHistoryIsWrittenBeforeTheCleanUp() throws IOException {
        var seen = new ArrayList<String>();
        var notes = new PrintWriter(Writer.nullWriter()) {
            @Override
            public void println(String note) {
                if (note.endsWith("stopping the nodes")) {
                    assertThat(History.read(folder.resolve("h.csv"))).hasSize(1);
                    assertThat(folder.resolve("scratch")).isNotEmptyDirectory();
                    seen.add(note);
                }
            }
        };
        Path workload = write(7, "0,read,v,west,,,,\n");
        Tidepool.run(
                notes,
                notes,
                "replay",
                workload.toString(),
                "--history=" + folder.resolve("h.csv"),
                "--scratch=" + folder.resolve("scratch"));
        assertThat(seen).hasSize(1);
    }

    @Test
    void nodesTraceTheirSeatsOnlyIfAsked() throws IOException {
        Path history = folder.resolve("h.csv");
        write(7, "5000,read,v,west,,,,\n");
        Run.of("losses", folder, history).exitsWith(Exit.BAD_INPUT);

        Run.of("replay", folder, "--trace-seats", "--history", history, "--scratch", folder.resolve("scratch"))
                .exitsWith(Exit.OK);

        assertThat(Run.of("losses", folder, history).exitsWith(Exit.OK)).containsPattern("PASS: 0 of [1-9]\\d* cells");
    }

    @Test
    void eachServerHasItsOwnViewOfTheNetwork() throws IOException {
        List<HistoryRow> rows = play("""
                0,cut,rack:r1,,,,,all
                0,cut,all,,,,,rack:r1
                0,delay,nodes:all,,,,300,server:other
                0,freeze-discovery,all,,,,,
                0,slow-disk,node:n3,,,,,50
                10,promote,v,west,1,,,
                10,read,x,other,,,,
                10,read,w,east,,,,
                4000,heal,all,,,,,
                4000,thaw-discovery,all,,,,,
                4000,forget,server:east,,,,,
                4000,check,v,east,1,,,
                """);

        assertThat(rows)
                .extracting(HistoryRow::outcome)
                .containsExactly(Outcome.OK, Outcome.OK, Outcome.OK, Outcome.REFUSED);
        assertThat(rows.get(1).waitUs())
                .as("a delayed look-up, and a delayed read")
                .isGreaterThan(600_000);
        assertThat(rows.get(2).endUs()).as("cut off until the heal").isGreaterThan(4_000_000);
        assertThat(Files.readAllLines(folder.resolve("h.faults.csv"))).hasSize(9);
        assertThat(Files.readAllLines(folder.resolve("h.health.csv"))).hasSizeGreaterThan(2);
    }

    @Test
    void failoversNeedNoRosterCatalogOrDiscovery() throws IOException {
        List<HistoryRow> rows = play("""
                0,stop-control,all,,,,,
                0,cut,rack:r1,,,,,all
                0,cut,all,,,,,rack:r1
                1000,read,x,other,,,,
                1000,promote,v,west,1,,,
                1000,promote,x,west,1,,,
                8000,start-control,all,,,,,
                """);

        assertThat(rows).extracting(HistoryRow::outcome).containsOnly(Outcome.OK);
        assertThat(rows.get(0).endUs()).as("a look-up has to wait").isGreaterThan(8_000_000);
        assertThat(rows.subList(1, 3)).allMatch(promote -> promote.endUs() < 8_000_000);
    }

    /** East's deletion reaches the cell and not the catalog. The verifier judges what the others are told meanwhile. */
    @Test
    void aNameIsReusedWhileItsDeleterIsCutOff() throws IOException {
        List<HistoryRow> rows = play("""
                0,stop-control,all,,,,,
                300,delete,v,east,,,,
                1000,cut,server:east,,,,,nodes:all
                1100,start-control,all,,,,,
                1100,create,w,east,,,,other
                1300,read,v,west,,,,
                2000,create,v,west,,,,
                3000,promote,v,west,1,,,
                3500,heal,all,,,,,
                """);

        assertThat(rows).allMatch(row -> row.outcome().isAnswer());
        assertThat(rows.get(0).outcome()).isEqualTo(Outcome.OK);
        assertThat(rows.get(1).outcome()).isEqualTo(Outcome.REFUSED);
        assertThat(rows.get(1).endUs())
                .as("a creator is cut off like any other")
                .isGreaterThan(3_500_000);
    }

    @Test
    void aGrantSurvivesOldDisksEmptyDisksAndPauses() throws IOException {
        List<HistoryRow> rows = play("""
                0,snapshot,node:n1,,,,,
                500,promote,v,west,1,,,
                3000,kill,node:n1|node:n2,,,,,
                3000,power-loss,node:n3,,,,,
                3000,pause,node:n4,,,,,
                3000,restart-old,node:n1,,,,,
                3000,restart-empty,node:n2,,,,,
                3000,restart,node:n3,,,,,
                3500,resume,node:n4,,,,,
                3500,promote,v,east,1,,,
                3500,drain,node:n5,,,,,
                3500,undrain,node:n5,,,,,
                """);

        assertThat(rows)
                .extracting(HistoryRow::outcome, HistoryRow::gotPrimary)
                .containsExactly(tuple(Outcome.OK, "west"), tuple(Outcome.REFUSED, "west"));
    }

    @Test
    void nodesAndDataGoWhenTheReplayIsKilled() throws Exception {
        Path scratch = folder.resolve("scratch");
        Process replay = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx256m",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Tidepool.class.getName(),
                        "replay",
                        write(7, "0,pause,node:n1,,,,,\n600000,heal,all,,,,,\n").toString(),
                        "--history",
                        folder.resolve("h.csv").toString(),
                        "--scratch",
                        scratch.toString())
                .redirectErrorStream(true)
                .start();
        List<ProcessHandle> children;
        try {
            assertThat(replay.inputReader().lines().anyMatch(line -> line.startsWith("playing")))
                    .isTrue();
            children = replay.children().toList();
        } finally {
            replay.destroyForcibly();
        }

        assertThat(children).as("the nodes and their warden").hasSize(8);
        for (ProcessHandle child : children) {
            child.onExit().get(1, TimeUnit.MINUTES);
        }
        assertThat(scratch).isEmptyDirectory();
    }

    @Test
    void aNodeThatExitsByItselfIsReportedWithItsLog() throws Exception {
        Path workload = write(7, "0,read,v,east,,,,\n5000,read,v,east,,,,\n");
        var err = new StringWriter();
        // The common pool reports exits, and on two cores Java 25 would give this its only thread.
        var exitCode = CompletableFuture.supplyAsync(
                () -> Tidepool.run(
                        new PrintWriter(new StringWriter()),
                        new PrintWriter(err),
                        "replay",
                        workload.toString(),
                        "--history=" + folder.resolve("h.csv"),
                        "--scratch=" + folder.resolve("scratch")),
                task -> new Thread(task).start());
        while (!err.toString().contains("playing") && !exitCode.isDone()) {
            Thread.sleep(10);
        }
        ProcessHandle.current()
                .children()
                .filter(child -> commandLineOf(child).contains("--data=" + folder))
                .findFirst()
                .orElseThrow()
                .destroyForcibly();

        assertThat(exitCode.get()).isEqualTo(Exit.UNHEALTHY);
        assertThat(err.toString()).contains("EXITED BY ITSELF", "listens on");
        assertThat(History.read(folder.resolve("h.csv")))
                .extracting(HistoryRow::outcome)
                .containsExactly(Outcome.OK, Outcome.OK);
    }

    /** {@link ProcessHandle#info} cuts a long one short. */
    private static String commandLineOf(ProcessHandle process) {
        try {
            return Files.readString(Path.of("/proc/" + process.pid() + "/cmdline"));
        } catch (IOException ended) {
            return "";
        }
    }

    @Test
    void badInputIsRefusedBeforeAnythingStarts() throws IOException {
        assertRefused(replay(write(6, "")), "not 6");
        assertRefused(replay(write(7, "0,read,nothing,east,,,,\n")), "volume 'nothing'");
        assertRefused(replay(write(7, "0,kill,node:n1,,,,,\n1,restart-old,node:n1,,,,,\n")), "snapshot of node 'n1'");
        assertRefused(Run.of("replay", write(7, ""), "--history", folder.resolve("no/h.csv")), "cannot be written");
    }

    @Test
    void aBadCheckoutIsRefusedBeforeAnythingStarts() throws IOException {
        assertRefused(upgradeFrom(folder.resolve("missing")), "no checkout of Tidepool");
        assertRefused(upgradeFrom(checkoutThatRuns("echo the build failed; exit 70")), "the build failed");
        assertRefused(upgradeFrom(checkoutThatRuns("echo tidepool " + NodeVersion.OWN.release())), "not an earlier");
    }

    private Path checkoutThatRuns(String script) throws IOException {
        Path launcher = Files.writeString(folder.resolve("tidepool"), "#!/bin/sh\n" + script + "\n");
        Files.setPosixFilePermissions(launcher, PosixFilePermissions.fromString("rwx------"));
        return folder;
    }

    private Run upgradeFrom(Path checkout) {
        return Run.of("demo", "--upgrade-from", checkout, "--scratch", folder.resolve("scratch"));
    }

    private void assertRefused(Run run, String why) {
        run.exitsWith(Exit.BAD_INPUT);
        assertThat(run.err()).contains(why);
        assertThat(folder.resolve("scratch")).doesNotExist();
    }
}

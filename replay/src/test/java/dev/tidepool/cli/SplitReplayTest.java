package dev.tidepool.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cli.console.Exit;
import dev.tidepool.testing.Slow;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Three "machines" on loopback play their shares of one workload. */
@Slow
class SplitReplayTest {
    @TempDir
    Path folder;

    @Test
    void theMergedHistoryOfAllSharesVerifies() throws Exception {
        Path workload = folder.resolve("workload");
        Path cluster = folder.resolve("cluster");
        Run.of(
                        "workload",
                        "racing-copies",
                        workload,
                        "--volumes=400",
                        "--servers=30",
                        "--nodes=9",
                        "--zones=1",
                        "--racks=3",
                        "--nodes-per-machine=9",
                        "--cross-zone-percent=0",
                        "--rate=20",
                        "--warmup-ms=500",
                        "--spread-ms=1000")
                .exitsWith(Exit.OK);
        Run.of("split", workload, folder.resolve("shares")).exitsWith(Exit.OK);
        Run.of(
                        "up",
                        "--cluster",
                        cluster,
                        "--testing",
                        "--no-api",
                        "--no-rehearsal",
                        "--max-volumes=1000",
                        "--topology",
                        workload.resolve("nodes.csv"),
                        "--servers",
                        workload.resolve("servers.csv"))
                .exitsWith(Exit.OK);
        var machines = Executors.newCachedThreadPool();
        try {
            for (String part : List.of("1/2", "2/2")) {
                assertThat(Run.of(
                                        "create",
                                        "--cluster",
                                        cluster,
                                        "--csv",
                                        workload.resolve("volumes.csv"),
                                        "--part",
                                        part)
                                .exitsWith(Exit.OK))
                        .contains(" 0 existed")
                        .doesNotStartWith("0 created");
            }
            Instant start = Instant.now().plusSeconds(8);
            Run.of(
                            "play",
                            workload,
                            "--cluster",
                            cluster,
                            "--start",
                            start,
                            "--clock-node=n1",
                            "--history",
                            folder.resolve("x.csv"))
                    .exitsWith(Exit.BAD_INPUT);
            var merge = new ArrayList<Object>(List.of("merge", "--history", folder.resolve("all.csv")));
            var plays = new ArrayList<Future<Run>>();
            for (String machine : List.of("z1-r1-m1", "z1-r2-m1", "z1-r3-m1")) {
                Path history = folder.resolve(machine + ".csv");
                merge.add(history);
                plays.add(machines.submit(() -> Run.of(
                        "play",
                        "--no-rehearsal",
                        folder.resolve("shares").resolve(machine),
                        "--cluster",
                        cluster,
                        "--start",
                        start,
                        "--clock-node=n1",
                        "--history",
                        history)));
            }
            for (Future<Run> play : plays) {
                play.get().exitsWith(Exit.OK);
            }
            String errorUs = Run.of(merge.toArray()).exitsWith(Exit.OK).replaceFirst(".* ", "");
            assertThat(Run.of("verify", workload, folder.resolve("all.csv"), "--clock-error-us", errorUs)
                            .exitsWith(Exit.OK))
                    .contains("PASS");
        } finally {
            machines.shutdownNow();
            Run.of("down", "--erase", "--cluster", cluster).exitsWith(Exit.OK);
        }
    }
}

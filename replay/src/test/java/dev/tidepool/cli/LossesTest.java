package dev.tidepool.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.consensus.Standing;
import dev.tidepool.env.Scheduler;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.wire.WireWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The judge of lost cells, on made-up traces of one cell. Each node has a letter for each second: its seat is current,
 * unwitnessed or void, or refilled, or it has heard of the next generation. A dash is a node that does not run.
 */
class LossesTest {
    private static final List<Integer> NODES = List.of(0, 1, 2, 3, 4, 5, 6);
    private static final Map<Character, Standing> DOUBTS = Map.of('u', Standing.UNWITNESSED, 'v', Standing.VOID);

    @TempDir
    Path folder;

    @Test
    void aCellThatHadAChanceFails() throws IOException {
        assertThat(judge("", "cvvvvv", "cvvvvv", "cvvvvv", "ccccvv").exitsWith(1))
                .contains("3.0 s since it last lost slack", "FAIL: 1 of 1", "NO QUORUM");
    }

    @Test
    void soDoesOneWhoseChanceSpannedSeveralLosses() throws IOException {
        assertThat(judge("", "cvvvvv", "ccvvvv", "cccvvv", "ccccvv").exitsWith(1))
                .contains("1.0 s since it last lost slack, and 3.0 s since it was whole");
    }

    @Test
    void fourDisksAtOnceAreCountedAndExcused() throws IOException {
        assertThat(judge("", "cccvvv", "cccvvv", "cccvvv", "cccvvv").exitsWith(0))
                .contains("PASS: 1 of 1");
    }

    @Test
    void aMemberThatIsDeadOrCutOffGivesNoChanceButALossyOneDoes() throws IOException {
        judge("", "cvvvvv", "cvvvvv", "cvvvvv", "c---vv").exitsWith(0);
        judge("0,cut,node:n6,,,,,all\n", "cvvvvv", "cvvvvv", "cvvvvv", "ccccvv").exitsWith(0);
        judge("0,cut,node:n6,,,,20,all\n", "cvvvvv", "cvvvvv", "cvvvvv", "ccccvv")
                .exitsWith(1);
    }

    @Test
    void aRebootedSeatNeedsAFifth() throws IOException {
        assertThat(judge("", "cvvvvv", "cvvvvv", "ccccuu").exitsWith(0)).contains("PASS: 0 of 1");
        judge("", "cvvvvv", "cvvvvv", "cvvvvv", "ccccuu").exitsWith(1);
    }

    @Test
    void aSwapEndsFillsWhoseNodesNeverHearOfIt() throws IOException {
        assertThat(judge("", "rrrrrr", "rrrrrr", "rrrrrr", "rrrrrr").exitsWith(0))
                .contains("PASS: 0 of 1");
        judge("", "rrrrrr", "rrrrrr", "rrrrrr", "rrrrrr", "ccccnn").exitsWith(1);
    }

    private Run judge(String faults, String... lives) throws IOException {
        Files.writeString(
                folder.resolve("nodes.csv"),
                NODES.stream()
                        .map(node -> "n" + node + ",z,r" + node + ",m" + node + "\n")
                        .collect(Collectors.joining("", "node,zone,rack,machine\n", "")));
        Files.writeString(folder.resolve("servers.csv"), "server,zone,rack\neast,z,r1\n");
        Files.writeString(folder.resolve("volumes.csv"), "volume,primary,secondary\nv,east,\n");
        Files.writeString(folder.resolve("events.csv"), "at_ms,action,target,server,epoch,key,expect,value\n" + faults);
        Path traces = Files.createDirectories(folder.resolve("h.seats"));
        Files.writeString(traces.resolve("origin"), "0");
        for (int node : NODES) {
            int id = NodeInfo.idOf("n" + node);
            Files.write(traces.resolve(id + ".0"), trace(node, id, node < lives.length ? lives[node] : "cccccc"));
        }
        return Run.of("losses", folder, folder.resolve("h.csv"));
    }

    private static byte[] trace(int seat, int id, String life) {
        var out = new WireWriter();
        for (int atMs = 0; atMs < life.length() * 1_000; atMs += 100) {
            char now = life.charAt(atMs / 1_000);
            if (now != '-') {
                out.int64(atMs * Scheduler.MS).varint(1).int64(40).bool(true).varint(now == 'n' ? 1 : 0);
                out.list(NODES, WireWriter::int32)
                        .list(now == 'r' ? List.of(id) : List.<Integer>of(), WireWriter::int32);
                out.varint(1).int32(seat).varint(Standing.ALL.indexOf(DOUBTS.getOrDefault(now, Standing.CURRENT)));
            }
        }
        return out.toArray();
    }
}

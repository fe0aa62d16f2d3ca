package dev.tidepool.workload.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidepool.csv.BadInputException;
import dev.tidepool.csv.CsvInput;
import dev.tidepool.csv.Server;
import dev.tidepool.csv.Volumes;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FormatsTest {
    private static final String EVENTS_HEADER = "at_ms,action,target,server,epoch,key,expect,value\n";

    @TempDir
    Path folder;

    @BeforeEach
    void writeAWorkload() throws IOException {
        write(
                "nodes.csv",
                "node,zone,rack,machine,address\nn0,z1,r1,m1,localhost:7000\nn1,z1,r2,m2,\nn2,z2,r3,m3,[::1]:7002\n");
        write("servers.csv", "server,zone,rack\ns0,z1,r1\ns1,z2,r3\ns2,z2,r4\n");
        write("volumes.csv", "volume,primary,secondary\n17,s0,s1\n017,s2,\n");
        write("events.csv", EVENTS_HEADER);
    }

    private Path write(String name, String text) throws IOException {
        return Files.writeString(folder.resolve(name), text);
    }

    @Test
    void readsAFileAsASpreadsheetSavesIt() throws IOException {
        Volumes volumes = Volumes.read(write(
                "v.csv", "\uFEFF\"Primary\", VOLUME ,secondary,note,\r\n\r\n a , \"x, é\" ,b,hi,\r\n,,,,\r\nb,y,,,"));

        assertThat(volumes.size()).isEqualTo(2);
        assertThat(List.of(volumes.name(0), volumes.primary(0), volumes.secondary(0), volumes.secondary(1)))
                .containsExactly("x, é", "a", "b", "");
    }

    @Test
    void aNameThatBeginsWithAHashIsReadInQuotesAndWrittenInThem() throws IOException {
        Volumes.read(write("v.csv", "volume,primary,secondary\nx#,a,#b\n\n \"#1\",a,b\n"))
                .write(folder.resolve("w.csv"));

        assertThat(Volumes.read(folder.resolve("w.csv")).name(1)).isEqualTo("#1");
    }

    @Test
    void aRackNameThatZonesShareIsSelectedWithItsZone() throws IOException {
        Fleet fleet = Fleet.read(folder.resolve("nodes.csv"), write("s.csv", "server,zone,rack\ns0,z1,r1\ns1,z2,r1\n"));

        assertThat(fleet.select("rack:z2/r1").servers().stream()).containsExactly(1);
        assertThatThrownBy(() -> fleet.select("rack:r1")).hasMessageContaining("zones z1, z2");
    }

    @ParameterizedTest
    @ValueSource(strings = {";", "\t"})
    void readsOtherDelimiters(String delimiter) throws IOException {
        String text = "\uFEFF\r\nvolume|\"a, note\"|primary\u00A0|secondary\r\nx,1|| a |\r\ny|n|a|b\r\n";
        Volumes volumes = Volumes.read(write("v.csv", text.replace("|", delimiter)));

        assertThat(List.of(volumes.name(0), volumes.primary(0), volumes.secondary(0), volumes.secondary(1)))
                .containsExactly("x,1", "a", "", "b");
    }

    @Test
    void aNoBreakSpaceNeverBecomesPartOfAName() throws IOException {
        Path file = write("v.csv", "volume,primary,secondary,note\nx,a,b,\u00A0\ny\u00A0,a,b,\n");

        assertThatThrownBy(() -> Volumes.read(file)).hasMessageContainingAll("v.csv:3: volume holds", "U+00A0");
    }

    @Test
    void findsEachOfManyVolumes() {
        var volumes = new Volumes(List.of());
        IntStream.range(0, 100_000).forEach(i -> volumes.add("v" + i, "s" + i % 7, ""));

        assertThat(IntStream.range(0, 100_000))
                .allMatch(
                        i -> volumes.indexOf("v" + i) == i && volumes.primary(i).equals("s" + i % 7));
        assertThat(volumes.indexOf("v100000")).isEqualTo(Volumes.NONE);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            value = {
                "all;{0, 1, 2};{0, 1, 2}",
                "nodes:all;{0, 1, 2};{}",
                "zone:z2;{2};{1, 2}",
                "rack:r4;{};{2}",
                "machine:m2 | server:s0;{1};{0}",
                "nodes:rack:r1|rack:r3;{0, 2};{1}",
                "node:n2;{2};{}"
            })
    void resolvesSelectors(String selector, String nodes, String servers) {
        Selection selection = Workload.read(folder).fleet().select(selector);

        assertThat(selection.nodes()).hasToString(nodes);
        assertThat(selection.servers()).hasToString(servers);
    }

    @Test
    void eventsAndAddressesSurviveARoundTrip() throws IOException {
        write("events.csv", EVENTS_HEADER + """
                0.0015,cas,017,s2,,k," a,b ","say ""hi"" "
                1e1,cut,rack:r1,,,,12.5,all
                10,cut,all,,,,,rack:r1
                11,delay,zone:z1,,,,30,zone:z2
                12,slow-disk,node:n1,,,,,250
                13,Kill,node:n1
                """);
        Workload first = Workload.read(folder);
        first.write(folder.resolve("copy"));
        Workload second = Workload.read(folder.resolve("copy"));

        assertThat(first.operations())
                .containsExactly(
                        new Operation(0.0015, Op.CAS, "017", "s2", Operation.NO_EPOCH, "k", " a,b ", "say \"hi\" "));
        assertThat(first.faults()).map(Fault::amount).containsExactly(12.5, 100.0, 30.0, 250.0, 0.0);
        assertThat(second.events()).isEqualTo(first.events());
        assertThat(second.fleet().nodes()).isEqualTo(first.fleet().nodes());
    }

    @Test
    void dittoMarksHideNoRowsButANoteMaySpanLines(@TempDir Path notes) throws IOException {
        Path file = Files.writeString(notes.resolve("servers.csv"), "server,zone,note\ns1,z,\"\ns2,z,\"\n");
        assertThatThrownBy(() -> CsvInput.read(file, List.of("server"), row -> {}))
                .hasMessageContaining("stray double quote");

        Files.writeString(file, "server,zone,note\ns1,z,\"old, slow,\nand loud, too\"\ns2,z,\n");
        var servers = new ArrayList<String>();
        CsvInput.read(file, List.of("server"), row -> servers.add(row.text("server")));
        assertThat(servers).containsExactly("s1", "s2");
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '`', textBlock = """
            nodes.csv;   n0,z1,r1,m9,;            5: node 'n0' is listed twice
            nodes.csv;   n9,z2,r1,m1,;            5: machine 'm1' is in zone 'z1' and in zone 'z2'
            nodes.csv;   n9,Z1,r1,m9,;            5: the zones 'z1' and 'Z1' differ only in case
            nodes.csv;   n9,z1,R1,m9,;            5: the racks 'z1/r1' and 'z1/R1' differ only in case
            nodes.csv;   n9,z1,r1,M1,;            5: the machines 'm1' and 'M1' differ only in case
            nodes.csv;   n9,z1,r1,m9,host:70000;  5: address is 'host:70000'
            servers.csv; `#old,z1,r1`;            5: this row begins with #
            volumes.csv; `  # later,s0,s1`;       4: this row begins with #
            servers.csv; server,zone,rack;        5: this row repeats the header
            volumes.csv; v,s0,s0;                 4: volume 'v' has both copies on server 's0'
            volumes.csv; v,s0,s9;                 4: server 's9' is not in servers.csv
            volumes.csv; v,s0;                    4: the row has 2 fields, but the header has 3
            volumes.csv; v,s0,s1,s2;              4: the row has 4 fields
            volumes.csv; "v,s0,s1;                cannot be read
            events.csv;  soon,read,17,s0;         2: at_ms is 'soon'
            events.csv;  1,raed,17,s0;            2: action is 'raed'
            events.csv;  1,read,18,s0;            2: volume '18' is not in volumes.csv
            events.csv;  1,check,17,s0,-1;        2: epoch is '-1'
            events.csv;  1,put,17,s0,,k,,;        2: value is empty
            events.csv;  1,kill,n1;               2: 'n1' is not a selector
            events.csv;  1,kill,rack:r9;          2: 'rack:r9' names nothing
            events.csv;  1,cut,all,,,,101,all;    2: expect is '101'
            events.csv;  1,heal,rack:r1;          2: target is 'rack:r1'
            """)
    void namesTheFileLineAndCause(String file, String row, String message) throws IOException {
        write(file, Files.readString(folder.resolve(file)) + row);

        assertThatThrownBy(() -> Workload.read(folder))
                .isInstanceOf(BadInputException.class)
                .hasMessageContainingAll(file + ":", message);
    }

    @Test
    void rejectsWholeFilesThatItWouldMisread() throws IOException {
        write("events.csv", EVENTS_HEADER + "2,heal,all\n\n1,heal,all\n");
        Path utf16 = Files.writeString(folder.resolve("wide.csv"), "server,zone,rack\n", StandardCharsets.UTF_16);

        assertThatThrownBy(() -> Workload.read(folder)).hasMessageContaining("events.csv:4: at_ms is '1'");
        assertThatThrownBy(() -> Server.read(utf16)).hasMessageContaining("not UTF-8");
        assertThatThrownBy(() -> Server.read(write("s.csv", "server|zone|rack\n")))
                .hasMessageContaining("separated by commas");
        assertThatThrownBy(() -> Server.read(write("s.csv", ""))).hasMessageContaining("is empty");
        assertThatThrownBy(() -> Server.read(folder.resolve("none.csv"))).hasMessageContaining("no such file");
    }
}

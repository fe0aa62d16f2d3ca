package dev.tidepool.cli.command.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidepool.cell.Keys;
import dev.tidepool.cell.LastServed;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.cli.admin.Copies;
import dev.tidepool.csv.BadInputException;
import dev.tidepool.recovery.Image;
import dev.tidepool.topology.Names;
import dev.tidepool.wire.Bytes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The last record that is left says: epoch 2, primary s1, secondary s2. A space parts the rows of each case. */
class ClaimsTest {
    private static final VolumeRecord LAST = new VolumeRecord(2, "s1", "s2");
    private static final Image IMAGE = new Image("v", 7, 0, LAST, Keys.NONE);
    private static final String PAIR = "s1,v,2,s1,s2,s2,1 s2,v,2,s1,s2,,1";

    private static final String COUNTED = ClaimFiles.HEADER + "," + ClaimFiles.COUNTS;

    @TempDir
    Path folder;

    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
            nothing has changed           | s1 | s1,v,2,s1,s2,s2,1 s2,v,2,s1,s2,,1
            a failover                    | s2 | s1,v,2,s1,s2,s2,1 s2,v,3,s2,,,1
            the dropped copy is silent    | s2 | s2,v,3,s2,,,1
            two failovers                 | s3 | s1,v,2,s1,s2,s2,1 s3,v,5,s3,,,1
            a recruit that is half copied | s2 | s2,v,3,s2,,,1 s3,v,3,s2,s3,,
            an attach that nobody heard   | s1 | s1,v,1,s1,,s2,1 s2,v,1,s1,s2,,1
            """)
    void provesThePrimary(String history, String primary, String rows) throws IOException {
        assertThat(judge(rows, IMAGE, LAST).servers()).as(history).containsExactly(primary);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            no server claims it | s1,other,2,s1,,,1
            s2 made no claim    | s1,v,2,s1,s2,s2,1
            s2 made no claim    | s1,v,2,s1,s2,s2,1 s2,v,0,,,,0
            s2 made no claim    | s1,v,1,s1,,,1
            s1 made no claim    | s2,v,2,s1,s2,,1
            s3 made no claim    | s1,v,2,s1,s2,s2,1 s2,v,3,s2,,s3,1
            is not whole        | s1,v,2,s1,s2,s2,1 s2,v,3,s2,,,0
            s2 has s2 as primary | s1,v,3,s1,,,1 s2,v,3,s2,,,1
            Tidepool has s1     | s3,v,1,s3,,,1
            another volume      | s3,v,4,s3,,,4
            """)
    void orSaysWhyNot(String why, String rows) throws IOException {
        Copies copies = judge(rows, IMAGE, LAST);

        assertThat(copies.servers()).isEmpty();
        assertThat(copies.doubt()).contains(why);
    }

    @Test
    void aVoteThatNoServerHeardOfCountsForNothing() throws IOException {
        var voted = new Image("v", 7, 1, new VolumeRecord(3, "s2", null), Keys.NONE);

        assertThat(judge(PAIR, voted, LAST).servers()).containsExactly("s1");
        assertThat(judge("s2,v,2,s1,s2,,1", voted, LAST).servers()).isEmpty();
    }

    @Test
    void theStoredFirstEpochTellsWhichVolumeACopyIsOf() throws IOException {
        Keys keys = Keys.NONE.with(new TreeMap<>(Map.of(Bytes.utf8("first-epoch"), Bytes.utf8("2"))));
        var named = new Image("v", 7, 1, LAST, keys);

        assertThat(judge("s2,v,3,s2,,,2", named, LAST).servers()).containsExactly("s2");
        assertThat(judge("s2,v,3,s2,,,1", named, LAST).doubt()).contains("another volume");
    }

    /** Counts are epoch/own/heard/saved at/read at/peer. */
    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
            an image                      | true  | s1,v,2,s1,s2,,1,2/4/4/50/200/s2 s2,v,2,s1,s2,,1,2/5/5/100/200/s1
            an image with no count        | true  | s1,v,2,s1,s2,,1,0/0/0/0/200/ s2,v,2,s1,s2,,1,2/5/5/100/200/s1
            an image from an earlier epoch | true | s1,v,2,s1,s2,,1,2/9/9/50/200/s2 s2,v,3,s1,s2,,1,3/1/1/100/200/s1
            an image, and a dropped peer  | true  | s1,v,2,s1,s2,,1,2/4/4/50/200/s2 s2,v,3,s1,,,0,2/5/5/100/200/s1
            all that was heard            | false | s1,v,2,s1,s2,,1,2/5/1/99/200/s2 s2,v,2,s1,s2,,1,2/9/5/100/200/s1
            a count that was never told   | false | s1,v,2,s1,s2,,1,2/6/5/99/200/s2 s2,v,2,s1,s2,,1,2/5/5/100/200/s1
            a write between the claims    | false | s1,v,2,s1,s2,,1,2/4/4/50/200/s2 s2,v,2,s1,s2,,1,2/5/5/195/900/s1
            a busy peer with a slow clock | false | s1,v,2,s1,s2,,1,2/4/4/199/200/s2 s2,v,2,s1,s2,,1,2/5/5/99/100/s1
            the primary has gone on       | false | s1,v,3,s1,,,1,0/0/0/0/200/ s2,v,2,s1,s2,,1,2/5/5/100/200/s1
            the count of a third server   | false | s1,v,2,s1,s2,,1,2/1/0/50/200/s2 s2,v,2,s1,s2,,1,2/5/5/100/200/s3
            a primary that claims none    | false | s1,v,2,s1,s2,,1, s2,v,2,s1,s2,,1,2/5/5/100/200/s1
            a peer that claims none       | false | s1,v,2,s1,s2,,1,2/4/4/50/200/s2 s2,v,2,s1,s2,,1,
            two gatherings                | false | s1,v,3,s1,,,1,3/4/0/50/200/ s1,v,3,s1,,,1,3/7/0/250/300/
            """)
    void thePeersCountExposesOnlyAnImage(String history, boolean exposed, String rows) throws IOException {
        Copies copies = judge(COUNTED, rows, IMAGE, LAST);

        assertThat(copies.primary()).as(history).isEqualTo(exposed ? "" : "s1");
        assertThat(copies.doubt().contains("s2 has counted writes")).isEqualTo(exposed);
    }

    /** The key is of epoch 2, in which s1 has counted 5 and s2 has counted 3. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ''  | s1,v,2,s1,s2,,1,2/4/3/50/200/s2 s2,v,2,s1,s2,,1,
            ''  | s1,v,1,s1,,s2,1,1/9/0/50/200/ s2,v,2,s1,s2,,1,
            ''  | s1,v,3,s2,,,0, s2,v,2,s1,s2,,1,2/2/5/50/200/s1
            s2  | s1,v,3,s2,,,0, s2,v,2,s1,s2,,1,2/3/1/50/200/s1
            s1  | s1,v,2,s1,s2,,1,2/5/1/50/200/s2 s2,v,2,s1,s2,,1,
            s1  | s1,v,3,s1,,,1,3/1/0/50/200/
            s1  | s1,v,2,s1,s2,,1, s2,v,2,s1,s2,,1,
            """)
    void soDoesTheSavedKey(String primary, String rows) throws IOException {
        var key = new LastServed(1, 2, Names.hash("s2"), 1, 0, 0, 5, 3);
        Image saved = IMAGE.withKeys(Keys.NONE.with(new TreeMap<>(Map.of(LastServed.KEY, key.value()))));

        Copies copies = judge(COUNTED, rows, saved, LAST);

        assertThat(copies.primary()).isEqualTo(primary);
        assertThat(copies.doubt().contains("last-served has counted writes")).isEqualTo(primary.isEmpty());
    }

    @Test
    void countsThatWereCutShortAreRefused() {
        assertThatThrownBy(() -> judge(COUNTED, "s1,v,2,s1,,,1,2/4", IMAGE, LAST))
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining(":2: counts is");
    }

    @Test
    void aFolderMayHoldFilesAsPeopleSaveThem() throws IOException {
        Files.writeString(
                folder.resolve("s1.csv"),
                "\uFEFFVolume;Server;Epoch;Primary;Secondary;Mirror;First_Epoch;Note\r\nv;s1;2;s1;s2;s2;1;old\r\n\r\n");
        Files.writeString(folder.resolve("s2"), ClaimFiles.HEADER + "\n\"s2\", v, 3, s2,,,1\ns2,later,9,s2,,,1");
        Files.copy(folder.resolve("s2"), folder.resolve("s2 (copy)"));
        Files.writeString(folder.resolve("unreachable.csv"), "");
        Files.write(folder.resolve(".DS_Store"), new byte[] {-1, 0});

        var claims = new ClaimFiles(List.of(folder));

        assertThat(ServerClaim.judge(claims.match("v"), IMAGE, LAST, none -> false)
                        .servers())
                .containsExactly("s2");
        assertThat(claims.unmatched()).containsExactly("later");
        assertThat(claims.highestEpoch()).isEqualTo(9);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            Spreadsheets round epochs      | s1,v,1.79935E+15,s1,,,1
            :2: epoch is                   | s1,v,9223372036854775807,s1,,,1
            :2: first_epoch is             | s1,v,2,s1,,,yes
            :2: the row has 4 fields       | s1,v,2,s1
            :2: primary is empty           | s1,v,2,,,,1
            :3: s1 has made another claim  | s1,v,2,s1,,,1 s1,v,3,s1,,,1
            :3: this row repeats the header | s1,v,2,s1,,,1 server,volume,epoch,primary,secondary,mirror,first_epoch
            there is no claim              | ,,,
            """)
    void aFileThatCouldBeMisreadIsRefused(String message, String rows) {
        assertThatThrownBy(() -> judge(rows, IMAGE, LAST))
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining(message);
    }

    @Test
    void soIsOneThatLeavesOutTheMirrors() throws IOException {
        Path file = Files.writeString(
                folder.resolve("claims.csv"), "server,volume,epoch,primary,secondary,first_epoch\ns1,v,2,s1,,1\n");

        assertThatThrownBy(() -> new ClaimFiles(List.of(file))).hasMessageContaining("no column 'mirror'");
    }

    private Copies judge(String rows, Image image, VolumeRecord decided) throws IOException {
        return judge(ClaimFiles.HEADER, rows, image, decided);
    }

    private Copies judge(String header, String rows, Image image, VolumeRecord decided) throws IOException {
        Path file = Files.writeString(folder.resolve("claims.csv"), header + "\n" + rows.replace(' ', '\n'));
        return ServerClaim.judge(new ClaimFiles(List.of(file)).match("v"), image, decided, none -> false);
    }
}

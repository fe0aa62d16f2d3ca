package dev.tidepool.server.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.server.history.LogQuery.Log;
import dev.tidepool.volumes.Remark;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LogFolderTest {
    @TempDir
    Path path;

    @Test
    void lineThatACrashToreIsLeftOutAndSpoilsNoOther() throws IOException {
        var folder = new LogFolder(path);
        folder.append(Log.CHANGES, List.of("1\tv\ts1", "2\tv\ts123456"));
        Path file = path.resolve("changes.log");
        String whole = Files.readString(file);
        Files.writeString(file, whole.substring(0, whole.indexOf("s123456") + 3));
        folder.append(Log.CHANGES, List.of("3\tv\ts2", "4\tv2\ts2"));
        assertThat(folder.find(new LogQuery(Log.CHANGES, "v", "", "", 9))).containsExactly("1\tv\ts1", "3\tv\ts2");
        assertThat(folder.find(new LogQuery(Log.CHANGES, "", "2", "4", 9))).containsExactly("3\tv\ts2");
    }

    @Test
    void voteInThePeriodComesWithTheDecisionThatWasLearnedAfterIt() throws IOException {
        var folder = new LogFolder(path);
        folder.append(
                Log.CHANGES,
                List.of(
                        "1\tv\tvoted\ta",
                        "3\tw\tdecided\tb",
                        "4\tv\tvoted\ta",
                        "5\tv\tdecided\ta",
                        "6\tv\tdecided\tc"));
        assertThat(folder.find(new LogQuery(Log.CHANGES, "v", "", "2", 9)))
                .containsExactly("1\tv\tvoted\ta", "5\tv\tdecided\ta");
    }

    @Test
    void spaceIsBoundedAndTheSlowestOfBothFilesAreFound() throws IOException {
        var folder = new LogFolder(path);
        for (long tookMs : List.of(9, 9, 9, 1, 7, 2, 8, 3)) {
            folder.append(
                    Log.SLOW, List.of(new RemarkLine("1", "v", "id", tookMs, "s1", "x".repeat(300_000)).format()));
        }
        assertThat(path.toFile().listFiles()).hasSize(2).allMatch(file -> file.length() <= Log.SLOW.maxBytes);
        assertThat(folder.find(new LogQuery(Log.SLOW, "", "", "", 2)))
                .map(line -> RemarkLine.parse(line).tookMs())
                .containsExactlyInAnyOrder(7L, 8L);
    }

    @Test
    void callersTextMakesNoLineOrColumn() {
        assertThat(new Remark(1, "v\t", 0, 0, "a\nb"))
                .extracting(Remark::volume, Remark::text)
                .containsExactly("v?", "a?b");
    }
}

package dev.tidepool.supervisor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.tidepool.cell.VolumeRecord;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TrashTest {
    private static final Instant START = Instant.parse("2027-01-02T03:04:05Z");
    private static final Duration DAY = Duration.ofDays(1);

    private final VolumeFolders folders;

    TrashTest(@TempDir Path data) throws IOException {
        folders = new VolumeFolders(data);
        Files.createDirectories(folders.root);
    }

    @ParameterizedTest
    @ValueSource(strings = {"v", ".odd/name"})
    void entryStaysForItsTime(String volume) throws IOException {
        at(START).keep(copyOf(volume, "A"), volume);
        assertThat(folders.has(volume)).isFalse();
        assertThat(folders.all(damage -> {})).isEmpty();

        at(START.plus(DAY).minusSeconds(1)).sweep(0);
        assertThat(at(START).entries())
                .singleElement()
                .extracting(entry -> entry.state().volume())
                .isEqualTo(volume);
        at(START.plus(DAY)).sweep(0);
        assertThat(folders.root.resolve(".trash")).isEmptyDirectory();
    }

    @Test
    void strangersFolderStays() throws IOException {
        Path stray = Files.createDirectories(folders.root.resolve(".trash/v-20271399T030405.000Z"));

        at(START.plus(DAY)).sweep(0);

        assertThat(stray).exists();
        assertThat(at(START).entries()).isEmpty();
    }

    @Test
    void copyThatWouldNotFitAnywayErasesNothing() throws IOException {
        at(START).keep(copyOf("v", "A"), "v");

        at(START).sweep(Long.MAX_VALUE / 2);

        assertThat(at(START).entries()).hasSize(1);
    }

    @Test
    void takingBackDestroysNothingAndVouchesForNothing() throws IOException {
        Trash trash = at(START);
        trash.keep(copyOf("v", "A"), "v");
        copyOf("v", "B");

        trash.takeBack(trash.entries().get(0).name(), "v");

        assertThat(letterOf("v")).isEqualTo("A");
        assertThat(folders.load("v")).isEqualTo(Saved.nothing("v"));
        trash.takeBack(trash.entries().get(0).name(), "w");
        assertThat(letterOf("w")).isEqualTo("B");
        assertThatIllegalArgumentException().isThrownBy(() -> trash.takeBack("../v", "x"));
    }

    /** The files that have moved when the power fails. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void replacedBlocksArriveThoughTheirMoveIsCutShort(int moved) throws IOException {
        Path folder = copyOf("v", "A");
        Path arrived = Files.createDirectory(folder.resolve("arrived")).resolve(RawImage.NAME);
        Files.writeString(arrived, "B".repeat(4_096));
        if (moved > 0) {
            Files.move(
                    folder.resolve(RawImage.NAME),
                    Files.createDirectory(folder.resolve(".former")).resolve(RawImage.NAME));
        }
        if (moved > 1) {
            Files.move(arrived, folder.resolve(RawImage.NAME));
        }
        Trash trash = at(START);

        Incoming.CLEAR.applyIn(folder, former -> trash.keep(former, "v"));

        assertThat(letterOf("v")).isEqualTo("B");
        trash.takeBack(trash.entries().get(0).name(), "w");
        assertThat(letterOf("w")).isEqualTo("A");
    }

    @Test
    void linkToBlocksElsewhereIsLeftToItsDriver(@TempDir Path elsewhere) throws IOException {
        Path image = copyOf("v", "A").resolve(RawImage.NAME);
        Files.createSymbolicLink(image, Files.move(image, elsewhere.resolve("device")));

        at(START).keep(folders.of("v"), "v");

        assertThat(image).exists();
    }

    private Trash at(Instant now) {
        return new Trash(folders, DAY, Clock.fixed(now, ZoneOffset.UTC));
    }

    private Path copyOf(String volume, String letter) throws IOException {
        folders.save(new Saved(volume, new VolumeRecord(3, "a", "b"), null, 2, true, 1, null));
        Files.writeString(folders.of(volume).resolve(RawImage.NAME), letter.repeat(4_096));
        return folders.of(volume);
    }

    private String letterOf(String volume) throws IOException {
        return Files.readString(folders.of(volume).resolve(RawImage.NAME)).substring(0, 1);
    }
}

package dev.tidepool.supervisor;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assumptions.assumeThat;

import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.transport.system.HeldFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.core.JacksonException;

class FormsTest {
    private static final Saved FORMER = new Saved("v", new VolumeRecord(4, "a", "c"), null, 2, false, 9, null);

    @ParameterizedTest
    @ValueSource(strings = {"vol-1", "..", "../x", "/a", "-é ,\""})
    void anyNameGetsOneFolderUnderTheRoot(String volume, @TempDir Path data) throws IOException {
        var folders = new VolumeFolders(data);
        var saved = new Saved(volume, new VolumeRecord(3, "a", null), "b", 2, true, 9, new Saved.Twin("b", 7));
        folders.save(saved);
        assertThat(folders.of(volume)).hasParent(folders.root);
        assertThat(folders.all(damage -> {})).containsExactly(saved);
    }

    @Test
    void statesAndCountsTakeNoNewRoom(@TempDir Path data) throws IOException {
        var folders = new VolumeFolders(data);
        folders.save(FORMER);
        Map<Object, Long> room = roomIn(folders.of("v"));
        Files.setLastModifiedTime(folders.of("v"), FileTime.fromMillis(0));
        Saved next = FORMER.withMirror("b".repeat(128));
        var count = new Progress(3, "b", Long.MAX_VALUE, 1, false);

        folders.save(next);
        folders.save("v", count);

        assertThat(roomIn(folders.of("v"))).isEqualTo(room);
        assertThat(Files.getLastModifiedTime(folders.of("v")).toMillis()).isZero();
        assertThat(folders.load("v")).isEqualTo(next);
        assertThat(folders.progressOf("v")).isEqualTo(count);
    }

    @ParameterizedTest
    @ValueSource(strings = {"\"", "é", "😀"})
    void longestStateFits(String letter, @TempDir Path data) throws IOException {
        var folders = new VolumeFolders(data);
        String name = letter.repeat(124 / letter.getBytes(UTF_8).length) + "\"\"\"";
        long most = Long.MAX_VALUE;
        var record = new VolumeRecord(most, name + 1, name + 2);
        var twin = new Saved.Twin(name + 3, most);
        var saved = new Saved(
                name, record, name + 4, most, false, -most, twin, name + 5, most, false, most, false, false, -most,
                most);
        folders.save(saved);
        assertThat(folders.load(name)).isEqualTo(saved);
    }

    @ParameterizedTest
    @ValueSource(strings = {"state.json.draft", "state.json"})
    void tornSaveLeavesTheOldStateOrTheNew(String torn, @TempDir Path data) throws IOException {
        var folders = new VolumeFolders(data);
        Path state = folders.of("v").resolve("state.json");
        Path file = state.resolveSibling(torn);
        Saved next = FORMER.withMirror("b").asKept();
        folders.save(FORMER);
        byte[] formerState = Files.readAllBytes(state);
        byte[] former = Files.readAllBytes(file);
        folders.save(next);
        byte[] written = Files.readAllBytes(file);
        for (int length = 0; length < 400; length++) {
            byte[] mixed = former.clone();
            System.arraycopy(written, 0, mixed, 0, length);
            Files.write(state, formerState);
            Files.write(file, mixed);
            assertThat(folders.load("v")).isEqualTo(file.equals(state) ? next : FORMER);
        }
    }

    @Test
    void stateThatRelease07SavedLaterCountsAndGetsItsRoom(@TempDir Path data) throws IOException {
        var folders = new VolumeFolders(data);
        folders.save(FORMER.asKept());
        Path state = Files.write(folders.of("v").resolve("state.json"), Json.MAPPER.writeValueAsBytes(FORMER));
        Path mark = Files.createFile(state.resolveSibling("blocks.mark"));

        folders.makeRoom(folders.load("v"));

        assertThat(mark).doesNotExist();
        assertThat(new RoomyFile(state).hasRoom()).isTrue();
        assertThat(Json.MAPPER.readValue(Files.readAllBytes(state), Saved.class))
                .isEqualTo(FORMER);
    }

    private static Map<Object, Long> roomIn(Path folder) throws IOException {
        var room = new HashMap<Object, Long>();
        try (var files = Files.newDirectoryStream(folder)) {
            for (Path file : files) {
                room.put(Files.getAttribute(file, "unix:ino"), Files.size(file));
            }
        }
        return room;
    }

    @Test
    void stateOfRelease07Opens(@TempDir Path data) throws IOException {
        var folders = new VolumeFolders(data);
        Files.writeString(Files.createDirectories(folders.of("v")).resolve("state.json"), """
                {"volume": "v", "record": {"epoch": 4, "primary": "a", "secondary": "c"}, "mirror": null,
                 "first_epoch": 2, "whole": false, "cluster": 9, "twin": null}""");
        assertThat(folders.load("v")).isEqualTo(FORMER);
        assertThat(folders.progressOf("v")).isEqualTo(Progress.NONE);
    }

    @ParameterizedTest
    @ValueSource(strings = {"fails", "is kept", "crashes while it is kept"})
    void newCopyReplacesFormerBlocksOnlyOnceKept(String end, @TempDir Path folder) throws IOException {
        Path blocks = Files.writeString(folder.resolve("blocks"), "former");
        Incoming.OPEN.applyIn(folder, former -> {});
        Path drivers = Files.writeString(folder.resolve("incoming/blocks"), "new");
        if (end.equals("is kept")) {
            Incoming.KEEP.applyIn(folder, former -> {});
            assertThat(Files.isSameFile(drivers, blocks)).isTrue();
        } else if (!end.equals("fails")) {
            Files.move(folder.resolve("incoming"), folder.resolve("arrived"));
        }
        Incoming.CLEAR.applyIn(folder, former -> {});
        assertThat(blocks).hasContent(end.equals("fails") ? "former" : "new");
        assertThat(folder.toFile().list()).containsExactly("blocks");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void markOfFormerImageIsNotHeldAgainstTheNext(boolean arrivesBeside, @TempDir Path data) throws IOException {
        var folders = new VolumeFolders(data);
        folders.save(FORMER);
        Path mark = Files.createFile(folders.of("v").resolve("blocks.mark"));
        folders.save(FORMER);
        folders.save(FORMER.asTorn());
        Incoming.OPEN.applyIn(folders.of("v"), former -> {});
        assertThat(mark).exists();
        if (arrivesBeside) {
            Incoming.KEEP.applyIn(folders.of("v"), former -> {});
        } else {
            folders.save(FORMER.withPartialBlocks(2));
        }
        assertThat(mark).doesNotExist();
    }

    @Test
    void noStateReachesFolderThatTookThePlaceOfTheHeldOne(@TempDir Path data) throws IOException {
        Path name = Files.createDirectory(data.resolve("volumes"));
        try (var held = new HeldFolder(name)) {
            Files.move(name, data.resolve("hidden"));
            Files.createDirectory(name);
            new VolumeFolders(held).save(FORMER);
        }
        assertThat(name).isEmptyDirectory();
    }

    @Test
    void rawImageOfAnotherSizeHoldsNoBlocks(@TempDir Path data) throws IOException {
        var folders = new VolumeFolders(data);
        Saved whole = FORMER.withWholeBlocks(1, 16_384);
        folders.save(whole);
        Files.write(folders.of("v").resolve("blocks.raw"), new byte[16_384]);
        assertThat(folders.holdsBlocksOf(whole)).isTrue();
        Files.write(folders.of("v").resolve("blocks.raw"), new byte[8_192]);
        assertThat(folders.holdsBlocksOf(whole)).isFalse();
    }

    @Test
    void norDoesOneThatWasPutBackFromABackup(@TempDir Path data) throws IOException {
        assumeThat(Files.getFileStore(data).type()).isIn("ext4", "xfs", "btrfs", "overlay");
        var folders = new VolumeFolders(data);
        Saved whole = FORMER.withWholeBlocks(1, 16_384);
        folders.save(whole);
        Files.write(folders.of("v").resolve("blocks.raw"), new byte[16_384]);
        Files.createFile(folders.of("v").resolve("blocks.mark"));

        assertThat(folders.holdsBlocksOf(whole)).isFalse();
    }

    @Test
    void rawImageThatWasCutShowsItThoughItHasItsSizeBack(@TempDir Path folder) throws Exception {
        var blocks = new byte[1 << 20];
        Path file = Files.write(folder.resolve("blocks.raw"), blocks);
        var image = new RawImage(folder);
        assertThat(image.wasCut(blocks.length)).isFalse();
        assertThat(image.wasCut(blocks.length + 1)).isTrue();
        assumeThat(Files.getFileStore(folder).type()).isIn("ext4", "xfs", "btrfs", "overlay");
        String offset = Long.toString(blocks.length + (16L << 30));
        new ProcessBuilder("fallocate", "-n", "-o", offset, "-l", "64K", file.toString())
                .start()
                .waitFor();
        Files.createFile(folder.resolve("blocks.mark"));
        assertThat(image.wasCut(blocks.length)).isFalse();

        Files.write(file, blocks);

        assertThat(image.wasCut(blocks.length)).isTrue();
    }

    @Test
    void releasedCopyLeavesNoFolder(@TempDir Path data) throws IOException {
        var folders = new VolumeFolders(data);
        folders.save(FORMER);
        folders.save("v", new Progress(3, "b", 2, 1, false));
        assertThat(folders.holdsDriversFile("v")).isFalse();
        Path blocks = Files.write(folders.of("v").resolve("blocks"), new byte[4_096]);
        assertThat(folders.holdsDriversFile("v")).isTrue();
        Files.delete(blocks);
        assertThat(folders.progressOf("v").own()).isEqualTo(2);
        folders.save(FORMER.withBlocks(0, false));
        assertThat(folders.root).isEmptyDirectory();
    }

    @Test
    void deletedVolumeLeavesNoFolderAfterKillInMidSave(@TempDir Path data) throws IOException {
        var folders = new VolumeFolders(data);
        folders.save(FORMER);
        Files.createTempFile(folders.of("v"), ".tidepool", ".tmp");
        folders.save(Saved.nothing("v"));
        assertThat(folders.root).isEmptyDirectory();
    }

    @Test
    void blocksThatHaveLostTheirStateStay(@TempDir Path data) throws IOException {
        var folders = new VolumeFolders(data);
        Path blocks = Files.createFile(Files.createDirectories(folders.of("v")).resolve("blocks.raw"));
        folders.save(FORMER.withBlocks(0, false));
        assertThat(blocks).exists();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "null", "{}", "{\"volume\": \"v\", \"rec"})
    void damagedStateIsNotTakenForNone(String text, @TempDir Path data) throws IOException {
        var folders = new VolumeFolders(data);
        Files.writeString(Files.createDirectories(folders.of("v")).resolve("state.json"), text);
        assertThatIOException().isThrownBy(() -> folders.load("v"));
        var damaged = new ArrayList<IOException>();
        assertThat(folders.all(damaged::add)).isEmpty();
        assertThat(damaged).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "null",
                "[]",
                "{'note':'x'}",
                "{'note':'beat','volume':'v'}",
                "{'note':'where','volume':null}",
                "{'note':'where','volume':''}"
            })
    void malformedNoteIsDropped(String text) {
        assertThatThrownBy(() -> Seals.decode(text.replace('\'', '"').getBytes(UTF_8)))
                .isInstanceOfAny(JacksonException.class, IllegalArgumentException.class);
    }
}

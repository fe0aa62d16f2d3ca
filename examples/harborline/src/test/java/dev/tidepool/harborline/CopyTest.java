package dev.tidepool.harborline;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.harborline.Message.Kind;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Wiped disks, cuts and reused names, with Tidepool's answers handed in by the test. */
final class CopyTest {
    private static final VolumeRecord PAIR = new VolumeRecord(1, "a", "b");
    private static final VolumeRecord ALONE = new VolumeRecord(2, "a", null);

    private final Map<String, Copy> copies = new HashMap<>();
    private long version;
    private boolean deaf;
    private int callsUntilWipe = -1;

    @TempDir
    private Path folder;

    private Copy primary;

    @BeforeEach
    void aPairHasABlock() throws IOException {
        primary = startEmpty("a");
        startEmpty("b").learn(PAIR, 0);
        primary.learn(PAIR, 0);
        assertThat(acknowledges(1)).isTrue();
    }

    @Test
    void aWipedRecruitConfirmsNothingUntilItIsCopiedToAgain() throws IOException {
        primary.learn(ALONE);
        primary.copyTo(primary.standing(), "b");
        assertThat(primary.standing().recruit()).isEqualTo("b");

        Copy wiped = startEmpty("b");
        wiped.learn(ALONE, 1);
        assertThat(acknowledges(1)).isFalse();
        assertThat(wiped.isWhole()).isFalse();
        assertThat(primary.isMirrorWhole()).isFalse();

        primary.keepMirror(primary.standing(), "b");
        assertThat(wiped.isWhole()).isTrue();
        assertThat(acknowledges(1)).isTrue();
    }

    @Test
    void aServerThatIsWipedDuringTheCopyingIsNoRecruit() throws IOException {
        primary.learn(ALONE);
        callsUntilWipe = Block.PER_VOLUME / 2;
        primary.copyTo(primary.standing(), "b");
        assertThat(primary.standing().recruit()).isNull();
        assertThat(copies.get("b").isWhole()).isFalse();
    }

    @Test
    void aClaimHasAllThatWasSaved() throws IOException {
        Path data = folder.resolve("data");
        try (var disk = new Disk(data.resolve("v,1"))) {
            disk.saveWhole(1);
            disk.save(new Standing(ALONE, "c"));
        }
        Files.createFile(data.resolve("tidepool-locations"));

        assertThat(Claims.of("a", data)).hasSize(2).last().isEqualTo("'a','v,1','2','a','','c','1'".replace('\'', '"'));
    }

    @Test
    void theMarkGoesWithTheBlocks() throws IOException {
        new Disk(folder).saveWhole(1);
        assertThat(new Disk(folder).whole()).isEqualTo(1);
        Files.delete(folder.resolve("blocks"));
        assertThat(new Disk(folder).whole()).isZero();
    }

    @Test
    void aWipedSecondaryLetsNoDeposedPrimaryIn() throws IOException {
        Copy wiped = startEmpty("b");
        primary.keepMirror(primary.standing(), "b");
        assertThat(acknowledges(1)).as("before Tidepool has answered").isFalse();

        wiped.learn(new VolumeRecord(4, "c", null), 1);
        primary.keepMirror(primary.standing(), "b");
        assertThat(acknowledges(1)).isFalse();
    }

    @Test
    void aDeletedVolumesPairServesNoHostOfTheNextVolume() throws IOException {
        assertThat(acknowledges(3)).isFalse();

        primary.learn(new VolumeRecord(4, "a", null), 3);
        assertThat(acknowledges(3)).as("with the old volume's blocks").isFalse();
        assertThat(acknowledges(1)).isFalse();
    }

    @Test
    void blocksAreNeitherServedNorDroppedForAVolumeWithoutAFirstEpoch() throws IOException {
        var later = new VolumeRecord(3, "a", null);
        primary.learn(later, 0);
        assertThat(acknowledges(3)).isFalse();

        primary.learn(later, 1);
        assertThat(acknowledges(1)).isTrue();
    }

    @Test
    void theHeartbeatsOfADeafPrimaryCountAsSilence() throws IOException, InterruptedException {
        deaf = true;
        Thread.sleep(Network.TIMEOUT_MS + 10);
        Duration before = copies.get("b").silence();
        primary.keepMirror(primary.standing(), "b");
        assertThat(copies.get("b").silence()).isGreaterThanOrEqualTo(before);

        deaf = false;
        assertThat(acknowledges(1)).as("once the cut has healed").isTrue();
    }

    @Test
    void aPrimaryGivesUpOnItsPeerWellBeforeASecondaryDoes() {
        var pair = new Standing(PAIR, null);
        Duration late = Steward.PEER_LOST_AFTER.plusMillis(Network.TIMEOUT_MS).plus(Steward.TICK);
        assertThat(Steward.isPeerLost("a", pair, late)).isTrue();
        assertThat(Steward.isPeerLost("b", pair, late)).isFalse();
    }

    @Test
    void aRetryWritesAgainWhatAFullDiskCutShort() throws IOException {
        Block block = Hosts.content(9, 5);
        var torn = new Block(9, 5, Block.blank(9).data());
        for (Copy copy : copies.values()) {
            copy.serve(new Message(Kind.MIRROR, "v", "a", 1, 1, torn));
        }
        var retry = new Message(Kind.WRITE, "v", "host", 1, 0, block);
        primary.keepMirror(primary.standing(), "b");
        assertThat(primary.serve(retry).block()).isEqualTo(block);
        var look = new Message(Kind.READ, "v", "host", 1, 0, torn);
        assertThat(copies.get("b").serve(look).block()).isEqualTo(block);
    }

    private boolean acknowledges(long firstEpoch) throws IOException {
        // The heartbeat keeps a slow run from looking like a silent mirror.
        Standing standing = primary.standing();
        if (standing.mirror() != null && copies.get("b").isWhole()) {
            primary.keepMirror(standing, "b");
        }
        var write = new Message(Kind.WRITE, "v", "host", firstEpoch, 0, Hosts.content(7, ++version));
        return primary.serve(write).kind() == Kind.DONE;
    }

    private Copy startEmpty(String name) throws IOException {
        copies.put(name, new Copy("v", name, new Disk(Files.createTempDirectory(folder, name)), this::call));
        return copies.get(name);
    }

    private Optional<Message> call(String server, Message request) {
        try {
            if (callsUntilWipe-- == 0) {
                startEmpty(server).learn(ALONE, 1);
            }
            return Optional.of(copies.get(server).serve(request)).filter(answer -> !deaf && answer.kind() == Kind.DONE);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}

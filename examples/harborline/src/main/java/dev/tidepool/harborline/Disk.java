package dev.tidepool.harborline;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.tidepool.cell.VolumeRecord;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One copy's files. Every write is synced before it returns. Guarded by its {@link Copy}. */
final class Disk {
    private static final int SLOT_BYTES = Long.BYTES + Block.ENCODED_BYTES;

    private final Path folder;
    private final RandomAccessFile blocks;

    /** A block, and the epoch of the primary that it came from. */
    record Slot(long epoch, Block block) {}

    Disk(Path folder) throws IOException {
        this.folder = Files.createDirectories(folder);
        blocks = new RandomAccessFile(folder.resolve("blocks").toFile(), "rwd");
        blocks.setLength((long) Block.PER_VOLUME * SLOT_BYTES);
    }

    Slot read(int index) throws IOException {
        var slot = ByteBuffer.allocate(SLOT_BYTES);
        blocks.seek((long) index * SLOT_BYTES);
        blocks.readFully(slot.array());
        long epoch = slot.getLong();
        return new Slot(epoch, epoch == 0 ? Block.blank(index) : Block.read(slot));
    }

    void write(long epoch, Block block) throws IOException {
        blocks.seek((long) block.index() * SLOT_BYTES);
        blocks.write(
                block.writeTo(ByteBuffer.allocate(SLOT_BYTES).putLong(epoch)).array());
    }

    Standing standing() throws IOException {
        Path file = folder.resolve("standing");
        if (Files.notExists(file)) {
            return Standing.UNKNOWN;
        }
        List<String> lines = Files.readAllLines(file);
        var record = new VolumeRecord(Long.parseLong(lines.get(0)), lines.get(1), orNull(lines.get(2)));
        return new Standing(record, orNull(lines.get(3)));
    }

    void save(Standing standing) throws IOException {
        List<String> lines = List.of(
                Long.toString(standing.epoch()),
                standing.record().primary(),
                Objects.toString(standing.record().secondary(), ""),
                Objects.toString(standing.recruit(), ""));
        Path next = Files.write(folder.resolve("standing.next"), lines, CREATE, WRITE, TRUNCATE_EXISTING, SYNC);
        Files.move(next, folder.resolve("standing"), StandardCopyOption.ATOMIC_MOVE);
        try (var directory = FileChannel.open(folder)) {
            directory.force(true);
        }
    }

    private static @Nullable String orNull(String line) {
        return line.isEmpty() ? null : line;
    }
}

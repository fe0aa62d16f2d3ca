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
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/** One copy's files. Every write is synced before it returns. Guarded by its {@link Copy}. */
final class Disk implements AutoCloseable {
    private static final int SLOT_BYTES = Long.BYTES + Block.ENCODED_BYTES;

    /** The mark of a whole copy ends the file of blocks, so that it cannot outlast any of them. */
    private static final long WHOLE_AT = (long) Block.PER_VOLUME * SLOT_BYTES;

    private final Path folder;
    private final RandomAccessFile blocks;

    /** A block, and the epoch of the primary that it came from. */
    record Slot(long epoch, Block block) {}

    Disk(Path folder) throws IOException {
        this.folder = Files.createDirectories(folder);
        blocks = new RandomAccessFile(folder.resolve("blocks").toFile(), "rwd");
        blocks.setLength(WHOLE_AT + Long.BYTES);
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

    /** Whether no host's write has reached this disk. */
    boolean isBlank() throws IOException {
        for (int index = 0; index < Block.PER_VOLUME; index++) {
            if (read(index).block().version() != 0) {
                return false;
            }
        }
        return true;
    }

    /** A checksum of every block, in the form of a block. */
    Block digest() throws IOException {
        var sum = new CRC32();
        for (int index = 0; index < Block.PER_VOLUME; index++) {
            sum.update(read(index)
                    .block()
                    .writeTo(ByteBuffer.allocate(Block.ENCODED_BYTES))
                    .array());
        }
        return new Block(0, 0, ByteBuffer.allocate(Block.DATA_BYTES).putLong(0, sum.getValue()));
    }

    /** The first epoch of the volume of which this disk has had every block, or 0. */
    long whole() throws IOException {
        blocks.seek(WHOLE_AT);
        return blocks.readLong();
    }

    void saveWhole(long firstEpoch) throws IOException {
        blocks.seek(WHOLE_AT);
        blocks.write(ByteBuffer.allocate(Long.BYTES).putLong(firstEpoch).array());
    }

    static boolean hasStanding(Path folder) {
        return Files.exists(folder.resolve("standing"));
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

    @Override
    public void close() throws IOException {
        blocks.close();
    }

    private static @Nullable String orNull(String line) {
        return line.isEmpty() ? null : line;
    }
}

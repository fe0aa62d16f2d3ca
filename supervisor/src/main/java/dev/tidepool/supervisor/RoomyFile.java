package dev.tidepool.supervisor;

import dev.tidepool.transport.PrivateFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.zip.CRC32C;

/**
 * A JSON file that is padded with spaces and overwritten in place, so that a full disk still takes it. A draft beside it
 * gets each text first, with a checksum, so a crash leaves the old text or the new one.
 */
final class RoomyFile {
    /** Six of the longest names fit, all escaped. Btrfs keeps a file of this size in the room for its metadata. */
    private static final int BYTES = 2_040;

    private final Path file;
    private final Path draft;

    RoomyFile(Path file) {
        this.file = file;
        draft = file.resolveSibling(file.getFileName() + ".draft");
    }

    /** A file of another length was never overwritten in place, so its draft says nothing of it. */
    byte[] read() throws IOException {
        byte[] text = Files.readAllBytes(file);
        if (text.length != BYTES || !hasRoom()) {
            return text;
        }
        byte[] drafted = Files.readAllBytes(draft);
        byte[] newest = Arrays.copyOf(drafted, BYTES);
        return Arrays.equals(drafted, withChecksum(newest)) ? newest : text;
    }

    void write(byte[] json) throws IOException {
        if (!hasRoom()) {
            replace(json);
            return;
        }
        byte[] last = read();
        if (!Arrays.equals(last, Files.readAllBytes(file))) {
            overwrite(file, last); // Or a second crash could tear both.
        }
        byte[] text = padded(json);
        overwrite(draft, withChecksum(text));
        overwrite(file, text);
    }

    /** Takes new room, so it fails on a full disk. */
    void replace(byte[] json) throws IOException {
        byte[] text = padded(json);
        PrivateFile.replace(draft, withChecksum(text));
        PrivateFile.replace(file, text);
    }

    /** The time of the last write, or 0 if there is no file. */
    long writtenMs() {
        return Math.max(file.toFile().lastModified(), draft.toFile().lastModified());
    }

    boolean hasRoom() {
        return file.toFile().length() == BYTES && draft.toFile().length() == BYTES + Integer.BYTES;
    }

    void delete() throws IOException {
        Files.deleteIfExists(draft);
        Files.deleteIfExists(file);
    }

    private static byte[] padded(byte[] json) throws IOException {
        if (json.length > BYTES) {
            throw new IOException("a state of " + json.length + " bytes is too long");
        }
        byte[] text = Arrays.copyOf(json, BYTES);
        Arrays.fill(text, json.length, BYTES, (byte) ' ');
        return text;
    }

    private static byte[] withChecksum(byte[] text) {
        var checksum = new CRC32C();
        checksum.update(text);
        return ByteBuffer.allocate(BYTES + Integer.BYTES)
                .put(text)
                .putInt((int) checksum.getValue())
                .array();
    }

    private static void overwrite(Path path, byte[] bytes) throws IOException {
        try (var channel = FileChannel.open(path, StandardOpenOption.WRITE)) {
            for (var left = ByteBuffer.wrap(bytes); left.hasRemaining(); ) {
                channel.write(left);
            }
            channel.force(false);
        }
    }
}

package dev.tidepool.cli.admin;

import dev.tidepool.recovery.Image;
import dev.tidepool.transport.AccessFile;
import dev.tidepool.wire.WireWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.zip.CRC32C;

/** Backups as tests need them. */
public final class Backups {
    private static final int HEADING_AT = Long.BYTES + Integer.BYTES;

    private Backups() {}

    public static BackupFile.Cover read(Path file, Consumer<Image> volumes) {
        try (BackupFile backup = BackupFile.open(file, id -> clusterBeside(file))) {
            backup.forEach(volumes);
            return backup.cover();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static AccessFile clusterBeside(Path file) {
        try {
            return AccessFile.read(file.resolveSibling("cluster"));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** As 0.5.0 wrote it: with no versions of bars, and with removed servers left out. */
    public static void writeVersion2(Path file, Function<Consumer<Image>, BackupFile.Cover> source) throws IOException {
        BackupFile.write(file, null, source);
        BackupFile.Heading heading = read(file, image -> {}).heading();
        var servers = new TreeMap<>(heading.servers());
        servers.keySet().removeAll(heading.shutOuts().removals().keySet());
        byte[] frame = new WireWriter()
                .int64(heading.clusterId())
                .int64(heading.begun().toEpochMilli())
                .list(
                        servers.entrySet(),
                        (out, server) -> out.text(server.getKey()).value(server.getValue()))
                .list(
                        heading.shutOuts().settings().entrySet(),
                        (out, setting) -> out.text(setting.getKey()).text(setting.getValue()))
                .toArray();
        var crc = new CRC32C();
        crc.update(frame);
        ByteBuffer current = ByteBuffer.wrap(Files.readAllBytes(file));
        current.position(HEADING_AT + 2 * Integer.BYTES + current.getInt(HEADING_AT));
        ByteBuffer old = ByteBuffer.allocate(HEADING_AT + 2 * Integer.BYTES + frame.length + current.remaining());
        old.putLong(current.getLong(0))
                .putInt(2)
                .putInt(frame.length)
                .putInt((int) crc.getValue())
                .put(frame)
                .put(current);
        Files.write(file, old.array());
    }
}

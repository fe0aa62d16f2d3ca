package dev.tidepool.cli.admin;

import dev.tidepool.csv.BadInputException;
import dev.tidepool.recovery.Image;
import dev.tidepool.topology.Site;
import dev.tidepool.transport.PrivateFile;
import dev.tidepool.wire.MalformedException;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.zip.CRC32C;

/**
 * A backup on disk: a magic word and a version, and then frames, each with its length and CRC32C. The first holds the
 * {@link Heading}, each later one a volume, and the last what could not be read. A file without that is cut short.
 */
public final class BackupFile {
    /** "TIDEBACK". */
    private static final long MAGIC = 0x5449_4445_4241_434BL;

    /** Version 2 added the heading's settings. */
    private static final int VERSION = 2;

    private static final int VOLUME = 1;
    private static final int END = 2;

    /** Room for every server, or every volume's name, and still no reason to run out of memory on a damaged length. */
    private static final int MAX_FRAME_BYTES = 1 << 30;

    private BackupFile() {}

    /**
     * Where and when a backup was begun.
     *
     * @param exclusions the roster's settings for bars and revocations
     */
    public record Heading(long clusterId, Instant begun, Map<String, Site> servers, Map<String, String> exclusions) {}

    /** How many volumes a backup holds, and what it lacks. */
    public record Summary(long volumes, List<String> unreadVolumes, List<Integer> unlistedShards) {
        public boolean isComplete() {
            return unreadVolumes.isEmpty() && unlistedShards.isEmpty();
        }
    }

    /** All of a backup but its volumes. */
    public record Cover(Heading heading, Summary summary) {}

    /** The file appears under its name, with mode 0600, only once it is whole and synced. */
    public static Summary write(Path file, Heading heading, Function<Consumer<Image>, Summary> source)
            throws IOException {
        try {
            return PrivateFile.create(file, out -> writeAll(new DataOutputStream(out), heading, source));
        } catch (UncheckedIOException e) {
            throw e.getCause();
        }
    }

    private static Summary writeAll(DataOutputStream out, Heading heading, Function<Consumer<Image>, Summary> source)
            throws IOException {
        out.writeLong(MAGIC);
        out.writeInt(VERSION);
        writeFrame(
                out,
                frame -> frame.int64(heading.clusterId())
                        .int64(heading.begun().toEpochMilli())
                        .list(
                                heading.servers().entrySet(),
                                (each, server) -> each.text(server.getKey()).value(server.getValue()))
                        .list(
                                heading.exclusions().entrySet(),
                                (each, setting) -> each.text(setting.getKey()).text(setting.getValue())));
        Summary summary = source.apply(
                image -> writeFrame(out, frame -> frame.int8(VOLUME).value(image)));
        writeFrame(
                out,
                frame -> frame.int8(END)
                        .varint(summary.volumes())
                        .list(summary.unreadVolumes(), WireWriter::text)
                        .list(summary.unlistedShards(), WireWriter::int32));
        return summary;
    }

    /** Damage shows only when it is reached, so read the file once to the end before acting on any of it. */
    public static Cover read(Path file, Consumer<Image> volumes) {
        try (var in = new DataInputStream(new BufferedInputStream(Files.newInputStream(file)))) {
            if (in.readLong() != MAGIC) {
                throw new BadInputException(file + " is not a Tidepool backup");
            }
            int version = in.readInt();
            if (version < 1 || version > VERSION) {
                throw new BadInputException(file + " has format version " + version
                        + ", but this program reads only up to " + VERSION + ": run a newer Tidepool");
            }
            Heading heading = readFrame(in).whole(frame -> readHeading(frame, version));
            for (long count = 0; ; count++) {
                WireReader frame = readFrame(in);
                int kind = frame.int8();
                if (kind != VOLUME) {
                    Summary summary = frame.whole(
                            end -> new Summary(end.varint(), end.list(WireReader::text), end.list(WireReader::int32)));
                    if (kind != END || summary.volumes() != count || in.read() >= 0) {
                        throw new MalformedException("its end does not match its contents");
                    }
                    return new Cover(heading, summary);
                }
                volumes.accept(frame.whole(Image::read));
            }
        } catch (EOFException e) {
            throw new BadInputException(file + " is cut short", e);
        } catch (MalformedException e) {
            throw new BadInputException(file + " is damaged: " + e.getMessage(), e);
        } catch (IOException e) {
            throw new BadInputException(file + " cannot be read: " + e, e);
        }
    }

    private static Heading readHeading(WireReader in, int version) {
        var heading = new Heading(in.int64(), Instant.ofEpochMilli(in.int64()), new TreeMap<>(), new TreeMap<>());
        in.list(each -> Map.entry(each.text(), Site.read(each)))
                .forEach(server -> heading.servers().put(server.getKey(), server.getValue()));
        if (version > 1) {
            in.list(each -> Map.entry(each.text(), each.text()))
                    .forEach(setting -> heading.exclusions().put(setting.getKey(), setting.getValue()));
        }
        return heading;
    }

    private static void writeFrame(DataOutputStream out, Writable content) {
        byte[] body = content.encode();
        try {
            out.writeInt(body.length);
            out.writeInt(checksum(body));
            out.write(body);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static WireReader readFrame(DataInputStream in) throws IOException {
        int length = in.readInt();
        int expected = in.readInt();
        if (length < 0 || length > MAX_FRAME_BYTES) {
            throw new MalformedException("a frame's length is out of range");
        }
        byte[] body = in.readNBytes(length);
        if (body.length < length) {
            throw new EOFException();
        }
        if (checksum(body) != expected) {
            throw new MalformedException("a checksum does not match");
        }
        return new WireReader(body);
    }

    private static int checksum(byte[] body) {
        var crc = new CRC32C();
        crc.update(body);
        return (int) crc.getValue();
    }
}

package dev.tidepool.cli.admin;

import dev.tidepool.csv.BadInputException;
import dev.tidepool.recovery.Image;
import dev.tidepool.roster.ShutOuts;
import dev.tidepool.topology.Site;
import dev.tidepool.transport.AccessFile;
import dev.tidepool.transport.PrivateFile;
import dev.tidepool.wire.MalformedException;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A backup on disk: a magic word and a version, and then frames, each with its length and CRC32C. The first holds the
 * {@link Heading}, each later one a volume, and the last what could not be read. A file without that is cut short.
 * An encrypted one has another version, a frame with the label of its {@link BackupKey}, and then all that as ciphertext.
 */
public final class BackupFile implements AutoCloseable {
    /** In place of a file's name: standard input or output. */
    public static final Path STREAM = Path.of("-");

    /** "TIDEBACK". */
    private static final long MAGIC = 0x5449_4445_4241_434BL;

    /** Version 2 added the heading's settings, and 3 their versions, the removed servers and the first epoch. */
    private static final int VERSION = 3;

    private static final int ENCRYPTED_VERSION = 4;

    private static final int VOLUME = 1;
    private static final int END = 2;

    /** Room for every server, or every volume's name, and still no reason to run out of memory on a damaged length. */
    private static final int MAX_FRAME_BYTES = 1 << 30;

    private static final Path TEMPORARY = Path.of(System.getProperty("java.io.tmpdir"));

    private final String file;
    private final FileChannel bytes;
    private final LongFunction<AccessFile> keys;
    private final Cover cover;

    private BackupFile(String file, FileChannel bytes, LongFunction<AccessFile> keys) {
        this.keys = keys;
        this.file = file;
        this.bytes = bytes;
        cover = read(image -> {});
    }

    /**
     * Where and when a backup was begun, and the roster as it was at its end.
     *
     * @param firstEpoch of new volumes, or 0 if the backup does not say
     */
    public record Heading(
            long clusterId, Instant begun, Map<String, Site> servers, ShutOuts shutOuts, long firstEpoch) {
        public static final Heading EMPTY = new Heading(0, Instant.EPOCH, Map.of(), ShutOuts.none(), 0);
    }

    /** How many volumes a backup holds, and what it lacks. */
    public record Summary(long volumes, List<String> unreadVolumes, List<Integer> unlistedShards) {
        public boolean isComplete() {
            return unreadVolumes.isEmpty() && unlistedShards.isEmpty();
        }
    }

    /** All of a backup but its volumes. */
    public record Cover(Heading heading, Summary summary) {}

    /**
     * The file appears under its name, with mode 0600, only once it is whole and synced. The source hands over the
     * volumes and then gives the cover, so that the heading has every server that they name.
     */
    public static Summary write(Path file, @Nullable BackupKey key, Function<Consumer<Image>, Cover> source)
            throws IOException {
        try (FileChannel spool =
                spoolIn(Objects.requireNonNull(file.toAbsolutePath().getParent()))) {
            Cover cover = gather(source, spool);
            return PrivateFile.create(file, out -> writeAll(out, key, cover, spool));
        }
    }

    /** The stream gets its first byte only when the source has ended. */
    public static Summary write(OutputStream out, @Nullable BackupKey key, Function<Consumer<Image>, Cover> source)
            throws IOException {
        try (FileChannel spool = spoolIn(TEMPORARY)) {
            return writeAll(out, key, gather(source, spool), spool);
        }
    }

    /** It has no name by the time that it holds anything, so none is ever left behind. */
    private static FileChannel spoolIn(Path folder) throws IOException {
        return FileChannel.open(
                Files.createTempFile(folder, ".tidepool", ".tmp"),
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE);
    }

    private static Cover gather(Function<Consumer<Image>, Cover> source, FileChannel spool) throws IOException {
        var out = new DataOutputStream(new BufferedOutputStream(Channels.newOutputStream(spool)));
        Cover cover = source.apply(
                image -> writeFrame(out, frame -> frame.int8(VOLUME).value(image)));
        out.flush();
        return cover;
    }

    private static Summary writeAll(OutputStream target, @Nullable BackupKey key, Cover cover, FileChannel volumes)
            throws IOException {
        if (key == null) {
            return writePlain(target, cover, volumes);
        }
        var out = new DataOutputStream(target) {
            @Override
            public void close() {} // Whoever gave the target still has to sync it, or to watch it drain.
        };
        out.writeLong(MAGIC);
        out.writeInt(ENCRYPTED_VERSION);
        writeFrame(out, key.label());
        try (OutputStream sealed = key.encrypting(out)) {
            return writePlain(sealed, cover, volumes);
        }
    }

    private static Summary writePlain(OutputStream target, Cover cover, FileChannel volumes) throws IOException {
        var out = new DataOutputStream(target);
        out.writeLong(MAGIC);
        out.writeInt(VERSION);
        writeFrame(out, frame -> writeHeading(frame, cover.heading()));
        Channels.newInputStream(volumes.position(0)).transferTo(out);
        Summary summary = cover.summary();
        writeFrame(
                out,
                frame -> frame.int8(END)
                        .varint(summary.volumes())
                        .list(summary.unreadVolumes(), WireWriter::text)
                        .list(summary.unlistedShards(), WireWriter::int32));
        return summary;
    }

    private static void writeHeading(WireWriter out, Heading heading) {
        out.int64(heading.clusterId()).int64(heading.begun().toEpochMilli());
        out.map(new TreeMap<>(heading.servers()), WireWriter::text, WireWriter::value);
        out.map(heading.shutOuts().settings(), WireWriter::text, WireWriter::text);
        out.map(heading.shutOuts().barVersions(), WireWriter::text, WireWriter::varint);
        out.map(heading.shutOuts().removals(), WireWriter::text, WireWriter::varint);
        out.varint(heading.firstEpoch());
    }

    /** Checks the whole backup, since damage shows only when it is reached. {@code keys} is asked, by the id of its cluster, only if it is encrypted. */
    public static BackupFile open(Path file, LongFunction<AccessFile> keys) {
        boolean piped = file.equals(STREAM);
        try {
            FileChannel bytes = !piped && Files.isRegularFile(file) ? FileChannel.open(file) : spooled(file);
            try {
                return new BackupFile(piped ? "standard input" : file.toString(), bytes, keys);
            } catch (BadInputException e) {
                bytes.close();
                throw e;
            }
        } catch (IOException e) {
            throw new BadInputException(file + " cannot be read: " + e, e);
        }
    }

    /** A pipe can be read only once. */
    private static FileChannel spooled(Path pipe) throws IOException {
        try (InputStream in = pipe.equals(STREAM) ? System.in : new FileInputStream(pipe.toFile())) {
            FileChannel copy = spoolIn(TEMPORARY);
            try {
                in.transferTo(Channels.newOutputStream(copy));
                return copy;
            } catch (IOException e) {
                copy.close();
                throw new BadInputException(
                        pipe + " is no regular file, and cannot be copied to " + TEMPORARY + ": " + e.getMessage(), e);
            }
        }
    }

    public Cover cover() {
        return cover;
    }

    public void forEach(Consumer<Image> volumes) {
        read(volumes);
    }

    @Override
    public void close() throws IOException {
        bytes.close();
    }

    private int readVersion(DataInputStream in) throws IOException {
        if (in.readLong() != MAGIC) {
            throw new BadInputException(file + " is not a Tidepool backup");
        }
        int version = in.readInt();
        if (version < 1 || version > ENCRYPTED_VERSION) {
            throw new BadInputException(file + " has format version " + version + ", but this program reads only up to "
                    + ENCRYPTED_VERSION + ": run a newer Tidepool");
        }
        return version;
    }

    private Cover read(Consumer<Image> volumes) {
        boolean encrypted = false;
        try {
            var in = new DataInputStream(new BufferedInputStream(Channels.newInputStream(bytes.position(0))));
            int outer = readVersion(in);
            if (outer == ENCRYPTED_VERSION) {
                BackupKey.Label label = readFrame(in).whole(BackupKey.Label::read);
                BackupKey key = BackupKey.of(label, keys.apply(label.clusterId()), file);
                encrypted = true;
                in = new DataInputStream(new BufferedInputStream(key.decrypting(in)));
            }
            int version = encrypted ? readVersion(in) : outer;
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
            throw new BadInputException(file + (encrypted ? " is cut short or damaged" : " cannot be read: " + e), e);
        }
    }

    private static Heading readHeading(WireReader in, int version) {
        long clusterId = in.int64();
        Instant begun = Instant.ofEpochMilli(in.int64());
        Map<String, Site> servers = in.map(WireReader::text, Site::read);
        Map<String, String> settings = version > 1 ? in.map(WireReader::text, WireReader::text) : Map.of();
        Map<String, Long> barVersions = version > 2 ? in.map(WireReader::text, WireReader::varint) : Map.of();
        Map<String, Long> removals = version > 2 ? in.map(WireReader::text, WireReader::varint) : Map.of();
        return new Heading(
                clusterId,
                begun,
                servers,
                new ShutOuts(settings, barVersions, removals),
                version > 2 ? in.varint() : 0);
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

package dev.tidepool.supervisor;

import dev.tidepool.topology.Names;
import dev.tidepool.wire.Bytes;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import org.jspecify.annotations.Nullable;

/**
 * A file that ties a host's port to one volume for as long as a guest may come back to it. A guest names only
 * the port and the volume's name, and outlives any relay, so nothing else keeps it from the name's next volume.
 * Thread-safe.
 */
final class PortMark {
    private final Path folder;
    private final String prefix;
    private @Nullable Path file;
    private int guests;

    /** A guest that was cut off comes back only with its next request, and looks like any other. */
    private boolean owed;

    PortMark(Path folder, int port, String volume) {
        this.folder = folder;
        prefix = "tidepool-port-%d-%x-".formatted(port, Names.hash(volume));
    }

    /** The volume was restored from that cluster, so its guests there are its guests here. */
    void inherit(long formerCluster, long cluster, long firstEpoch) throws IOException {
        if (Files.exists(fileOf(formerCluster, firstEpoch))) {
            Files.move(fileOf(formerCluster, firstEpoch), fileOf(cluster, firstEpoch), StandardCopyOption.ATOMIC_MOVE);
        }
    }

    /** @throws IllegalArgumentException if the port is tied to another volume of this name */
    void requireFreeFor(long cluster, long firstEpoch) throws IOException {
        try (DirectoryStream<Path> marks = Files.newDirectoryStream(folder, prefix + "*")) {
            for (Path mark : marks) {
                if (!mark.equals(fileOf(cluster, firstEpoch))) {
                    throw new IllegalArgumentException(
                            "this port has led to another volume of that name, whose guests may still come back;"
                                    + " choose another port, or stop those guests and remove " + mark);
                }
            }
        }
    }

    synchronized void tie(long cluster, long firstEpoch) throws IOException {
        if (file == null) {
            try {
                Files.createFile(fileOf(cluster, firstEpoch));
            } catch (FileAlreadyExistsException ofAnEarlierRelay) {
                owed = true;
            }
            file = fileOf(cluster, firstEpoch);
        }
    }

    /** The tenure that an earlier relay has left in it. */
    synchronized Tenure noted() throws IOException {
        return file != null && Files.isReadable(file)
                ? Tenure.parse(Bytes.wrap(Files.readAllBytes(file)))
                : Tenure.NONE;
    }

    /** In place, so that a kill leaves the old one or the new. */
    synchronized void note(Tenure oldest) throws IOException {
        if (file != null) {
            Files.write(file, oldest.value().toArray(), StandardOpenOption.WRITE, LinkOption.NOFOLLOW_LINKS);
        }
    }

    /** Call it before the guest is greeted. */
    synchronized void enter(long cluster, long firstEpoch) throws IOException {
        tie(cluster, firstEpoch);
        guests++;
    }

    /** @param forGood whether the guest has said that it disconnects */
    synchronized void leave(boolean forGood) throws IOException {
        owed |= !forGood;
        if (--guests == 0 && !owed && file != null) {
            Files.deleteIfExists(file);
            file = null;
        }
    }

    private Path fileOf(long cluster, long firstEpoch) {
        return folder.resolve("%s%x-%d".formatted(prefix, cluster, firstEpoch));
    }
}

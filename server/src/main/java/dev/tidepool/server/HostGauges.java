package dev.tidepool.server;

import dev.tidepool.limits.Gauges;
import dev.tidepool.member.Limits;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * What this process and its data folder have room for. Reading it touches files, so it is never done on a running loop.
 *
 * @param freeBytes on the data folder's file system, for this user
 */
public record HostGauges(long freeBytes, long openDescriptors) {
    /** Enough for a few callers, however low the limit is. */
    private static final int LEAST_CONNECTIONS = 8;

    /** Read once, since reading it takes a descriptor. */
    private static final long MAX_DESCRIPTORS = readMaxDescriptors();

    static HostGauges read(Path dataDir) {
        return new HostGauges(dataDir.toFile().getUsableSpace(), countDescriptors());
    }

    /** How many connections may be open at once, and still leave the log its files and the heap room to work. */
    public static int connectionsThatFit(int bytesEach) {
        long spare = Limits.spareDescriptors(countDescriptors(), MAX_DESCRIPTORS);
        long inHeap = Limits.workingBytes(YoungCollections.usableHeapBytes()) / 3 / bytesEach;
        return (int) Math.max(LEAST_CONNECTIONS, Math.min(spare, inHeap));
    }

    Gauges withLog(long logBytes) {
        return new Gauges(YoungCollections.usableHeapBytes(), freeBytes + logBytes, openDescriptors, MAX_DESCRIPTORS);
    }

    private static long countDescriptors() {
        String[] open = new File("/proc/self/fd").list();
        return open == null ? MAX_DESCRIPTORS : open.length; // None was left to list them with.
    }

    private static long readMaxDescriptors() {
        try {
            return Files.readAllLines(Path.of("/proc/self/limits")).stream()
                    .filter(line -> line.startsWith("Max open files"))
                    .mapToLong(line -> Long.parseLong(line.replaceFirst("\\D+(\\d+).*", "$1")))
                    .findFirst()
                    .orElseThrow();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}

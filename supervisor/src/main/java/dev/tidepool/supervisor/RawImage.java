package dev.tidepool.supervisor;

import dev.tidepool.transport.system.FileExtents;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;

/** What a gate can see of a driver's raw image between two of the driver's answers. See docs/drivers.md. Thread-safe. */
final class RawImage implements Turns.Image {
    /** A driver may use this name only for a file that has the blocks and nothing else. */
    static final String NAME = "blocks.raw";

    /** The empty file that says that the image has a mark. */
    static final String MARK = "blocks.mark";

    private static final long MARK_GAP_BYTES = 16L << 30;

    private final File file;
    private final FileExtents image;
    private final File sign;

    RawImage(Path folder) throws IOException {
        file = folder.resolve(NAME).toFile();
        image = new FileExtents(file.toPath());
        sign = folder.resolve(MARK).toFile();
    }

    /** The mark shows that this is still the file that the driver has open. */
    @Override
    public boolean readCached(long offset, byte[] into, long size) {
        return image.readCached(offset, into, size + MARK_GAP_BYTES);
    }

    @Override
    public long dataFrom(long offset) {
        return image.dataFrom(offset);
    }

    /** The length comes first, as a truncation that is under way has yet to free the mark. */
    boolean wasCut(long size) {
        return (file.length() < size && file.isFile()) || (!image.hasRoomAt(size + MARK_GAP_BYTES) && sign.exists());
    }
}

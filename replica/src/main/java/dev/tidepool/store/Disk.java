package dev.tidepool.store;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One folder of files. Each method is called on the event loop. Only those for start-up wait for the disk, or throw
 * {@link DiskException}: {@link #list}, {@link #read}, {@link #syncNow} and {@link #setAside}. A callback runs on the
 * loop later, with the failure or null.
 */
public interface Disk {
    /** The names of all files, sorted. */
    List<String> list();

    /**
     * The first {@code mostBytes} of a file, or all of a shorter one.
     *
     * @throws UnreadableException if the file opens, but some of those bytes cannot be read
     */
    byte[] read(String name, int mostBytes);

    /**
     * Queues a write, which creates the file if need be. The next sync does the queued writes in order. Once
     * one has failed, no more are done, and every sync fails, until {@link #abandonWrites}. A segment is written from front
     * to back, so what follows the bytes in it may be overwritten.
     */
    void write(String name, int offset, byte[] bytes);

    /** Forgets the queued writes, and a failed one. No sync may be under way. */
    void abandonWrites();

    /**
     * Syncs the writes since the last sync began, and the names of new files. Only one runs at a time. After a
     * failure those writes may be lost although they can still be read, and no later sync saves them. It fails with a
     * {@link LostFileException} if a segment is no longer in the folder, or no longer holds what was synced.
     *
     * @param position how much of the log is synced if this succeeds
     */
    void sync(long position, Done done);

    /** Like {@link #sync}, but waits. Only for start-up. */
    void syncNow();

    /** Writes zeros to a file that is not in use, and syncs them and its name, without delaying {@link #sync}. */
    void prewrite(String name, int offset, int length, Done done);

    /** Deletes a file sooner or later, or fails to. Its name is not used again by this process. */
    void delete(String name);

    /** Durably moves files, in this order, to where they are kept beside the sets that were put aside before. */
    void setAside(List<String> names);

    /** Hears how background work ended. */
    interface Done {
        void done(@Nullable DiskException failure);
    }
}

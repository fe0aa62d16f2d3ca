package dev.tidepool.server.disk;

import dev.tidepool.store.DiskException;
import dev.tidepool.transport.system.HeldFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.slf4j.LoggerFactory;

/** Keeps the machine's other users out of a node's folders. */
public final class PrivateFolder {
    private static final Integer ROOT_UID = 0;

    private static final int STICKY = 01000;
    private static final int OTHER_USERS = 0077;

    private PrivateFolder() {}

    /** Makes the folder and its missing parents, for their owner alone. One that exists is left as it is. */
    public static void create(Path folder) throws IOException {
        Files.createDirectories(
                folder, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    }

    /** Closes a folder that exists to other users, unless it is another user's or is meant for all, like /tmp. */
    public static void restrict(HeldFolder folder) {
        try {
            int mode = (int) Files.getAttribute(folder.path(), "unix:mode");
            if ((mode & OTHER_USERS) != 0 && (mode & STICKY) == 0) {
                Files.setAttribute(folder.path(), "unix:mode", mode & ~OTHER_USERS);
            }
        } catch (IOException failure) {
            LoggerFactory.getLogger(PrivateFolder.class)
                    .warn(
                            "Cannot close {} to other users: {}",
                            folder.name(),
                            HeldFolder.withNames(failure.toString()));
        }
    }

    /** For a folder in a place such as /dev/shm, where any user could have made one of that name first. */
    public static void requireOwn(Path folder) throws IOException {
        Object owner = Files.getAttribute(folder, "unix:uid", LinkOption.NOFOLLOW_LINKS);
        if (!owner.equals(ROOT_UID) && !owner.equals(Files.getAttribute(Path.of("/proc/self"), "unix:uid"))) {
            throw new DiskException(folder + " belongs to another user, who could change what is in it");
        }
    }
}

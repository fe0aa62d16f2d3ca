package dev.tidepool.transport.system;

import java.io.IOException;

/** The modes of the files that this process and its children make. */
public final class Umask {
    private static final int OTHER_USERS = 0077;

    private Umask() {}

    public static void keepNewFilesPrivate() throws IOException {
        NativeLibraries.require();
        Libc.UMASK.call(OTHER_USERS);
    }
}

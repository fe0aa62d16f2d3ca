package dev.tidepool.transport.system;

import java.io.IOException;
import java.lang.ref.Reference;
import java.nio.charset.Charset;
import java.nio.file.FileSystemException;
import java.nio.file.Path;

/** An open folder. Java has no call that tells a descriptor's number, and few that work relative to one. */
public final class FolderHandle implements AutoCloseable {
    private static final int CLOEXEC = 0x80000;
    private static final Charset OF_FILE_NAMES = Charset.forName(System.getProperty("sun.jnu.encoding"));

    private final int descriptor;

    public FolderHandle(Path folder) throws IOException {
        NativeLibraries.require();
        try {
            descriptor = open(folder.resolve("."));
        } catch (IOException failure) {
            throw new FileSystemException(folder.toString(), null, failure.getMessage());
        }
    }

    /** In this process it leads to the open folder. The dot keeps calls that follow no links from stopping short. */
    public Path path() {
        return Path.of("/proc/self/fd/" + descriptor + "/.");
    }

    /** The number stays taken, or a thread that is late would write to whichever folder gets it next. */
    @Override
    public void close() throws IOException {
        int nothing = open(Path.of("/dev/null"));
        try {
            Libc.check(Libc.DUP3.call(nothing, descriptor, CLOEXEC));
        } finally {
            Libc.CLOSE.call(nothing);
        }
    }

    static NativeBuffer nameOf(Path path) {
        byte[] name = (path + "\0").getBytes(OF_FILE_NAMES);
        var buffer = new NativeBuffer(name.length);
        buffer.bytes.put(0, name);
        return buffer;
    }

    private static int open(Path path) throws IOException {
        NativeBuffer buffer = nameOf(path);
        try {
            return Libc.check(Libc.OPEN.call(buffer.address(), CLOEXEC, 0));
        } finally {
            Reference.reachabilityFence(buffer);
        }
    }
}

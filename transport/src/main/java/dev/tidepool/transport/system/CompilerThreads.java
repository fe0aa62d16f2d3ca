package dev.tidepool.transport.system;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;

/** The JVM's compiler threads, whose priority its flags can set only once, at the start. */
public final class CompilerThreads {
    private static final int PRIO_PROCESS = 0;

    /** Not the lowest, as a compiler can hold a lock that the node needs. */
    private static final int NICE = 10;

    private CompilerThreads() {}

    /** Has them run behind the other threads from now on. Only root could undo that. */
    public static void lowerPriority() throws IOException {
        try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
            for (Path thread : threads) {
                if (isCompiler(thread)) {
                    int id = Integer.parseInt(thread.getFileName().toString());
                    Libc.SETPRIORITY.call(PRIO_PROCESS, id, NICE); // It fails for one that is lower already.
                }
            }
        }
    }

    private static boolean isCompiler(Path thread) {
        try {
            return Files.readString(thread.resolve("comm")).contains(" CompilerThre");
        } catch (IOException ended) {
            return false;
        }
    }
}

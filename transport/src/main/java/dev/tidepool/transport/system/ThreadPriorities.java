package dev.tidepool.transport.system;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/** The nice values of this process's threads. The JVM's flags set them only once, and its API only a little. */
public final class ThreadPriorities {
    /** About nine times the share of a core. The systemd unit allows it. */
    public static final int AHEAD = -10;

    /** Stands for the id of the calling thread. */
    public static final int SELF = 0;

    private static final int PRIO_PROCESS = 0;

    /** Not the lowest, as a compiler can hold a lock that the node needs. */
    public static final int COMPILER_NICE = 10;

    private ThreadPriorities() {}

    /** Has them run behind the other threads from now on. Only root could undo that. */
    public static void lowerCompilers() throws IOException {
        names().forEach((thread, name) -> {
            if (name.contains(" CompilerThre")) {
                set(thread, COMPILER_NICE);
            }
        });
    }

    /** By the threads' ids. Linux keeps 15 bytes of each. */
    public static Map<Integer, String> names() throws IOException {
        var names = new HashMap<Integer, String>();
        try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
            for (Path thread : threads) {
                names.put(Integer.valueOf(thread.getFileName().toString()), nameOf(thread));
            }
        }
        return names;
    }

    public static int of(int thread) {
        return (int) Libc.GETPRIORITY.call(PRIO_PROCESS, thread);
    }

    /** False if the thread has ended, or the process may not raise it that far. */
    public static boolean set(int thread, int nice) {
        return (int) Libc.SETPRIORITY.call(PRIO_PROCESS, thread, nice) == 0;
    }

    private static String nameOf(Path thread) {
        try {
            return Files.readString(thread.resolve("comm")).strip();
        } catch (IOException ended) {
            return "";
        }
    }
}

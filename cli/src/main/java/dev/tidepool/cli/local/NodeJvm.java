package dev.tidepool.cli.local;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The JVM of a node that this program starts: the flags of {@code node-jvm.options}, and a heap for its share.
 *
 * @param rehearses whether it warms its code up at start
 */
public record NodeJvm(long heapMiB, boolean rehearses) {
    /** More flags, for a profiler or an experiment. */
    private static final String EXTRA_FLAGS = "TIDEPOOL_NODE_JAVA_OPTS";

    /** The launcher's archive of classes, if it has a whole one. */
    private static final @Nullable String ARCHIVE = System.getProperty("tidepool.archive");

    /** The archive fits only the product's own jar. Tests run without the launcher. */
    private static final String CLASS_PATH = System.getProperty("tidepool.jar", System.getProperty("java.class.path"));

    private static final String JNI_FOLDER = "jffi.boot.library.path";
    private static final String DIRECTIVES = "node-jvm.directives";

    private static final long BASE_HEAP_MIB = 128;

    // As in the launcher. A node with few replicas meets no large wave.
    private static final long YOUNG_MIB = 32;
    private static final long WAVE_ROOM_MIB = 160;
    private static final long LEAST_HEAP_FOR_WAVES_MIB = 256;

    /** Only a ceiling. It leaves room for keys, for seats inherited from drained nodes, and for the collector. */
    private static final long HEAP_BYTES_PER_REPLICA = 2_048;

    /** Sized for this many replicas on the fullest node. */
    public static NodeJvm forReplicas(long replicas) {
        return new NodeJvm(BASE_HEAP_MIB + ((replicas * HEAP_BYTES_PER_REPLICA) >> 20), true);
    }

    /** Everything before the program's own arguments. It leaves a file for the JVM in the node's folder. */
    List<String> command(Path folder) throws IOException {
        var command = new ArrayList<String>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        Resources.text("node-jvm.options")
                .lines()
                .filter(line -> line.startsWith("-"))
                .forEach(command::add);
        long roomMiB = rehearses && heapMiB >= LEAST_HEAP_FOR_WAVES_MIB ? WAVE_ROOM_MIB : 0;
        command.add("-Xmx" + (heapMiB + roomMiB) + "m");
        command.add("-Xmn" + (YOUNG_MIB + roomMiB) + "m");
        command.add("-Dtidepool.wave-room-mib=" + roomMiB);
        Path directives = Files.writeString(folder.resolve(DIRECTIVES), Resources.text(DIRECTIVES));
        command.add("-XX:CompilerDirectivesFile=" + directives.toAbsolutePath());
        if (System.getProperty(JNI_FOLDER) != null) {
            command.add("-D" + JNI_FOLDER + "=" + System.getProperty(JNI_FOLDER));
        }
        if (ARCHIVE != null) {
            command.add("-XX:SharedArchiveFile=" + ARCHIVE);
        }
        Stream.of(System.getenv().getOrDefault(EXTRA_FLAGS, "").split("\\s+"))
                .filter(flag -> !flag.isEmpty())
                .forEach(command::add);
        command.addAll(List.of("-cp", absolute(CLASS_PATH), "dev.tidepool.cli.Tidepool"));
        return command;
    }

    static String absolute(String classPath) {
        return Stream.of(classPath.split(File.pathSeparator))
                .map(entry -> Path.of(entry).toAbsolutePath().toString())
                .collect(Collectors.joining(File.pathSeparator));
    }
}

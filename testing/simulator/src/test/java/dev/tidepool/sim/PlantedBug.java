package dev.tidepool.sim;

import java.io.File;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import javax.tools.ToolProvider;

/** A few edits to the product's sources, which are made in a scratch copy and never touch the product. */
record PlantedBug(String name, Level level, List<Edit> edits) {
    private static final Path CATALOG = Path.of("src/test/resources/planted-bugs.txt");
    private static final List<String> MODULES = List.of("protocol", "replica", "control", "node");
    private static final String CLASS_PATH = System.getProperty("java.class.path");

    record Edit(String file, String sound, String broken) {}

    static List<PlantedBug> all() throws IOException {
        var bugs = new ArrayList<PlantedBug>();
        String file = "";
        String sound = "";
        for (String line : Files.readAllLines(CATALOG)) {
            if (line.startsWith("-")) {
                sound = line.substring(1).strip();
            } else if (line.startsWith("+")) {
                bugs.get(bugs.size() - 1).edits.add(new Edit(file, sound, line.substring(1)));
            } else if (line.endsWith(".java")) {
                file = line;
            } else if (!line.isBlank() && !line.startsWith("#")) {
                String[] words = line.split(" ", 2);
                bugs.add(new PlantedBug(words[1], Level.valueOf(words[0]), new ArrayList<>()));
            }
        }
        return bugs;
    }

    /** Runs these seeds on the broken code, and returns the first that fails, with its failure. */
    @SuppressWarnings("unchecked")
    Optional<Map.Entry<Long, Throwable>> hunt(long firstSeed, long count)
            throws IOException, ReflectiveOperationException {
        Path scratch = Files.createTempDirectory(Path.of("target"), "planted");
        compile(scratch);
        var urls = new ArrayList<URL>(List.of(scratch.toUri().toURL()));
        for (String entry : CLASS_PATH.split(File.pathSeparator, -1)) {
            urls.add(Path.of(entry).toUri().toURL());
        }
        try (var loader = new URLClassLoader(urls.toArray(URL[]::new), ClassLoader.getPlatformClassLoader())) {
            return (Optional<Map.Entry<Long, Throwable>>) loader.loadClass(Sweep.class.getName())
                    .getMethod("firstFailure", String.class, long.class, long.class)
                    .invoke(null, level.name(), firstSeed, count);
        }
    }

    private static Path source(String file) {
        return MODULES.stream()
                .map(module -> Path.of("../..", module, "src/main/java/dev/tidepool", file))
                .filter(Files::exists)
                .findFirst()
                .orElseThrow(() -> new IllegalStateException("no module has " + file + ": update " + CATALOG));
    }

    void compile(Path scratch) throws IOException {
        var arguments = new LinkedHashSet<>(List.of("-proc:none", "-cp", CLASS_PATH, "-d", scratch.toString()));
        for (Edit edit : edits) {
            Path copy = scratch.resolve(Path.of(edit.file).getFileName());
            String text = Files.readString(Files.exists(copy) ? copy : source(edit.file));
            int at = text.indexOf(edit.sound);
            if (at < 0 || at != text.lastIndexOf(edit.sound)) {
                throw new IllegalStateException(
                        edit.file + " no longer holds '" + edit.sound + "' exactly once: update " + CATALOG);
            }
            Files.writeString(copy, text.replace(edit.sound, edit.broken));
            arguments.add(copy.toString());
        }
        if (ToolProvider.getSystemJavaCompiler().run(null, null, null, arguments.toArray(String[]::new)) != 0) {
            throw new IllegalStateException("'" + name + "' does not compile");
        }
    }
}

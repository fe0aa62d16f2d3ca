package dev.tidepool.sim;

import java.io.IOException;
import java.lang.reflect.Method;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** A few edits to the product's sources, which are made in a scratch copy and never touch the product. */
record PlantedBug(String name, Level level, boolean onlyDelays, List<Edit> edits, List<String> stories) {
    private static final Path CATALOG = Path.of("src/test/resources/planted-bugs.txt");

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
            } else if (line.startsWith("=")) {
                bugs.get(bugs.size() - 1).stories.add(line.substring(1).strip());
            } else if (line.endsWith(".java")) {
                file = line;
            } else if (!line.isBlank() && !line.startsWith("#")) {
                String[] words = line.split(" ", 2);
                Level level = Level.valueOf(words[0].replace("~", ""));
                bugs.add(new PlantedBug(words[1], level, words[0].endsWith("~"), new ArrayList<>(), new ArrayList<>()));
            }
        }
        return bugs;
    }

    /** Runs the broken code on that seed, and then on the first {@code count}. Returns the first that fails, with its failure. */
    @SuppressWarnings("unchecked")
    Optional<Map.Entry<Long, Throwable>> hunt(long likelySeed, long count)
            throws IOException, ReflectiveOperationException {
        try (var loader = planted()) {
            Method sweep = loader.loadClass(Sweep.class.getName())
                    .getMethod("firstFailure", String.class, long.class, long.class, boolean.class);
            var caught = (Optional<?>) sweep.invoke(null, level.name(), likelySeed, 1, onlyDelays);
            return (Optional<Map.Entry<Long, Throwable>>)
                    (caught.isPresent() ? caught : sweep.invoke(null, level.name(), 1, count, onlyDelays));
        }
    }

    /** Returns the test's failure on the broken code. */
    @SuppressWarnings("unchecked")
    Optional<Throwable> play(String story) throws IOException, ReflectiveOperationException {
        try (var loader = planted()) {
            return (Optional<Throwable>) loader.loadClass(Story.class.getName())
                    .getMethod("firstFailure", String.class)
                    .invoke(null, story);
        }
    }

    private URLClassLoader planted() throws IOException {
        Path scratch = Files.createTempDirectory(Path.of("target"), "planted");
        compile(scratch);
        return new EditedProduct(scratch).load();
    }

    private static Path source(String file) {
        return EditedProduct.SOURCES.stream()
                .map(module -> module.resolve(file))
                .filter(Files::exists)
                .findFirst()
                .orElseThrow(() -> new IllegalStateException("no module has " + file + ": update " + CATALOG));
    }

    void compile(Path scratch) throws IOException {
        var texts = new HashMap<Path, String>();
        for (Edit edit : edits) {
            Path source = source(edit.file);
            String text = texts.getOrDefault(source, Files.readString(source));
            int at = text.indexOf(edit.sound);
            if (at < 0 || at != text.lastIndexOf(edit.sound)) {
                throw new IllegalStateException(
                        edit.file + " no longer holds '" + edit.sound + "' exactly once: update " + CATALOG);
            }
            texts.put(source, text.replace(edit.sound, edit.broken));
        }
        if (!new EditedProduct(scratch).compile(texts)) {
            throw new IllegalStateException("'" + name + "' does not compile");
        }
    }
}

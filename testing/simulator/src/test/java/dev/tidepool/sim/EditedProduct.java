package dev.tidepool.sim;

import java.io.File;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import javax.tools.ToolProvider;

/** The simulated modules with some sources replaced, in a scratch folder. */
record EditedProduct(Path scratch) {
    static final List<Path> SOURCES = Stream.of("values", "core", "protocol", "replica", "control", "node")
            .map(module -> Path.of("../..", module, "src/main/java/dev/tidepool"))
            .toList();

    private static final String CLASS_PATH = System.getProperty("java.class.path");

    /** Returns false if the texts do not compile. */
    boolean compile(Map<Path, String> textBySource) throws IOException {
        var arguments = new ArrayList<>(List.of("-proc:none", "-cp", CLASS_PATH, "-d", scratch.toString()));
        for (var source : textBySource.entrySet()) {
            Path copy = scratch.resolve(Path.of("../..").relativize(source.getKey()));
            Files.createDirectories(copy.getParent());
            arguments.add(Files.writeString(copy, source.getValue()).toString());
        }
        return ToolProvider.getSystemJavaCompiler().run(null, null, null, arguments.toArray(String[]::new)) == 0;
    }

    /** Shares only the JDK's types with its caller. */
    URLClassLoader load() throws IOException {
        var urls = new ArrayList<URL>(List.of(scratch.toUri().toURL()));
        for (String entry : CLASS_PATH.split(File.pathSeparator, -1)) {
            urls.add(Path.of(entry).toUri().toURL());
        }
        return new URLClassLoader(urls.toArray(URL[]::new), ClassLoader.getPlatformClassLoader());
    }
}

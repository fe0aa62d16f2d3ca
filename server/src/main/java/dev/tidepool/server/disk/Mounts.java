package dev.tidepool.server.disk;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Tells a folder whose disk is not mounted from an empty one.
 *
 * @param mounted the mount points in use
 * @param declared those that the machine is set up to have
 */
record Mounts(List<Path> mounted, List<Path> declared) {
    private static final Pattern OCTAL_ESCAPE = Pattern.compile("\\\\([0-7]{3})");
    private static final Path ROOT = Path.of("/");

    static Mounts ofThisMachine() throws IOException {
        return new Mounts(pointsIn(Path.of("/proc/self/mounts")), pointsIn(Path.of("/etc/fstab")));
    }

    /** The mount point of the file system that holds the folder now. */
    Path holding(Path folder) throws IOException {
        return mounted.stream()
                .filter(resolved(folder)::startsWith)
                .max(Comparator.comparingInt(Path::getNameCount))
                .orElse(ROOT);
    }

    /** A mount point on the way to the folder that is declared or was in use, and has nothing mounted on it. */
    Optional<Path> missingAbove(Path folder, Optional<Path> lastInUse) throws IOException {
        Path real = resolved(folder);
        Path holding = holding(folder);
        // A point above the mount that holds the folder is hidden by it, and does not matter.
        return Stream.concat(declared.stream(), lastInUse.stream())
                .filter(point -> real.startsWith(point) && point.getNameCount() > holding.getNameCount())
                .findFirst();
    }

    /** Both tables are in the format of fstab(5). */
    static List<Path> pointsIn(Path table) throws IOException {
        var points = new ArrayList<Path>();
        String text = Files.isReadable(table) ? new String(Files.readAllBytes(table), StandardCharsets.UTF_8) : "";
        for (String line : text.lines().toList()) {
            String[] fields = line.strip().split("\\s+", -1);
            if (fields.length > 1 && !fields[0].startsWith("#") && fields[1].startsWith("/")) {
                points.add(Path.of(OCTAL_ESCAPE
                        .matcher(fields[1])
                        .replaceAll(escape ->
                                Matcher.quoteReplacement(Character.toString(Integer.parseInt(escape.group(1), 8))))));
            }
        }
        return points;
    }

    /** Follows the links in as much of the path as exists. */
    private static Path resolved(Path path) throws IOException {
        Path existing = existingPartOf(path);
        return existing.toRealPath().resolve(existing.relativize(path.toAbsolutePath()));
    }

    static Path existingPartOf(Path path) {
        Path existing = path.toAbsolutePath();
        while (!Files.exists(existing)) {
            existing = Objects.requireNonNull(existing.getParent());
        }
        return existing;
    }
}

package dev.tidepool.server.disk;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells a folder whose disk is not mounted from an empty one.
 *
 * @param mounted the mount points in use, once for each mount
 * @param declared those that the machine is set up to have
 * @param roots the folder of its file system that each mount point shows
 */
record Mounts(List<Path> mounted, List<Path> declared, Map<Path, Path> roots) {
    private static final Pattern OCTAL_ESCAPE = Pattern.compile("\\\\([0-7]{3})");

    /** The types of file system that another machine or a program serves. */
    private static final Pattern SHARE = Pattern.compile("nfs\\d?|cifs|smb3|ceph|lustre|afs|9p|virtiofs|autofs|fuse.*");

    private static final int FSTAB_OPTIONS = 3;
    private static final Path ROOT = Path.of("/");

    /** Of whole file systems. */
    Mounts(List<Path> mounted, List<Path> declared) {
        this(mounted, declared, Map.of());
    }

    /** It waits for no mount but those on the way to the folder. */
    static Mounts ofThisMachine(Path folder) throws IOException {
        return in(Path.of("/proc/self/mountinfo"), Path.of("/etc/fstab"), folder);
    }

    static Mounts in(Path table, Path fstab, Path folder) throws IOException {
        List<String[]> rows = rowsOf(table);
        LinkFollower links = followerFor(rows, resolved(folder));
        var roots = new LinkedHashMap<Path, Path>();
        List<Mount> mounts = mountsIn(rows, fstab, links);
        mounts.forEach(mount -> roots.put(mount.point, mount.root));
        return new Mounts(mounts.stream().map(Mount::point).toList(), declaredIn(fstab, links), roots);
    }

    private static LinkFollower followerFor(List<String[]> table, Path needed) {
        var links = new LinkFollower(new HashSet<>(), new HashSet<>());
        for (String[] row : table) {
            Path point = unescaped(row[4]);
            links.points().add(point);
            if (!needed.startsWith(point)
                    && SHARE.matcher(row[List.of(row).indexOf("-") + 1]).matches()) {
                links.shares().add(point);
            }
        }
        return links;
    }

    Path rootAt(Path point) {
        return roots.getOrDefault(point, ROOT);
    }

    /** The mount point of the file system that holds the folder now. */
    Path holding(Path folder) throws IOException {
        return mounted.stream()
                .filter(resolved(folder)::startsWith)
                .max(Comparator.comparingInt(Path::getNameCount))
                .orElse(ROOT);
    }

    /** The mounts on the way to the folder, also those that are hidden. */
    int countAbove(Path folder) throws IOException {
        return (int) mounted.stream().filter(resolved(folder)::startsWith).count();
    }

    /** A mount point on the way to the folder that is declared or was in use, and has nothing mounted on it. */
    Optional<Path> missingAbove(Path folder, Optional<Path> lastInUse) throws IOException {
        for (Path point : Stream.concat(declared.stream(), lastInUse.stream()).toList()) {
            if (lacks(point, folder)) {
                return Optional.of(point);
            }
        }
        return Optional.empty();
    }

    /** A point above the mount that holds the folder is hidden by it, and does not matter. */
    boolean lacks(Path point, Path folder) throws IOException {
        return resolved(folder).startsWith(point)
                && point.getNameCount() > holding(folder).getNameCount();
    }

    /**
     * The mount points in a table like /proc/self/mountinfo, but for folders that are only bound onto themselves. That
     * is what systemd does to a service's writable folders, whether or not their disk is there. A Btrfs subvolume can look
     * the same, and counts if {@code fstab} asks for just that one.
     */
    private static List<Mount> mountsIn(List<String[]> table, Path fstab, LinkFollower links) throws IOException {
        var subvolumes = new HashMap<Path, List<String>>();
        for (String[] row : rowsOf(fstab)) {
            if (row.length > FSTAB_OPTIONS && row[1].startsWith("/")) {
                subvolumes.put(links.follow(unescaped(row[1])), subvolumeOptions(row[FSTAB_OPTIONS]));
            }
        }
        var byId = new LinkedHashMap<String, Mount>();
        for (String[] row : table) {
            byId.put(
                    row[0],
                    new Mount(
                            row[1],
                            row[2],
                            unescaped(row[3]),
                            unescaped(row[4]),
                            subvolumeOptions(row[row.length - 1])));
        }
        return byId.values().stream()
                .filter(mount -> !mount.showsTheSameAs(byId.get(mount.parent))
                        || !Collections.disjoint(mount.subvolume, subvolumes.getOrDefault(mount.point, List.of())))
                .toList();
    }

    /** The mount points in a table like /etc/fstab, likewise, and as {@code mount} takes them: with their links followed. */
    static List<Path> declaredIn(Path table, LinkFollower links) throws IOException {
        return rowsOf(table).stream()
                .filter(row -> row[1].startsWith("/") && !unescaped(row[1]).equals(unescaped(row[0])))
                .map(row -> links.follow(unescaped(row[1])))
                .toList();
    }

    private static List<String> subvolumeOptions(String options) {
        return Stream.of(options.split(",", -1))
                .filter(option -> option.startsWith("subvol=") || option.startsWith("subvolid="))
                .map(option -> option.replace("=/", "="))
                .toList();
    }

    private static List<String[]> rowsOf(Path table) throws IOException {
        String text = Files.isReadable(table) ? new String(Files.readAllBytes(table), StandardCharsets.UTF_8) : "";
        return text.lines()
                .map(line -> line.strip().split("\\s+", -1))
                .filter(row -> row.length > 1 && !row[0].startsWith("#"))
                .toList();
    }

    private static Path unescaped(String field) {
        return Path.of(OCTAL_ESCAPE
                .matcher(field)
                .replaceAll(
                        escape -> Matcher.quoteReplacement(Character.toString(Integer.parseInt(escape.group(1), 8)))));
    }

    /** {@code root} is the folder of the device's file system that shows at {@code point}. */
    private record Mount(String parent, String device, Path root, Path point, List<String> subvolume) {
        boolean showsTheSameAs(@Nullable Mount under) {
            return under != null
                    && device.equals(under.device)
                    && root.equals(under.root.resolve(under.point.relativize(point)));
        }
    }

    /** Follows the links in as much of the path as exists. */
    static Path resolved(Path path) throws IOException {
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

package dev.tidepool.server.disk;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Where a node last ran. It is noted outside the data folder, and only ever serves to refuse something.
 *
 * @param point the mount point that held the folder
 * @param root the folder of its file system that showed there
 * @param mounts how many lay on the way to it, with those that others hid
 * @param position that the log had synced at the run's start, or at its clean stop. No earlier copy has reached it
 * @param founded whether the node has ever had the roster, in any folder
 * @param seated whether that log came to hold all the node's seats, so that no earlier log has any
 */
record LastRun(
        Path folder, Path point, Path root, int mounts, long logId, long position, boolean founded, boolean seated) {
    static final String ENDING = ".run";

    /** No path has this in it. */
    private static final String SEPARATOR = "\0\n";

    /** It outlasts one mark, so processes that keep their marks apart do not share it. */
    static List<Path> placesBeside(Path mark) {
        Path full = mark.toAbsolutePath().normalize();
        String node = String.valueOf(full.getFileName()).replace(".mark", "");
        return NoteFiles.placesOf(
                String.format("%s-%08x%s", node, full.toString().hashCode(), ENDING));
    }

    static Optional<LastRun> in(Path file) {
        try {
            return NoteFiles.read(file)
                    .map(text -> text.split(SEPARATOR, -1))
                    .map(fields -> new LastRun(
                            Path.of(fields[0]),
                            Path.of(fields[1]),
                            Path.of(fields[2]),
                            Integer.parseInt(fields[3]),
                            Long.parseLong(fields[4]),
                            Long.parseLong(fields[5]),
                            Boolean.parseBoolean(fields[6]),
                            Boolean.parseBoolean(fields[7])));
        } catch (IllegalArgumentException | IndexOutOfBoundsException damaged) {
            return Optional.empty();
        }
    }

    String encode() {
        return Stream.of(folder, point, root, mounts, logId, position, founded, seated)
                .map(Object::toString)
                .collect(Collectors.joining(SEPARATOR));
    }

    LastRun at(long synced) {
        return new LastRun(folder, point, root, mounts, logId, Math.max(position, synced), founded, seated);
    }

    LastRun having(boolean roster, boolean allSeats) {
        return new LastRun(folder, point, root, mounts, logId, position, founded || roster, seated || allSeats);
    }

    /**
     * Whether the mount point is bound to a folder of another disk. A bind of a missing disk shows its empty mount point,
     * which lies deeper in its file system than the top of a new disk does.
     */
    boolean isBoundElsewhere(Path path, boolean isEmpty, Mounts table) throws IOException {
        Path shown = table.rootAt(point);
        return table.holding(path).equals(point)
                && point.getParent() != null
                && !shown.equals(root)
                && shown.getNameCount() >= root.getNameCount() + (isEmpty ? 0 : 1);
    }

    /** Whether a disk has since been mounted over the folder, or over what its mount point is bound to. */
    boolean isCovered(Mounts table) throws IOException {
        if (table.countAbove(folder) > mounts) {
            return true;
        }
        Path now = table.holding(folder);
        return now.equals(point)
                ? table.rootAt(point).getNameCount() < root.getNameCount() && point.getParent() != null
                : now.startsWith(point);
    }
}

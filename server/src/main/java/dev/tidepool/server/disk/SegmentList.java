package dev.tidepool.server.disk;

import dev.tidepool.store.LogStore;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.TreeSet;

/**
 * A file that gives the inode of each file of the log. A node writes its log in place, so another inode under the same
 * name is a tool's work. The list may lag or be lost in a power cut, and then only says less.
 */
final class SegmentList {
    private static final String FILE = "store.inodes";

    private final Path folder;

    SegmentList(Path folder) {
        this.folder = folder;
    }

    List<FileFacts> find() throws IOException {
        var paths = new TreeSet<Path>();
        try (DirectoryStream<Path> files = Files.newDirectoryStream(folder, LogStore.SEGMENT_PREFIX + "*")) {
            files.forEach(paths::add);
        }
        var found = new ArrayList<FileFacts>();
        for (Path path : paths) {
            found.add(FileFacts.of(path));
        }
        return found;
    }

    /** Writes only if the list is out of date. A tool may have put back an old one, or replaced a segment. */
    void renew(List<FileFacts> segments) throws IOException {
        var entries = new ArrayList<String>();
        for (FileFacts segment : segments) {
            entries.add(segment.name() + " " + segment.inode());
        }
        if (entries.equals(listed())) {
            return;
        }
        Path next = folder.resolve(FILE + ".new");
        Files.deleteIfExists(next);
        entries.add(0, FolderOrigin.inodeOf(Files.createFile(next)));
        Files.move(Files.write(next, entries), folder.resolve(FILE), StandardCopyOption.ATOMIC_MOVE);
    }

    boolean anyWasReplaced(List<FileFacts> segments) throws IOException {
        var inodes = new HashMap<String, String>();
        segments.forEach(segment -> inodes.put(segment.name(), segment.inode()));
        for (String line : listed()) {
            int gap = line.indexOf(' ');
            String now = gap < 0 ? null : inodes.get(line.substring(0, gap));
            if (now != null && !now.startsWith(line.substring(gap + 1))) {
                return true;
            }
        }
        return false;
    }

    private List<String> listed() throws IOException {
        Path file = folder.resolve(FILE);
        List<String> lines;
        try {
            lines = Files.readAllLines(file, StandardCharsets.ISO_8859_1);
        } catch (IOException missingOrUnreadable) {
            return List.of();
        }
        // It begins with its own inode, or it is torn, or the file system numbers its files anew at each mount.
        return lines.isEmpty() || !lines.get(0).equals(FolderOrigin.inodeOf(file))
                ? List.of()
                : lines.subList(1, lines.size());
    }
}

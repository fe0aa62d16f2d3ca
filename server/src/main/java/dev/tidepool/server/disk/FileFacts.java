package dev.tidepool.server.disk;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.Map;

/** What one look at a file tells. */
record FileFacts(Path path, String inode, Instant modified, Instant changed) {
    static FileFacts of(Path path) throws IOException {
        Map<String, Object> facts = Files.readAttributes(path, "unix:ino,lastModifiedTime,ctime", NOFOLLOW_LINKS);
        return new FileFacts(
                path,
                requireNonNull(facts.get("ino")).toString(),
                ((FileTime) requireNonNull(facts.get("lastModifiedTime"))).toInstant(),
                ((FileTime) requireNonNull(facts.get("ctime"))).toInstant());
    }

    String name() {
        return String.valueOf(path.getFileName());
    }
}

package dev.tidepool.server.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Set;

/**
 * Follows the links in a path that the node does not need. Any look at a mount whose server or disk is gone may never
 * return, so it looks at no mount point, and into no share. See journal/bugs/hung-mount-stops-start.md.
 *
 * @param points all mount points, which are no links
 * @param shares those that are not entered
 */
record LinkFollower(Set<Path> points, Set<Path> shares) {
    /** As the kernel, which takes more for a loop. */
    private static final int MOST_LINKS = 40;

    /** What lies in a share, or cannot be read, is taken as it is written. */
    Path follow(Path absolute) {
        var left = new ArrayDeque<Path>();
        absolute.forEach(left::add);
        Path done = Path.of("/");
        for (int links = 0; !left.isEmpty(); ) {
            Path next = done.resolve(left.remove()).normalize();
            boolean mayLook = links < MOST_LINKS
                    && !points.contains(next)
                    && shares.stream().noneMatch(next::startsWith);
            try {
                if (mayLook && Files.isSymbolicLink(next)) {
                    Path target = done.resolve(Files.readSymbolicLink(next));
                    var rest = new ArrayList<>(left);
                    left.clear();
                    target.forEach(left::add);
                    left.addAll(rest);
                    next = Path.of("/");
                    links++;
                }
            } catch (IOException outOfReach) {
                links = MOST_LINKS;
            }
            done = next;
        }
        return done;
    }
}

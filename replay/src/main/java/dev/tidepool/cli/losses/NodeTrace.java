package dev.tidepool.cli.losses;

import dev.tidepool.consensus.Standing;
import dev.tidepool.env.Scheduler;
import dev.tidepool.wire.MalformedException;
import dev.tidepool.wire.WireReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The frames that {@code SeatTrace} wrote for one node, which has a file for each of its runs. */
final class NodeTrace {
    private final Path folder;
    private final int node;
    private final long originNs;
    private WireReader run = new WireReader(new byte[0]);
    private int runs;
    private @Nullable Frame next;

    /** The first frame of a run has all the node's rows. */
    record Frame(long atMs, boolean first, List<Row> rows) {}

    /** Seats are named by their hashes, and fills by their nodes. A row that is gone has the generation -1. */
    record Row(long cell, long generation, List<Integer> seats, List<Integer> fills, List<Grant> grants) {
        static Row gone(long cell) {
            return new Row(cell, -1, List.of(), List.of(), List.of());
        }

        static Row read(WireReader in) {
            long cell = in.int64();
            return in.bool()
                    ? new Row(
                            cell,
                            in.varint(),
                            in.list(WireReader::int32),
                            in.list(WireReader::int32),
                            in.list(Grant::read))
                    : gone(cell);
        }
    }

    record Grant(int seat, Standing standing) {
        static Grant read(WireReader in) {
            return new Grant(in.int32(), in.oneOf(Standing.ALL));
        }
    }

    NodeTrace(Path folder, int node, long originNs) throws IOException {
        this.folder = folder;
        this.node = node;
        this.originNs = originNs;
        next = read();
    }

    boolean hasEnded() {
        return next == null;
    }

    /** The next frame, if it was written by then. */
    @Nullable
    Frame takeBy(long atMs) throws IOException {
        Frame frame = next;
        if (frame == null || frame.atMs > atMs) {
            return null;
        }
        next = read();
        return frame;
    }

    private @Nullable Frame read() throws IOException {
        while (true) {
            boolean first = run.position() == 0;
            try {
                return new Frame((run.int64() - originNs) / Scheduler.MS, first, run.list(Row::read));
            } catch (MalformedException endedOrKilled) {
                Path file = folder.resolve(node + "." + runs++);
                if (!Files.exists(file)) {
                    return null;
                }
                run = new WireReader(Files.readAllBytes(file));
            }
        }
    }
}

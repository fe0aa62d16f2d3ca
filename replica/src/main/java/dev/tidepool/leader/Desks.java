package dev.tidepool.leader;

import dev.tidepool.cell.CellState;
import dev.tidepool.driver.Driver;
import dev.tidepool.driver.Route;
import dev.tidepool.env.Invariant;
import dev.tidepool.env.LongMap;
import dev.tidepool.env.Scheduler;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Responder;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The requests that a leader has under way, by cell, and the room for more. */
final class Desks {
    /** Some 8,000 small requests. Past it new work is refused at once. One caller gets half of it. */
    private static final int MAX_BYTES = 8 << 20;

    /** A storm is the job, and must queue. */
    private static final int MAX_BYTES_FOR_FAILOVERS = 5 * MAX_BYTES;

    /** A caller that still waits repeats its request more often than this. */
    private static final long ABANDONED_NS = Scheduler.SECOND;

    private static final int BUCKET_BITS = 10;

    private final LongMap<Desk> byCell = new LongMap<>();
    private final int[] bytesByCaller = new int[1 << BUCKET_BITS];
    private int bytes;

    /** One cell's requests, the oldest first, and the route that they share. */
    static final class Desk {
        final Route route;
        final List<Job> jobs = new ArrayList<>(2);
        private int items;

        private Desk(Route route) {
            this.route = route;
        }

        /**
         * Ends the questions that this request's tries have followed, as the tries would wait for their round. If the driver
         * could not queue the request, it ends all that their callers have replaced or left. Until then those may still
         * be answered first, as on a slow link.
         */
        boolean makesRoomFor(Job newest) {
            boolean full = items > Driver.MAX_QUEUED;
            boolean any = false;
            for (int i = 0; i < jobs.size() && (full || newest.hasTries); i++) {
                Job job = jobs.get(i);
                if (job.isReplacedBy(newest)
                        ? full || !job.hasTries
                        : full && newest.startNs - job.heardNs() > ABANDONED_NS) {
                    any |= job.displace();
                }
            }
            return any;
        }
    }

    @Nullable
    Desk find(long cell) {
        return byCell.get(cell);
    }

    int cells() {
        return byCell.size();
    }

    boolean hasRoomFor(Responder<?> caller) {
        int most = caller.priority() == Priority.FAILOVER ? MAX_BYTES_FOR_FAILOVERS : MAX_BYTES;
        return bytes < most && bytesByCaller[bucket(caller.callerId())] < most / 2;
    }

    /** {@link #add} must follow at once. */
    Desk open(CellState own) {
        Desk desk = byCell.get(own.cell());
        if (desk == null) {
            desk = new Desk(new Route(own));
            byCell.put(own.cell(), desk);
        }
        return desk;
    }

    void add(Desk desk, Job job) {
        desk.jobs.add(job);
        count(desk, job, 1);
    }

    void remove(long cell, Job job) {
        Desk desk = Objects.requireNonNull(byCell.get(cell));
        Invariant.check(desk.jobs.remove(job), "a request ended twice");
        count(desk, job, -1);
        if (desk.jobs.isEmpty()) {
            byCell.remove(cell);
        }
    }

    private void count(Desk desk, Job job, int sign) {
        desk.items += sign * job.size();
        bytes += sign * job.heapBytes;
        bytesByCaller[bucket(job.callerId)] += sign * job.heapBytes;
    }

    private static int bucket(long id) {
        return (int) ((id * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - BUCKET_BITS));
    }
}

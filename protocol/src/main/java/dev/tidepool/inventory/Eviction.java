package dev.tidepool.inventory;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.Verdict;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.env.Scheduler;
import dev.tidepool.roster.RosterView;
import dev.tidepool.rpc.BoundedWork;
import dev.tidepool.rpc.Priority;
import dev.tidepool.volumes.Volumes;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Takes a barred server out of its volumes' records, by promoting each other copy. From then on the cells themselves
 * refuse it, whatever client it runs.
 */
final class Eviction {
    private static final int PROMOTES_AT_ONCE = 64;
    private static final long TIMEOUT_NS = 10 * Scheduler.SECOND;

    /** A record may change between its listing and its promote. The last pass only has to find nothing. */
    private static final int MAX_PASSES = 4;

    private final Inventory inventory;
    private final Volumes volumes;
    private final RosterView roster;
    private final String server;
    private final Consumer<ServerChange> done;
    private final List<VolumePage.Volume> remaining = new ArrayList<>();
    private int passes;
    private int dropped;
    private int lastCopies;
    private boolean settled;

    Eviction(Inventory inventory, Volumes volumes, RosterView roster, String server, Consumer<ServerChange> done) {
        this.inventory = inventory;
        this.volumes = volumes;
        this.roster = roster;
        this.server = server;
        this.done = done;
    }

    void start() {
        passes++;
        remaining.clear();
        lastCopies = 0;
        settled = true;
        list("");
    }

    private void list(String after) {
        inventory.list(VolumeQuery.ALL.onServer(server).startingAfter(after), TIMEOUT_NS, page -> {
            settled &= page.complete();
            var shared = new ArrayList<VolumePage.Volume>();
            for (VolumePage.Volume volume : page.volumes()) {
                VolumeRecord record = volume.record();
                if (record == null) {
                    settled = false;
                } else if (survivorOf(record) == null) {
                    lastCopies++;
                } else {
                    settled = false;
                    shared.add(volume);
                    continue;
                }
                if (remaining.size() < VolumeQuery.MAX_LIMIT) {
                    remaining.add(volume);
                }
            }
            String next = page.next();
            BoundedWork.over(shared, PROMOTES_AT_ONCE, this::promote, next == null ? this::passed : () -> list(next));
        });
    }

    private @Nullable String survivorOf(VolumeRecord record) {
        String other = server.equals(record.primary()) ? record.secondary() : record.primary();
        return other == null || roster.barred(other) ? null : other;
    }

    private void promote(VolumePage.Volume volume, Runnable then) {
        VolumeRecord record = Objects.requireNonNull(volume.record());
        var promote = new Action.Promote(Objects.requireNonNull(survivorOf(record)), record.epoch());
        volumes.submit(volume.name(), new Request(promote, Priority.CLIENT, TIMEOUT_NS), outcome -> {
            if (outcome instanceof Outcome.Answered answered
                    && answered.result().verdict() == Verdict.OK) {
                dropped++;
            }
            then.run();
        });
    }

    private void passed() {
        if (!settled && passes < MAX_PASSES) {
            start();
            return;
        }
        String message = server + " is barred; volumes handed to their other copy: " + dropped;
        ServerChange.Status status = ServerChange.Status.OK;
        if (!settled) {
            status = ServerChange.Status.UNKNOWN;
            message += "; some did not answer, and it may still promote there, so bar it again";
        } else if (lastCopies > 0) {
            status = ServerChange.Status.IN_USE;
            message += "; volumes that have no other copy, and still name it: " + lastCopies;
        }
        done.accept(new ServerChange(status, message, List.copyOf(remaining)));
    }
}

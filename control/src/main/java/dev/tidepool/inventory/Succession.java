package dev.tidepool.inventory;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.Result;
import dev.tidepool.cell.Transaction;
import dev.tidepool.cell.Verdict;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.env.Timeouts;
import dev.tidepool.rpc.BoundedWork;
import dev.tidepool.rpc.Priority;
import dev.tidepool.topology.Names;
import dev.tidepool.volumes.Volumes;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Takes a server out of one volume's record, by requests that the cell decides like any other. */
public final class Succession {
    /** One for each copy, and two for a record that changes meanwhile. */
    private static final int MAX_HAND_OVERS = 4;

    private final Volumes volumes;
    private final Predicate<String> shutOut;

    /** Who is known to have got the volume. */
    enum Taker {
        OTHER_COPY,
        HEIR,
        NOBODY
    }

    /** {@code volumes} must admit stand-ins. */
    public Succession(Volumes volumes, Predicate<String> shutOut) {
        this.volumes = volumes;
        this.shutOut = shutOut;
    }

    /** Gives a record of the volume that names no server that is shut out, or none if that was not reached. */
    public void clear(String name, Consumer<Optional<VolumeRecord>> done) {
        clear(name, MAX_HAND_OVERS, done);
    }

    private void clear(String name, int triesLeft, Consumer<Optional<VolumeRecord>> done) {
        submit(name, Transaction.READ, read -> {
            if (read == null) {
                done.accept(Optional.empty());
                return;
            }
            VolumeRecord record = read.record();
            String evicted = shutOut.test(record.primary()) ? record.primary() : record.secondary();
            if (evicted == null || !shutOut.test(evicted)) {
                done.accept(Optional.of(record));
            } else if (triesLeft == 0) {
                done.accept(Optional.empty());
            } else {
                handOver(name, record, evicted, Names.standInFor(evicted), taker -> clear(name, triesLeft - 1, done));
            }
        });
    }

    /** The heir gets a volume that has no other copy, or only one that is shut out. */
    void handOver(String name, VolumeRecord record, String evicted, String heir, Consumer<Taker> then) {
        boolean isPrimary = evicted.equals(record.primary());
        String other = isPrimary ? record.secondary() : record.primary();
        if (other != null && !shutOut.test(other)) {
            // A bar or unbar that was interrupted leaves the server beside its stand-in, which is no copy.
            boolean inherits = other.equals(heir) || Names.isStandIn(other);
            promote(name, other, record.epoch(), inherits ? Taker.HEIR : Taker.OTHER_COPY, then);
            return;
        }
        // Only the primary can attach. If that is another barred server, the volume goes to its stand-in.
        String next = isPrimary ? heir : Names.standInFor(record.primary());
        submit(name, new Action.Attach(record.primary(), record.epoch(), next), attached -> {
            if (attached != null && attached.verdict() == Verdict.OK) {
                promote(name, next, attached.record().epoch(), Taker.HEIR, then);
            } else {
                then.accept(Taker.NOBODY);
            }
        });
    }

    /** Moves each volume to its next epoch, with the same copies. {@code done} hears whether all have left the listed one. */
    void raiseEpochs(List<VolumePage.Volume> listed, Consumer<Boolean> done) {
        var left = new HashSet<>(listed);
        BiConsumer<VolumePage.Volume, Runnable> raise = (volume, next) -> {
            VolumeRecord record = volume.record();
            if (record == null) {
                next.run();
                return;
            }
            String secondary = record.secondary();
            Action same = secondary == null
                    ? new Action.Promote(record.primary(), record.epoch())
                    : new Action.Attach(record.primary(), record.epoch(), secondary);
            submit(volume.name(), same, result -> {
                if (result != null && result.record().epoch() > record.epoch()) {
                    left.remove(volume);
                }
                next.run();
            });
        };
        BoundedWork.over(listed, Eviction.VOLUMES_AT_ONCE, raise, () -> done.accept(left.isEmpty()));
    }

    private void promote(String name, String server, long epoch, Taker taker, Consumer<Taker> then) {
        submit(
                name,
                new Action.Promote(server, epoch),
                result -> then.accept(result != null && result.verdict() == Verdict.OK ? taker : Taker.NOBODY));
    }

    private void submit(String name, Action action, Consumer<@Nullable Result> then) {
        volumes.submit(
                name,
                new Request(action, Priority.CLIENT, Timeouts.PATIENT_NS),
                outcome -> then.accept(outcome instanceof Outcome.Answered answered ? answered.result() : null));
    }
}

package dev.tidepool.recovery;

import dev.tidepool.catalog.Page;
import dev.tidepool.catalog.ShardMap;
import dev.tidepool.catalog.Shards;
import dev.tidepool.cell.Location;
import dev.tidepool.cell.Transaction;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.driver.Route;
import dev.tidepool.env.Timeouts;
import dev.tidepool.roster.RosterView;
import dev.tidepool.rpc.BoundedWork;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.volumes.Proposing;
import dev.tidepool.volumes.Volumes;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads every volume of a catalog shard, each linearizably, behind client traffic. It is good for one pass. */
public final class Sweep {
    public static final int SHARDS_AT_ONCE = 16;

    private static final int READS_AT_ONCE = 32;

    private final Rpc rpc;
    private final RosterView roster;
    private final Volumes volumes;
    private final long timeoutNs;
    private final Predicate<Location> worthReading;
    private final List<Runnable> firstReads = new ArrayList<>();
    private @Nullable BitSet empty;

    /**
     * What one shard gave. A volume that existed throughout the sweep is in one of the lists, if the shard was listed.
     *
     * @param listed false if the shard itself did not answer, so that some of its names are unknown
     */
    public record Harvest(int shard, boolean listed, List<Image> images, List<Page.Volume> unread) {}

    /** The timeout is for each read. A cell that is not {@code worthReading} counts as unread at once. */
    public Sweep(Rpc rpc, RosterView roster, long timeoutNs, Predicate<Location> worthReading) {
        this.rpc = rpc;
        this.roster = roster;
        this.worthReading = worthReading;
        var shards = new ShardMap(roster, null);
        // Members take no round from a backup's credential. The cluster key needs no leader, and so no upgraded node.
        this.volumes = rpc.claims() == null
                ? Proposing.volumes(rpc, shards, Volumes.DEFAULT_CACHED_ROUTES)
                : new Volumes(rpc, shards);
        this.timeoutNs = timeoutNs;
    }

    /** One that asks no volume's cell, so that every volume is unread. */
    public static Sweep ofEntries(Rpc rpc, RosterView roster) {
        return new Sweep(rpc, roster, Timeouts.PATIENT_NS, anywhere -> false);
    }

    public void forEachShard(BiConsumer<Integer, Runnable> work, Runnable done) {
        BoundedWork.over(IntStream.range(0, Shards.count(roster)).boxed().toList(), SHARDS_AT_ONCE, work, done);
    }

    public void read(int shard, Consumer<Harvest> done) {
        if (empty == null) {
            firstReads.add(() -> read(shard, done));
            if (firstReads.size() == 1) {
                EmptyShards.find(rpc, roster, found -> {
                    empty = found;
                    firstReads.forEach(Runnable::run);
                });
            }
        } else if (empty.get(shard)) {
            rpc.scheduler().soon(() -> done.accept(new Harvest(shard, true, List.of(), List.of())));
        } else {
            readAfter("", new Harvest(shard, false, new ArrayList<>(), new ArrayList<>()), done);
        }
    }

    private void readAfter(String name, Harvest soFar, Consumer<Harvest> done) {
        volumes.catalog().list(soFar.shard(), name, timeoutNs, reply -> {
            Page page = reply.answer();
            if (page == null) {
                done.accept(soFar);
                return;
            }
            List<Page.Volume> listed = page.volumes();
            var worthwhile = new ArrayList<Page.Volume>();
            listed.forEach(volume -> (worthReading.test(volume.location()) ? worthwhile : soFar.unread()).add(volume));
            BoundedWork.over(worthwhile, READS_AT_ONCE, (volume, next) -> read(volume, soFar, next), () -> {
                if (page.more()) {
                    readAfter(listed.get(listed.size() - 1).name(), soFar, done);
                } else {
                    done.accept(new Harvest(soFar.shard(), true, soFar.images(), soFar.unread()));
                }
            });
        });
    }

    private void read(Page.Volume volume, Harvest harvest, Runnable done) {
        volumes.hold(new Route(volume.name(), volume.location(), null));
        volumes.submit(
                volume.name(),
                new Request(Transaction.READ, Priority.BACKGROUND, timeoutNs).withWholeState(),
                outcome -> {
                    volumes.release(volume.name());
                    if (outcome instanceof Outcome.Answered answered) {
                        harvest.images().add(Image.of(answered.state()));
                    } else if (!(outcome instanceof Outcome.NotApplied refused
                            && refused.reason() == Outcome.Reason.GONE)) {
                        harvest.unread().add(volume);
                    }
                    done.run();
                });
    }
}

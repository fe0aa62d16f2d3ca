package dev.tidepool.recovery;

import dev.tidepool.catalog.Page;
import dev.tidepool.catalog.ShardMap;
import dev.tidepool.catalog.Shards;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Location;
import dev.tidepool.cell.Transaction;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.driver.Route;
import dev.tidepool.roster.RosterView;
import dev.tidepool.rpc.BoundedWork;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.volumes.Proposing;
import dev.tidepool.volumes.Volumes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads the catalog's shards and their volumes, each linearizably, behind client traffic. It is good for one pass. */
public final class Sweep {
    /** Enough to fill each node's {@linkplain Glances queries}, at no more than 160 MiB of keys. */
    private static final int VOLUMES_AT_ONCE = 20_000;

    private static final int FEWEST_SHARDS_AT_ONCE = 16;
    private static final int USUAL_SHARDS_AT_ONCE = 64;
    private static final int MOST_SHARDS_AT_ONCE = 512;
    private static final int SINGLE_READS_AT_ONCE = 512;

    private final Rpc rpc;
    private final RosterView roster;
    private final Glances glances;
    private final Volumes volumes;
    private final long timeoutNs;
    private final Predicate<Location> worthReading;
    private final ArrayDeque<Runnable> singleReads = new ArrayDeque<>();
    private int openSingleReads;

    /**
     * What one shard gave. A volume that existed throughout the sweep is in one of the lists, if the shard was listed.
     *
     * @param listed false if the shard itself did not answer, so that some of its names are unknown
     */
    public record Harvest(int shard, boolean listed, List<CellState> states, List<Page.Volume> unread) {}

    /** The timeout is for each read. A cell that is not {@code worthReading} counts as unread at once. */
    public Sweep(Rpc rpc, RosterView roster, long timeoutNs, Predicate<Location> worthReading) {
        this.rpc = rpc;
        this.roster = roster;
        this.worthReading = worthReading;
        this.timeoutNs = timeoutNs;
        glances = new Glances(rpc);
        var shards = new ShardMap(roster, null);
        // Members take no round from a backup's credential. The cluster key needs no leader, and so no upgraded node.
        volumes = rpc.claims() == null
                ? Proposing.volumes(rpc, shards, Volumes.DEFAULT_CACHED_ROUTES)
                : new Volumes(rpc, shards);
    }

    /** How many shards to have under way, by what the earlier ones have listed. */
    public static int shardsAtOnce(int shardsRead, long volumesListed) {
        long fitting = (long) VOLUMES_AT_ONCE * shardsRead / (volumesListed + VOLUMES_AT_ONCE / MOST_SHARDS_AT_ONCE);
        return (int) Math.max(FEWEST_SHARDS_AT_ONCE, Math.min(fitting, MOST_SHARDS_AT_ONCE));
    }

    /** Visits the shards in no order, for as long as the condition holds. The visitor runs its second argument when it is done. */
    public void forEachShard(BooleanSupplier goesOn, BiConsumer<Harvest, Runnable> visitor, Runnable done) {
        BiConsumer<Integer, Runnable> work = (shard, next) -> {
            if (goesOn.getAsBoolean()) {
                read(shard, harvest -> visitor.accept(harvest, next));
            } else {
                rpc.scheduler().soon(next);
            }
        };
        BoundedWork.over(IntStream.range(0, Shards.count(roster)).boxed().toList(), USUAL_SHARDS_AT_ONCE, work, done);
    }

    public void read(int shard, Consumer<Harvest> done) {
        Consumer<@Nullable CellState> take = state -> {
            if (state == null) {
                list(shard, new ArrayList<>(), done);
            } else {
                readAll(new Harvest(shard, true, new ArrayList<>(), new ArrayList<>()), Page.allOf(state.keys()), done);
            }
        };
        Location location = roster.shard(shard);
        if (location == null) {
            take.accept(null);
        } else {
            glances.read(location, take);
        }
    }

    private void list(int shard, List<Page.Volume> soFar, Consumer<Harvest> done) {
        String after = soFar.isEmpty() ? "" : soFar.get(soFar.size() - 1).name();
        singly(() -> volumes.catalog().list(shard, after, timeoutNs, reply -> {
            endSingleRead();
            Page page = reply.answer();
            if (page != null) {
                soFar.addAll(page.volumes());
            }
            if (page != null && page.more()) {
                list(shard, soFar, done);
            } else {
                readAll(new Harvest(shard, page != null, new ArrayList<>(), new ArrayList<>()), soFar, done);
            }
        }));
    }

    private void readAll(Harvest harvest, List<Page.Volume> listed, Consumer<Harvest> done) {
        var worthwhile = new ArrayList<Page.Volume>();
        listed.forEach(volume -> (worthReading.test(volume.location()) ? worthwhile : harvest.unread()).add(volume));
        BiConsumer<Page.Volume, Runnable> read = (volume, next) -> glances.read(volume.location(), state -> {
            if (state == null || state.deleted()) {
                singly(() -> readSingly(volume, harvest, next));
            } else {
                harvest.states().add(state);
                next.run();
            }
        });
        BoundedWork.over(worthwhile, Math.max(1, worthwhile.size()), read, () -> done.accept(harvest));
    }

    private void readSingly(Page.Volume volume, Harvest harvest, Runnable done) {
        volumes.hold(new Route(volume.name(), volume.location(), null));
        var request = new Request(Transaction.READ, Priority.BACKGROUND, timeoutNs).withWholeState();
        volumes.submit(volume.name(), request, outcome -> {
            volumes.release(volume.name());
            endSingleRead();
            if (outcome instanceof Outcome.Answered answered) {
                harvest.states().add(answered.state());
            } else if (outcome.reason() != Outcome.Reason.GONE) {
                harvest.unread().add(volume);
            }
            done.run();
        });
    }

    private void singly(Runnable read) {
        if (openSingleReads < SINGLE_READS_AT_ONCE) {
            openSingleReads++;
            read.run();
        } else {
            singleReads.add(read);
        }
    }

    private void endSingleRead() {
        openSingleReads--;
        if (!singleReads.isEmpty()) {
            singly(singleReads.remove());
        }
    }
}

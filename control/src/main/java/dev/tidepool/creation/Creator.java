package dev.tidepool.creation;

import dev.tidepool.catalog.CatalogClient;
import dev.tidepool.catalog.ShardMap;
import dev.tidepool.catalog.Shards;
import dev.tidepool.cell.UnusedNames;
import dev.tidepool.creation.Creation.Status;
import dev.tidepool.driver.Request;
import dev.tidepool.env.Deadline;
import dev.tidepool.env.Scheduler;
import dev.tidepool.env.Timeouts;
import dev.tidepool.roster.RosterView;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.topology.Names;
import dev.tidepool.topology.Site;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Creates volumes, one or millions. Callbacks run on the loop, never from within the call. */
public final class Creator {

    /** Open volumes for each node, among all creators: enough to fill its messages while others wait for the catalog. */
    private static final int WINDOW_PER_NODE = 128;

    private static final int MIN_WINDOW = 2_048;
    private static final int MAX_WINDOW = 65_536;

    private final Scheduler scheduler;
    private final RosterView roster;
    private final ShardMap shards;
    private final Workshop single;
    private final Workshop bulk;

    /** Hears how each volume ended, in no particular order. Counting the calls gives the progress. */
    public interface Listener {
        void ended(int position, Creation creation);
    }

    /** One of several creators' part of a list. Parts are whole shards, so the creators never collide. */
    public record Share(int part, int parts) {
        public static final Share ALL = new Share(0, 1);

        public boolean has(String volume, int shards) {
            return has(Shards.keyOf(volume) % shards);
        }

        /** One of several parts of this part. */
        public Share divided(int piece, int pieces) {
            return new Share(part + parts * piece, parts * pieces);
        }

        boolean has(int shard) {
            return shard % parts == part;
        }
    }

    /** The roster is a full copy on this loop, and the network knows the addresses of its nodes. */
    public Creator(Rpc rpc, RosterView roster) {
        this.scheduler = rpc.scheduler();
        this.roster = roster;
        this.shards = new ShardMap(roster, null);
        var catalog = new CatalogClient(rpc, shards);
        var incumbents = new Incumbents(rpc, catalog);
        var placer = new Placer(roster, rpc);
        var forOne = new Seeder(rpc, Priority.CLIENT, placer::avoid, placer::hasNoSpare);
        var forMany = new Seeder(rpc, Priority.BACKGROUND, placer::avoid, placer::hasNoSpare);
        single = new Workshop(rpc, roster, catalog, incumbents, placer, forOne, Priority.CLIENT);
        bulk = new Workshop(rpc, roster, catalog, incumbents, placer, forMany, Priority.BACKGROUND);
    }

    public void create(NewVolume volume, Consumer<Creation> done) {
        start(volume, null, waiting(), () -> Timeouts.SLOW_NS, done);
    }

    /** With a key, a late try never brings back a volume that an earlier one created. */
    public void create(NewVolume volume, Request.@Nullable Key key, long timeoutNs, Consumer<Creation> done) {
        create(volume, key, waiting(), timeoutNs, done);
    }

    public void create(
            NewVolume volume, Request.@Nullable Key key, Requester requester, long timeoutNs, Consumer<Creation> done) {
        var deadline = new Deadline<>(scheduler, timeoutNs, Creation.LATE, done);
        start(volume, key, requester, deadline::leftNs, deadline);
    }

    private Requester waiting() {
        return new Requester(scheduler.nowNs(), () -> true);
    }

    private void start(
            NewVolume volume,
            Request.@Nullable Key key,
            Requester requester,
            LongSupplier timeoutNs,
            Consumer<Creation> done) {
        scheduler.soon(() -> {
            ShardJob.Order order = order(volume, key, requester, done);
            if (order != null) {
                new ShardJob(single, List.of(order), timeoutNs, served -> {}).run();
            }
        });
    }

    /**
     * Creates this share of the volumes, behind client traffic. The list is read by position, and may make its items on
     * demand; besides a bounded number of open volumes, this needs 8 bytes for each.
     */
    public void createAll(List<NewVolume> volumes, Share share, Listener listener, Runnable done) {
        int window =
                Math.max(MIN_WINDOW, Math.min(roster.nodeIds().size() * WINDOW_PER_NODE / share.parts(), MAX_WINDOW));
        var run = new BulkRun(
                bulk,
                volumes,
                Math.max(1, shards.count()),
                share,
                position ->
                        order(volumes.get(position), null, waiting(), creation -> listener.ended(position, creation)),
                window,
                done);
        scheduler.soon(run::advance);
    }

    /** Null once {@code done} has heard why there is none. */
    private ShardJob.@Nullable Order order(
            NewVolume volume, Request.@Nullable Key key, Requester requester, Consumer<Creation> done) {
        if (shards.count() == 0) {
            done.accept(Creation.without(Status.FAILED, "the cluster has no catalog: it is not founded yet"));
            return null;
        }
        String flaw = volume.flaw();
        if (flaw != null) {
            done.accept(Creation.without(Status.BAD_INPUT, flaw));
            return null;
        }
        try {
            String secondary = volume.secondary();
            for (String server : volume.servers()) {
                if (roster.barred(server)) {
                    throw new IllegalArgumentException("the storage server " + server + " is barred");
                }
                if (!roster.hasHeardOf(server) && !Names.isStandIn(server)) {
                    done.accept(Creation.lacking(server));
                    return null;
                }
            }
            long leastEpoch = Math.max(volume.leastEpoch(), roster.number(RosterView.FIRST_EPOCH, 1));
            return new ShardJob.Order(
                    volume,
                    leastEpoch,
                    siteOf(volume.primary(), volume),
                    secondary == null ? null : siteOf(secondary, volume),
                    key,
                    requester,
                    done);
        } catch (IllegalArgumentException e) {
            done.accept(Creation.without(Status.BAD_INPUT, String.valueOf(e.getMessage())));
            return null;
        }
    }

    /**
     * A fence on this name records that the key's creation was refused. The volume's own fence cannot tell that, as any
     * 404 raises it, and must not stop a creation from a slightly slow clock.
     */
    public static String refusalName(long keyId) {
        return UnusedNames.REFUSAL_PREFIX + Long.toHexString(keyId);
    }

    /** Null for the stand-in that a restored or recovered volume may name. */
    private @Nullable Site siteOf(String server, NewVolume volume) {
        if (Names.isStandIn(server) && !volume.heritage().equals(Heritage.NONE)) {
            return null;
        }
        Site site = roster.server(Names.check("server", server));
        if (site == null) {
            throw new IllegalArgumentException(
                    "there is no storage server named " + server + "; add it, with its zone and rack, first");
        }
        return site;
    }
}

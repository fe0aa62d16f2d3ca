package dev.tidepool.watch;

import dev.tidepool.catalog.CatalogReply;
import dev.tidepool.catalog.Entries;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Location;
import dev.tidepool.cell.Seat;
import dev.tidepool.cell.Transaction;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.driver.Route;
import dev.tidepool.env.Alarm;
import dev.tidepool.env.Scheduler;
import dev.tidepool.env.Timeouts;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.topology.Names;
import dev.tidepool.volumes.Volumes;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One party's watches. With none, it has no timer. */
public final class Watcher {

    private static final int READS_AT_ONCE = 256;

    private final Rpc rpc;
    private final Volumes volumes;
    private final long id;
    private final Map<String, Watch> watches = new LinkedHashMap<>();
    private final Map<Integer, Link> links = new LinkedHashMap<>();
    private final Set<Watch> toReadFirst = new LinkedHashSet<>();
    private final Set<Watch> toRead = new LinkedHashSet<>();
    private final Set<Watch> toReadAgain = new LinkedHashSet<>();
    private final Set<Watch> reading = new LinkedHashSet<>();
    private Scheduler.Timer renewal = () -> {};
    private final Alarm sending = new Alarm(this::send);
    private boolean hasUnsent;
    private int firstReads;
    private long readsBegun;

    /** Hears of one volume. */
    public interface Listener {
        /** A record that the volume has or had, in a higher epoch than the one before. Epochs may be skipped. */
        void changed(VolumeRecord record);

        /** There is no such volume, and the watch has ended. */
        void deleted();

        /** A try to reach the volume's cell has failed, so news may be missed. The watch goes on trying. */
        default void cannotHear(Outcome.Reason why) {}

        default void hearsAgain() {}

        /** A member has hinted at news that only a read can tell. That read has yet to begin. */
        default void mayHaveChanged() {}

        /** Whether every write is to be followed by a read, and so by {@link #read}. */
        default boolean wantsKeys() {
            return false;
        }

        /** The keys as a read has found them, whether they have changed or not. Later calls have later states. */
        default void read(CellState state) {}

        /** All is told that was granted before the watcher began its read of this number. */
        default void confirmedBy(long read) {}

        /** An epoch that the wanted volume has had, so that a later volume of its name counts as its deletion; or 0. */
        default long knownEpoch() {
            return 0;
        }
    }

    public Watcher(Rpc rpc, Volumes volumes) {
        this.rpc = rpc;
        this.volumes = volumes;
        this.id = rpc.random().nextLong();
    }

    /** The listener first hears the current record, from a read that begins after this call. */
    public void watch(String volume, Listener listener) {
        Watch watch = watches.get(Names.check("volume", volume));
        if (watch == null) {
            if (watches.isEmpty()) {
                renewLater();
            }
            watch = new Watch(this, rpc.scheduler(), volume);
            watches.put(volume, watch);
        }
        watch.add(listener);
    }

    public void unwatch(String volume, Listener listener) {
        Watch watch = watches.get(volume);
        if (watch != null) {
            watch.remove(listener);
        }
    }

    /** Why a watched volume's news may be missed just now, or null. */
    public Outcome.@Nullable Reason trouble(String volume) {
        return Objects.requireNonNull(watches.get(volume)).trouble();
    }

    public int size() {
        return watches.size();
    }

    void forget(Watch watch) {
        watches.remove(watch.name);
        toReadFirst.remove(watch);
        toRead.remove(watch);
        toReadAgain.remove(watch);
        if (watches.isEmpty()) {
            renewal.cancel();
        }
    }

    void subscribe(Watch watch, Location location) {
        Route route = volumes.route(watch.name);
        if (route != null && route.cell() == location.cell()) {
            volumes.cells().redirect(route, location);
        }
        for (int node : location.nodes()) {
            links.computeIfAbsent(node, any -> new Link(rpc, id, node)).add(location.cell(), watch);
        }
        // A subscription brings all news since the read, so it can wait to share a message with those that follow.
        sending.after(rpc.scheduler(), WatchTimes.GATHER_NS);
        hasUnsent = true;
        rpc.scheduler().soon(this::sendUnlessMoreFollow);
    }

    private void sendUnlessMoreFollow() {
        if (firstReads == 0) {
            send();
        }
    }

    private void send() {
        if (hasUnsent) {
            hasUnsent = false;
            links.values().forEach(Link::sendNext);
        }
    }

    void unsubscribe(Location location) {
        for (int node : location.nodes()) {
            links.computeIfPresent(node, (same, link) -> link.remove(location.cell()) ? null : link);
        }
    }

    /** A read that is under way may have begun before the news, so another follows it. */
    void read(Watch watch) {
        toRead.add(watch);
        startReads();
    }

    /** For a cell that seems out of reach, whose read must not hold up those of others. False if it has to wait. */
    boolean readLast(Watch watch) {
        toReadAgain.add(watch);
        startReads();
        return reading.contains(watch);
    }

    void read(String volume) {
        read(Objects.requireNonNull(watches.get(volume)));
    }

    long readsBegun() {
        return readsBegun;
    }

    /** The lowest epoch that this party has seen in the cell of this state. */
    long earliestEpochOf(CellState state) {
        Route route = volumes.route(state.name());
        long epoch = state.record().epoch();
        return route != null && route.cell() == state.cell() ? Math.min(epoch, route.earliestEpoch()) : epoch;
    }

    /** A new listener does not wait behind the reads that a fault has caused. */
    void readFirst(Watch watch) {
        toReadFirst.add(watch);
        startReads();
    }

    void lookUp(String name, boolean fresh, Consumer<CatalogReply<Entries>> done) {
        volumes.catalog().lookUp(List.of(name), fresh, Priority.CLIENT, Timeouts.USUAL_NS, done);
    }

    private void startReads() {
        startReads(toReadFirst);
        startReads(toRead);
        startReads(toReadAgain);
    }

    private void startReads(Set<Watch> waiting) {
        for (var each = waiting.iterator(); each.hasNext() && reading.size() < READS_AT_ONCE; ) {
            Watch watch = each.next();
            if (reading.add(watch)) {
                each.remove();
                toReadAgain.remove(watch);
                long read = ++readsBegun;
                int first = watch.members().isEmpty() && watch.hasNoTrouble() ? 1 : 0;
                firstReads += first;
                watch.readBegins();
                volumes.submit(
                        watch.name,
                        Request.of(Transaction.READ, Timeouts.USUAL_NS).withWholeState(),
                        outcome -> {
                            reading.remove(watch);
                            firstReads -= first;
                            watch.heard(read, outcome);
                            startReads();
                        });
            }
        }
    }

    private void renewLater() {
        renewal = rpc.scheduler()
                .after(WatchTimes.RENEW_NS / 2 + rpc.random().nextLong(WatchTimes.RENEW_NS / 2), () -> {
                    // Its cell may have moved or been recovered, with nobody left to say so.
                    watches.values().stream().filter(this::lacksMajority).forEach(toReadAgain::add);
                    startReads();
                    links.values().forEach(Link::renew);
                    renewLater();
                });
    }

    boolean lacksMajority(Watch watch) {
        return watch.members().stream().map(links::get).filter(Link::isSilent).count() >= Seat.MAJORITY;
    }
}

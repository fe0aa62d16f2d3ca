package dev.tidepool.watch;

import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.driver.Outcome;
import dev.tidepool.env.Alarm;
import dev.tidepool.env.Scheduler;
import dev.tidepool.env.Timeouts;
import dev.tidepool.inventory.Inventory;
import dev.tidepool.inventory.VolumePage;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.watch.ServerNews.Kind;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Follows one storage server. Hints and lists only say which volumes to watch, so all that it tells comes from a watch.
 *
 * <p>It is current while each watch hears its cell, and the feeds or a recent list leave no majority unheard. Those take a
 * while to notice a cut. So after any trouble it calls the roll: only answers to new questions make it current again. See
 * journal/follow.md and journal/current-needs-proof.md.
 */
public final class Follower {

    private final Rpc rpc;
    private final Watcher watcher;
    private final String server;
    private final Consumer<ServerNews> listener;
    private final Feeds feeds;
    private final Map<String, Candidate> candidates = new LinkedHashMap<>();
    private final Set<Candidate> unreachable = new HashSet<>();

    /** Those whose read the next {@link Kind#CURRENT} waits for. */
    private final Set<Candidate> unread = new HashSet<>();

    private @Nullable ServerLists lists;
    private @Nullable ServerNews standing;
    private boolean owesRollCall;
    private boolean hadTrouble;
    private final Alarm nextJudgement = new Alarm(this::judge);
    private long judgedNs;
    private boolean closed;

    public Follower(
            Rpc rpc, Watcher watcher, Supplier<List<NodeInfo>> nodes, String server, Consumer<ServerNews> listener) {
        this.rpc = rpc;
        this.watcher = watcher;
        this.server = server;
        this.listener = listener;
        judgedNs = rpc.scheduler().nowNs();
        feeds = new Feeds(this, server, rpc, nodes);
    }

    /** Without this it is never {@link Kind#CURRENT}, and asks nothing of far nodes. */
    public Follower listingWith(Inventory inventory) {
        lists = new ServerLists(this, server, rpc, inventory);
        return this;
    }

    /** Says that the volume may name the server in this epoch. */
    public void expect(String volume, long epoch) {
        candidates.computeIfAbsent(volume, Candidate::new).expect(epoch);
    }

    public void close() {
        closed = true;
        feeds.close();
        if (lists != null) {
            lists.close();
        }
        List.copyOf(candidates.values()).forEach(Candidate::end);
    }

    /** After the news that is being told just now. */
    void judgeSoon() {
        nextJudgement.soon(rpc.scheduler());
    }

    void listed(VolumePage page) {
        for (VolumePage.Volume volume : page.volumes()) {
            VolumeRecord record = volume.record();
            expect(volume.name(), record == null ? 0 : record.epoch());
        }
        hadTrouble |= !page.complete();
        judgeSoon();
    }

    /** Tells the listener at once if the stream's standing has changed. Whoever repeats that standing calls this first. */
    public void judge() {
        if (closed) {
            return;
        }
        // Every tick of the feeds is judged, so a longer gap is a pause, in which their timers have missed any trouble.
        long nowNs = rpc.scheduler().nowNs();
        owesRollCall |= nowNs - judgedNs > 2 * WatchTimes.FEED_TICK_NS;
        judgedNs = nowNs;
        boolean known = feeds.knowTheServer() || !candidates.isEmpty();
        boolean current = lists != null && seekProof(lists) && (known || feeds.haveSpoken());
        var refusal = current ? null : rpc.refusals().since(rpc.scheduler().nowNs() - Timeouts.PATIENT_NS);
        Kind settled = known ? Kind.CURRENT : Kind.NO_SUCH_SERVER;
        var now = new ServerNews(current ? settled : Kind.BEHIND, null, null, refusal);
        if (!now.equals(standing) && (current || hadTrouble || standing != null)) {
            standing = now;
            listener.accept(now);
        }
    }

    /** Asks for whatever proof is missing, and returns whether none is. */
    private boolean seekProof(ServerLists lists) {
        boolean byFeeds = feeds.hearEveryMajority();
        boolean covered = byFeeds ? lists.wereEverComplete() : lists.areRecent();
        owesRollCall |= !covered && (hadTrouble || standing != null);
        boolean inReach = covered && unreachable.isEmpty();
        if (inReach && owesRollCall) {
            owesRollCall = false;
            feeds.callRoll();
            lists.callRoll();
            candidates.values().forEach(candidate -> candidate.read(true));
        }
        if (!byFeeds) {
            lists.keepRecent();
        }
        return inReach && unread.isEmpty() && (feeds.answeredRollCall() || lists.answeredRollCall());
    }

    private boolean isCurrent() {
        return standing != null && standing.kind() != Kind.BEHIND;
    }

    /** A volume that names the server, or may. */
    private final class Candidate implements Watcher.Listener {
        private final String volume;
        private Scheduler.Timer retry = () -> {};
        private long pauseNs = WatchTimes.FOLLOWER_PAUSE_NS;
        private long expected;
        private long epoch;
        private boolean watched;
        private boolean held;

        /** How many reads the watcher had begun when this last needed one. */
        private long earlierReads;

        /** Whether its watch may end by such an earlier read, which would not show that the name is still free. */
        private boolean mayEndUnread;

        /** Whether news came during its first read. Mostly that read shows it, and no other is needed. */
        private boolean hintedSinceRead;

        Candidate(String volume) {
            this.volume = volume;
        }

        /** A watch that is bound to the name's last volume hears nothing of the next, so news of a higher epoch is read. */
        void expect(long hinted) {
            boolean isNews = hinted > Math.max(epoch, expected);
            expected = Math.max(expected, hinted);
            pauseNs = WatchTimes.FOLLOWER_PAUSE_NS;
            if (watched && epoch == 0) {
                hintedSinceRead |= isNews;
            } else if (!watched || isNews) {
                read(!isCurrent());
            }
        }

        void read(boolean beforeCurrent) {
            if (beforeCurrent) {
                unread.add(this);
                earlierReads = watcher.readsBegun();
                mayEndUnread = watched;
            }
            if (watched) {
                watcher.read(volume);
            } else {
                watched = true;
                retry.cancel();
                watcher.watch(volume, this);
            }
        }

        void end() {
            retry.cancel();
            watcher.unwatch(volume, this);
            candidates.remove(volume);
            leave(unread);
            leave(unreachable);
        }

        @Override
        public void changed(VolumeRecord record) {
            boolean wasHeld = held;
            held = record.hasCopyOn(server);
            epoch = record.epoch();
            if (!held && epoch >= expected) {
                end();
            } else if (hintedSinceRead && epoch < expected) {
                read(!isCurrent());
            }
            hintedSinceRead = false;
            if (held || wasHeld) {
                listener.accept(new ServerNews(held ? Kind.HELD : Kind.LEFT, volume, record, null));
            }
        }

        @Override
        public void mayHaveChanged() {
            if (!isCurrent()) {
                unread.add(this);
                earlierReads = watcher.readsBegun();
            }
        }

        @Override
        public void confirmedBy(long read) {
            if (read > earlierReads) {
                mayEndUnread = false;
                leave(unread);
            }
        }

        /** Members have a new cell before the catalog gives it its name, and are not told when it does. */
        @Override
        public void deleted() {
            boolean wasHeld = held;
            held = false;
            watched = false;
            leave(unreachable);
            if (epoch >= expected) {
                end();
            } else if (mayEndUnread || hintedSinceRead) {
                read(mayEndUnread || !isCurrent());
            } else if (pauseNs < WatchTimes.LIST_AGAIN_NS) {
                leave(unread);
                retry = rpc.scheduler().after(pauseNs, () -> read(false));
                pauseNs += pauseNs / 2;
            } else {
                end();
            }
            epoch = 0;
            hintedSinceRead = false;
            if (wasHeld) {
                listener.accept(new ServerNews(Kind.DELETED, volume, null, null));
            }
        }

        /** Overload does not repeat a roll call, whose reads would add to it without end. */
        @Override
        public void cannotHear(Outcome.Reason why) {
            hadTrouble = true;
            owesRollCall |= why != Outcome.Reason.OVERLOADED || isCurrent();
            unreachable.add(this);
            judgeSoon();
        }

        @Override
        public void hearsAgain() {
            leave(unreachable);
        }

        private void leave(Set<Candidate> lagging) {
            if (lagging.remove(this)) {
                judgeSoon();
            }
        }
    }
}

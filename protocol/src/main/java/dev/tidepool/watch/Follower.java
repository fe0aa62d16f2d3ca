package dev.tidepool.watch;

import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.driver.Outcome;
import dev.tidepool.env.Alarm;
import dev.tidepool.env.RetryPauses;
import dev.tidepool.env.Scheduler;
import dev.tidepool.env.Timeouts;
import dev.tidepool.inventory.Inventory;
import dev.tidepool.inventory.VolumeQuery;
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
 * See journal/follow.md.
 */
public final class Follower {

    private final Rpc rpc;
    private final Watcher watcher;
    private final String server;
    private final Consumer<ServerNews> listener;
    private final Feeds feeds;
    private final Map<String, Candidate> candidates = new LinkedHashMap<>();
    private final Set<Candidate> unheard = new HashSet<>();
    private Scheduler.Timer nextList = () -> {};
    private @Nullable ServerNews standing;
    private boolean listed;
    private boolean hadTrouble;
    private final Alarm nextJudgement = new Alarm(this::judge);
    private boolean closed;

    public Follower(
            Rpc rpc, Watcher watcher, Supplier<List<NodeInfo>> nodes, String server, Consumer<ServerNews> listener) {
        this.rpc = rpc;
        this.watcher = watcher;
        this.server = server;
        this.listener = listener;
        feeds = new Feeds(this, server, rpc, nodes);
    }

    /** Without this it is never {@link Kind#CURRENT}, and asks nothing of far nodes. */
    public Follower listingWith(Inventory inventory) {
        list(inventory, "", new RetryPauses(Timeouts.PATIENT_NS / 10, WatchTimes.LIST_AGAIN_NS));
        return this;
    }

    /** Says that the volume may name the server in this epoch. */
    public void expect(String volume, long epoch) {
        Candidate candidate = candidates.computeIfAbsent(volume, Candidate::new);
        candidate.expected = Math.max(candidate.expected, epoch);
        candidate.pauseNs = WatchTimes.FOLLOWER_PAUSE_NS;
        if (!candidate.watched && (standing == null || standing.kind() == Kind.BEHIND)) {
            unheard.add(candidate);
        }
        candidate.watch();
    }

    public void close() {
        closed = true;
        feeds.close();
        nextList.cancel();
        List.copyOf(candidates.values()).forEach(Candidate::end);
    }

    /** After the news that is being told just now. */
    void judgeSoon() {
        nextJudgement.soon(rpc.scheduler());
    }

    private void judge() {
        boolean current = listed && unheard.isEmpty() && !feeds.areMostlyBehind();
        var refusal = current ? null : rpc.refusals().since(rpc.scheduler().nowNs() - Timeouts.PATIENT_NS);
        Kind settled = feeds.knowTheServer() || !candidates.isEmpty() ? Kind.CURRENT : Kind.NO_SUCH_SERVER;
        var now = new ServerNews(current ? settled : Kind.BEHIND, null, null, refusal);
        if (!closed && !now.equals(standing) && (current || hadTrouble || standing != null)) {
            standing = now;
            listener.accept(now);
        }
    }

    private void list(Inventory inventory, String after, RetryPauses pauses) {
        inventory.list(VolumeQuery.ALL.onServer(server).startingAfter(after), Timeouts.PATIENT_NS, page -> {
            if (closed) {
                return;
            }
            page.volumes().forEach(volume -> {
                Candidate candidate = candidates.computeIfAbsent(volume.name(), Candidate::new);
                if (candidate.epoch == 0) {
                    unheard.add(candidate);
                    candidate.watch();
                }
            });
            String next = page.next();
            if (!page.complete()) {
                hadTrouble = true;
                nextList = rpc.scheduler().after(pauses.nextNs(), () -> list(inventory, after, pauses));
            } else if (next != null) {
                list(inventory, next, pauses);
            } else {
                listed = true;
                nextList = rpc.scheduler()
                        .after(
                                rpc.random().nextLong(WatchTimes.LIST_AGAIN_NS / 2, WatchTimes.LIST_AGAIN_NS),
                                () -> listingWith(inventory));
            }
            judgeSoon();
        });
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

        Candidate(String volume) {
            this.volume = volume;
        }

        void watch() {
            if (!watched) {
                watched = true;
                retry.cancel();
                watcher.watch(volume, this);
            }
        }

        void end() {
            retry.cancel();
            watcher.unwatch(volume, this);
            candidates.remove(volume);
        }

        @Override
        public void changed(VolumeRecord record) {
            boolean wasHeld = held;
            held = record.hasCopyOn(server);
            epoch = record.epoch();
            hearsAgain();
            if (!held && epoch >= expected) {
                end();
            }
            if (held || wasHeld) {
                listener.accept(new ServerNews(held ? Kind.HELD : Kind.LEFT, volume, record, null));
            }
        }

        /** Members have a new cell before the catalog gives it its name, and are not told when it does. */
        @Override
        public void deleted() {
            boolean wasHeld = held;
            held = false;
            watched = false;
            hearsAgain();
            if (epoch < expected && pauseNs < WatchTimes.LIST_AGAIN_NS) {
                retry = rpc.scheduler().after(pauseNs, this::watch);
                pauseNs += pauseNs / 2;
                epoch = 0;
            } else {
                end();
            }
            if (wasHeld) {
                listener.accept(new ServerNews(Kind.DELETED, volume, null, null));
            }
        }

        @Override
        public void cannotHear(Outcome.Reason why) {
            hadTrouble = true;
            unheard.add(this);
            judgeSoon();
        }

        @Override
        public void hearsAgain() {
            if (unheard.remove(this)) {
                judgeSoon();
            }
        }
    }
}

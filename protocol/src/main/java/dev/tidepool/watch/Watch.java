package dev.tidepool.watch;

import dev.tidepool.catalog.CatalogReply;
import dev.tidepool.catalog.Entries;
import dev.tidepool.cell.BeganIn;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Location;
import dev.tidepool.cell.VolumeIdentity;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.consensus.Quorum;
import dev.tidepool.driver.Outcome;
import dev.tidepool.env.Scheduler;
import dev.tidepool.watch.Notices.Notice;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What one party knows of one watched volume, and who is to hear of it. */
final class Watch {

    final String name;

    private final Map<Watcher.Listener, Stage> listeners = new LinkedHashMap<>(2);
    private final Watcher watcher;
    private final Scheduler scheduler;
    private final Map<Notices.Round, Set<Integer>> voters = new HashMap<>(0);
    private @Nullable VolumeRecord record;
    private @Nullable Location location;
    private Scheduler.@Nullable Timer timer;
    private Scheduler.Timer again = () -> {};
    private Outcome.@Nullable Reason trouble;
    private long votedEpoch;
    private boolean ended;
    private long readSlot;
    /** Whether the members were last asked to tell of every write. */
    private boolean askedForKeys;

    /** No earlier volume of the name had this epoch or a higher one. */
    private long ownFromEpoch = Long.MAX_VALUE;

    /** This watch may follow a volume that was deleted before a listener came, so only a later read speaks to that one. */
    private enum Stage {
        JOINED,
        /** A read has begun since it joined. */
        READING,
        /** Such a read has found the volume that this watch follows. */
        BOUND
    }

    Watch(Watcher watcher, Scheduler scheduler, String name) {
        this.watcher = watcher;
        this.scheduler = scheduler;
        this.name = name;
    }

    void add(Watcher.Listener listener) {
        askedForKeys &= wantsKeys(); // Or a renewal may have left them out since.
        listeners.putIfAbsent(listener, Stage.JOINED);
        watcher.readFirst(this);
    }

    void remove(Watcher.Listener listener) {
        if (listeners.remove(listener) != null && listeners.isEmpty()) {
            end();
        }
    }

    void readBegins() {
        listeners.replaceAll((listener, stage) -> stage == Stage.JOINED ? Stage.READING : stage);
    }

    List<Integer> members() {
        return location == null ? List.of() : location.nodes();
    }

    Subscription.Known known() {
        Location at = Objects.requireNonNull(location);
        return new Subscription.Known(at.cell(), Objects.requireNonNull(record).epoch(), at.generation());
    }

    boolean wantsKeys() {
        return listeners.keySet().stream().anyMatch(Watcher.Listener::wantsKeys);
    }

    boolean hasNoTrouble() {
        return trouble == null;
    }

    long readSlot() {
        return readSlot;
    }

    void heard(int node, Notice notice) {
        VolumeRecord news = notice.record();
        Notices.Round round = notice.round();
        if (notice.moved() != null) {
            moveTo(notice.moved());
        } else if (news == null) {
            read();
        } else if (round == null) {
            learn(news);
        } else if (isNews(news)) {
            Set<Integer> nodes = voters.computeIfAbsent(round, any -> new HashSet<>());
            nodes.add(node);
            votedEpoch = Math.max(votedEpoch, news.epoch());
            if (Quorum.reached(nodes.size(), 0, 0)) {
                learn(news);
            } else if (timer == null) {
                timer = scheduler.after(WatchTimes.VOTES_PATIENCE_NS, () -> {
                    timer = null;
                    read();
                });
            }
        }
    }

    /** The answer of the read with this number. */
    void heard(long read, Outcome outcome) {
        if (ended) {
            return;
        }
        if (outcome instanceof Outcome.Answered answered) {
            CellState state = answered.state();
            if (location == null || VolumeIdentity.isSame(location.cell(), state.cell())) {
                follow(state, read);
            } else {
                endAsDeleted(Stage.BOUND);
            }
        } else if (outcome instanceof Outcome.NotApplied failed && failed.reason() == Outcome.Reason.GONE) {
            endAsDeleted(Stage.READING);
        } else {
            readLater(Objects.requireNonNull(outcome.reason()));
        }
    }

    private void follow(CellState state, long read) {
        // One epoch is skipped between two volumes of a name.
        ownFromEpoch = Math.min(ownFromEpoch, watcher.earliestEpochOf(state) - 1);
        readSlot = state.slot();
        moveTo(state.location());
        if (trouble != null) {
            trouble = null;
            tell(Stage.JOINED, Watcher.Listener::hearsAgain);
        }
        learn(state.record());
        bindReaders(state);
        tell(Stage.BOUND, listener -> listener.confirmedBy(read));
        tell(Stage.BOUND, listener -> listener.read(state));
        boolean askedBefore = askedForKeys;
        askedForKeys = wantsKeys();
        if (askedForKeys && !askedBefore) {
            watcher.subscribe(this, Objects.requireNonNull(location));
        }
    }

    private void moveTo(Location now) {
        if (location == null || now.cell() != location.cell() || now.generation() > location.generation()) {
            leaveMembers();
            location = now;
            watcher.subscribe(this, now);
        }
    }

    private void bindReaders(CellState state) {
        var doubtful = new ArrayList<Watcher.Listener>();
        for (Watcher.Listener listener : List.copyOf(listeners.keySet())) {
            if (listener.knownEpoch() <= 0 || listener.knownEpoch() >= ownFromEpoch) {
                bind(listener);
            } else if (listener.knownEpoch() < BeganIn.epochIn(state.keys())) {
                bindOrEnd(listener);
            } else if (listeners.get(listener) == Stage.READING) {
                doubtful.add(listener);
            }
        }
        if (!doubtful.isEmpty()) {
            askWhereItBegan(state.cell(), doubtful, false);
        }
    }

    private void bind(Watcher.Listener listener) {
        if (listeners.replace(listener, Stage.READING, Stage.BOUND)) {
            listener.changed(Objects.requireNonNull(record));
        }
    }

    /** An entry's epoch is above those of the name's earlier volumes and never changes, so any member's word will do. */
    private void askWhereItBegan(long cell, List<Watcher.Listener> doubtful, boolean fresh) {
        watcher.lookUp(name, fresh, reply -> {
            Entries entries = reply.answer();
            if (entries != null && entries.first().names(cell)) {
                ownFromEpoch = Math.min(ownFromEpoch, entries.first().epoch());
                doubtful.forEach(this::bindOrEnd);
            } else if (entries != null && !fresh) {
                askWhereItBegan(cell, doubtful, true);
            } else {
                readAfterAPause();
                tell(doubtful, listener -> listener.cannotHear(reasonOf(reply)));
            }
        });
    }

    private void bindOrEnd(Watcher.Listener listener) {
        if (listeners.get(listener) != Stage.READING) {
            return;
        }
        if (listener.knownEpoch() >= ownFromEpoch) {
            bind(listener);
        } else {
            remove(listener);
            listener.deleted();
        }
    }

    private static Outcome.Reason reasonOf(CatalogReply<Entries> failed) {
        return failed.retryAfterNs() > 0 ? Outcome.Reason.OVERLOADED : Outcome.Reason.NO_MAJORITY;
    }

    /** Listeners at an earlier stage may have come for the name's next volume, and get a new watch. */
    private void endAsDeleted(Stage least) {
        List<Watcher.Listener> told = listenersFrom(least);
        told.forEach(listeners::remove);
        List<Watcher.Listener> later = listenersFrom(Stage.JOINED);
        end();
        later.forEach(listener -> watcher.watch(name, listener));
        if (trouble != null) {
            later.forEach(Watcher.Listener::hearsAgain);
        }
        told.forEach(Watcher.Listener::deleted);
    }

    private void readLater(Outcome.Reason why) {
        trouble = why;
        readAfterAPause();
        tell(Stage.JOINED, listener -> listener.cannotHear(why));
    }

    private void readAfterAPause() {
        again.cancel();
        again = scheduler.after(WatchTimes.READ_AGAIN_NS, () -> {
            if (!ended) {
                watcher.readLast(this);
            }
        });
    }

    void memberFellSilent() {
        // Behind thousands of failing reads, its own would tell too late.
        if (!ended && watcher.lacksMajority(this) && !watcher.readLast(this) && trouble == null) {
            trouble = Outcome.Reason.NO_MAJORITY;
            tell(Stage.JOINED, listener -> listener.cannotHear(Outcome.Reason.NO_MAJORITY));
        }
    }

    /** Why the lack of news means nothing just now, or null. */
    Outcome.@Nullable Reason trouble() {
        return trouble == null && record == null ? Outcome.Reason.NO_MAJORITY : trouble;
    }

    private void end() {
        ended = true;
        listeners.clear();
        cancelTimer();
        leaveMembers();
        watcher.forget(this);
    }

    private boolean isNews(VolumeRecord news) {
        return record == null || news.epoch() > record.epoch();
    }

    private void learn(VolumeRecord decided) {
        if (!isNews(decided)) {
            return;
        }
        record = decided;
        if (decided.epoch() >= votedEpoch) {
            voters.clear();
            cancelTimer();
        }
        tell(Stage.BOUND, listener -> listener.changed(decided));
    }

    private void tell(Stage least, Consumer<Watcher.Listener> news) {
        tell(listenersFrom(least), news);
    }

    private void tell(List<Watcher.Listener> chosen, Consumer<Watcher.Listener> news) {
        for (Watcher.Listener listener : chosen) {
            if (listeners.containsKey(listener)) {
                news.accept(listener);
            }
        }
    }

    private List<Watcher.Listener> listenersFrom(Stage least) {
        return listeners.entrySet().stream()
                .filter(each -> each.getValue().compareTo(least) >= 0)
                .map(Map.Entry::getKey)
                .toList();
    }

    private void read() {
        if (!ended) {
            tell(Stage.JOINED, Watcher.Listener::mayHaveChanged);
            watcher.read(this);
        }
    }

    private void cancelTimer() {
        if (timer != null) {
            timer.cancel();
            timer = null;
        }
    }

    private void leaveMembers() {
        if (location != null) {
            watcher.unsubscribe(location);
        }
        voters.clear();
    }
}

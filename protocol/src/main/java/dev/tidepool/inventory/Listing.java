package dev.tidepool.inventory;

import dev.tidepool.catalog.Page;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Location;
import dev.tidepool.cell.Seat;
import dev.tidepool.cell.Transaction;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.driver.Route;
import dev.tidepool.env.Timeouts;
import dev.tidepool.gossip.Entry;
import dev.tidepool.roster.RosterView;
import dev.tidepool.rpc.BoundedWork;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.volumes.Volumes;
import dev.tidepool.wire.Bytes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Makes one page: takes names from the catalog, or with conditions from the members, and then reads each volume. */
final class Listing {
    private static final int READS_AT_ONCE = 64;
    /** A list of all volumes is bound by its reads, which share datagrams only if many are under way. */
    private static final int READS_AT_ONCE_OF_ALL = 512;

    private static final int SHARDS_AT_ONCE = 64;

    /** A node's share of a page varies, and the node with the largest ends the page. */
    private static final int SPARE_NAMES = 32;

    private static final int MAX_SHARD_RETRIES = 3;

    private static final String MEMBERS_MISSING =
            "some cells have a member that is silent, wiped or rebooted; wait until `tidepool status` shows them whole, and for some minutes after a reboot";

    private final Rpc rpc;
    private final Volumes volumes;
    private final List<NodeInfo> nodes;
    private final Set<Integer> silent;
    private final VolumeQuery query;
    private final long deadlineNs;

    /** From here on no more names are sought, so that there is time to read them. */
    private final long halfTimeNs;

    private final Consumer<VolumePage> done;
    private final List<String> names = new ArrayList<>();
    private final Map<String, Location> locations = new HashMap<>();
    private final List<VolumePage.Volume> found = new ArrayList<>();
    private final Set<Integer> unconfirmed = new TreeSet<>();
    private Set<Integer> discounted = Set.of();
    private List<Entry> revocations = List.of();
    private QuorumCheck quorumCheck = (read, timeoutNs, ended) -> ended.accept(true);
    private BiConsumer<String, Outcome> onPassedOver = (name, read) -> {};
    private Consumer<Set<Integer>> onUnsure = members -> {};
    private boolean everyVote;
    private boolean thorough;
    private boolean reads = true;
    private int shardRetries;

    /** Why the page is not complete. */
    private @Nullable String doubt;

    /** {@code silent} are the nodes that the last search did not hear. This one updates them. */
    Listing(
            Rpc rpc,
            Volumes volumes,
            List<NodeInfo> nodes,
            Set<Integer> silent,
            VolumeQuery query,
            long timeoutNs,
            Consumer<VolumePage> done) {
        this.rpc = rpc;
        this.volumes = volumes;
        this.nodes = nodes;
        this.silent = silent;
        this.query = query;
        this.deadlineNs = rpc.scheduler().nowNs() + timeoutNs;
        this.halfTimeNs = deadlineNs - timeoutNs / 2;
        this.done = done;
    }

    /** Finds out whether a cell that has just been read has a quorum of members that count. */
    interface QuorumCheck {
        void run(CellState read, long timeoutNs, Consumer<Boolean> done);
    }

    /**
     * The page is then complete only if each cell has a quorum without these nodes. A member counts only once the disk that
     * has its seat has saved the entries.
     */
    Listing discounting(Set<Integer> unwanted, List<Entry> entries, QuorumCheck check) {
        discounted = unwanted;
        revocations = entries;
        quorumCheck = check;
        return this;
    }

    /**
     * The page is then complete only if all nodes know of the same nodes as the asker. Each cell in which a vote for a
     * matching record may be out of sight is {@linkplain #onPassedOver passed over}.
     */
    Listing seekingEveryVote() {
        everyVote = true;
        return this;
    }

    /** The page then has no records, and may have names that do not match. */
    Listing withoutReads() {
        reads = false;
        return this;
    }

    /** The listener hears of each name that a member gave, and that a read then showed to be gone or not to match. */
    Listing onPassedOver(BiConsumer<String, Outcome> listener) {
        onPassedOver = listener;
        return this;
    }

    /** The listener hears of the {@linkplain Findings#unsure unsure} members, before any name is passed over. */
    Listing onUnsure(Consumer<Set<Integer>> listener) {
        onUnsure = listener;
        return this;
    }

    void start() {
        if (query.hasConditions()) {
            search();
        } else {
            walkCatalog(Cursor.parse(query.after()), 1);
        }
    }

    /** Asks {@code width} shards at once, and twice as many each time while the page has room for what they gave. */
    private void walkCatalog(Cursor from, int width) {
        List<Cursor> starts = IntStream.range(0, width)
                .mapToObj(i -> i == 0 ? from : new Cursor(from.shard() + i, ""))
                .toList();
        var pages = new HashMap<Cursor, @Nullable Page>();
        BoundedWork.over(
                starts,
                width,
                (at, then) -> volumes.catalog().list(at.shard(), at.name(), leftNs(deadlineNs) / 2, reply -> {
                    pages.put(at, reply.answer());
                    then.run();
                }),
                () -> takePages(starts, pages));
    }

    private void takePages(List<Cursor> starts, Map<Cursor, @Nullable Page> pages) {
        int before = names.size();
        Cursor next = starts.get(0);
        int shards = 0;
        for (int i = 0; i < starts.size() && starts.get(i).equals(next); i++) {
            Page page = pages.get(next);
            if (page == null) {
                skipShard(next);
                return;
            }
            shards = page.shards();
            next = take(page, next.shard());
            if (next.shard() >= shards || names.size() == query.limit()) {
                read(next.shard() >= shards ? null : next);
                return;
            }
        }
        if (leftNs(halfTimeNs) == 0) {
            read(next);
        } else {
            boolean sparse = next.name().isEmpty() && 2 * (names.size() - before) <= query.limit() - names.size();
            int width = sparse ? Math.min(2 * starts.size(), SHARDS_AT_ONCE) : 1;
            walkCatalog(next, Math.min(width, shards - next.shard()));
        }
    }

    /** Returns where the walk goes on. */
    private Cursor take(Page page, int shard) {
        int taken = Math.min(page.volumes().size(), query.limit() - names.size());
        for (Page.Volume volume : page.volumes().subList(0, taken)) {
            names.add(volume.name());
            locations.put(volume.name(), volume.location());
        }
        return page.more() || taken < page.volumes().size()
                ? new Cursor(shard, names.get(names.size() - 1))
                : new Cursor(shard + 1, "");
    }

    /** The shard is passed over only if another answers, or a listing of a dead cluster would never end. */
    private void skipShard(Cursor at) {
        if (!names.isEmpty()) {
            read(at);
            return;
        }
        doubt = VolumePage.noQuorumIn(at.shard());
        volumes.catalog().list(RosterView.MAX_SHARDS, "", leftNs(deadlineNs), reply -> {
            Page none = reply.answer();
            read(none == null || at.shard() + 1 >= none.shards() ? null : new Cursor(at.shard() + 1, ""));
        });
    }

    private void search() {
        int share = SPARE_NAMES + 2 * Seat.PER_CELL * query.limit() / nodes.size();
        var search = new Candidates.Search(
                rpc.random().nextLong(),
                Bytes.utf8(query.prefix()),
                Bytes.utf8(Objects.requireNonNullElse(query.server(), "")),
                query.oneCopy(),
                Bytes.utf8(Cursor.parse(query.after()).name()),
                // A server's cells gather on the few nodes of its rack.
                query.server() != null ? query.limit() : Math.min(share, query.limit()),
                List.copyOf(silent));
        new SearchRound(rpc, nodes, discounted, search, thorough, everyVote, revocations, halfTimeNs, this::searched)
                .start();
    }

    /** Every granted change is on a quorum of its cell, so it is seen if the members that answered are one too. */
    private void searched(SearchRound ended) {
        onUnsure.accept(ended.unsure());
        Set<Integer> unheard = ended.silent();
        unconfirmed.addAll(ended.unconfirmed());
        unheard.addAll(unconfirmed);
        boolean changed = !silent.equals(unheard);
        silent.clear();
        silent.addAll(unheard);
        silent.removeAll(ended.late()); // Taking them for silent would make the next search dearer still.
        boolean stale = ended.restsOnStaleRoster() || (ended.needsShardsNamed() && !ended.stranded());
        boolean sound = ended.toldOfAllSilent() && !stale && !ended.stranded();
        boolean clean = sound && ended.doubtful().isEmpty();
        if (!clean && (changed || stale) && leftNs(halfTimeNs) > 0) {
            thorough |= !changed;
            search();
        } else if (!sound) {
            boolean unsettled = changed || stale || !ended.late().isEmpty();
            doubt = everyVote ? MEMBERS_MISSING : unsettled ? VolumePage.STILL_AT_WORK : VolumePage.TOO_MANY_SILENT;
            readPage(ended);
        } else if (ended.uncheckedShards().isEmpty()) {
            BoundedWork.over(
                    ended.doubtful(),
                    READS_AT_ONCE,
                    (name, then) -> settleDoubt(name, ended, then),
                    () -> readPage(ended));
        } else {
            BoundedWork.over(ended.uncheckedShards(), READS_AT_ONCE, this::readShard, () -> searchShardsAgain(ended));
        }
    }

    /** Its members may only have disagreed about a move. A read brings them level, or shows that it has no quorum. */
    private void readShard(int shard, Runnable then) {
        if (doubt != null) {
            rpc.scheduler().soon(then);
            return;
        }
        volumes.catalog().list(shard, "", readTimeoutNs(), reply -> {
            if (reply.answer() == null && doubt == null) {
                doubt = VolumePage.noQuorumIn(shard);
            }
            then.run();
        });
    }

    private void searchShardsAgain(SearchRound ended) {
        if (doubt == null && shardRetries++ < MAX_SHARD_RETRIES && leftNs(halfTimeNs) > 0) {
            search();
        } else {
            doubt = Objects.requireNonNullElse(doubt, VolumePage.TOO_MANY_SILENT);
            readPage(ended);
        }
    }

    /** The row may be left over from a cell that has since moved, or is gone. A read needs no member's word for it. */
    private void settleDoubt(String name, SearchRound round, Runnable then) {
        // No state could put a name with another prefix on the page, and a tenant must not hear of it.
        if (doubt != null || !name.startsWith(query.prefix())) {
            rpc.scheduler().soon(then);
            return;
        }
        Consumer<Boolean> ended = hasQuorum -> {
            if (!hasQuorum && doubt == null) {
                doubt = VolumePage.noQuorum("volume " + name);
            }
            then.run();
        };
        fetch(name, outcome -> {
            if (outcome instanceof Outcome.Answered answered) {
                if (query.matches(answered.result().record())) {
                    round.offer(name);
                } else {
                    onPassedOver.accept(name, outcome);
                }
                quorumCheck.run(answered.state(), readTimeoutNs(), ended);
            } else if (isGone(outcome)) {
                onPassedOver.accept(name, outcome);
                then.run();
            } else {
                ended.accept(false);
            }
        });
    }

    private void readPage(SearchRound ended) {
        List<String> all = ended.names();
        names.addAll(all.subList(0, Math.min(all.size(), query.limit())));
        read(ended.more() || names.size() < all.size() ? new Cursor(0, names.get(names.size() - 1)) : null);
    }

    private void read(@Nullable Cursor next) {
        if (!reads) {
            names.forEach(name -> found.add(new VolumePage.Volume(name, null)));
            names.clear();
        }
        BoundedWork.over(names, query.hasConditions() ? READS_AT_ONCE : READS_AT_ONCE_OF_ALL, this::read, () -> {
            found.sort(Comparator.comparing(volume -> Bytes.utf8(volume.name())));
            done.accept(VolumePage.of(List.copyOf(found), next == null ? null : next.text(), doubt));
        });
    }

    private void read(String name, Runnable then) {
        fetch(name, outcome -> {
            VolumeRecord record = outcome instanceof Outcome.Answered answered
                    ? answered.result().record()
                    : null;
            if (record == null ? isGone(outcome) : !query.matches(record)) {
                onPassedOver.accept(name, outcome);
            } else {
                found.add(new VolumePage.Volume(name, record));
            }
            then.run();
        });
    }

    /** A member's candidate is looked up by name, since its cell may be one that never got the name. */
    private void fetch(String name, Consumer<Outcome> then) {
        Location location = locations.get(name);
        if (location != null) {
            volumes.hold(new Route(name, location, null));
        }
        var request = new Request(Transaction.READ, Priority.CLIENT, readTimeoutNs());
        volumes.submit(name, request, outcome -> {
            volumes.release(name);
            if (outcome instanceof Outcome.NotApplied busy
                    && busy.retryAfterNs() > 0
                    && busy.retryAfterNs() < leftNs(deadlineNs)) {
                rpc.scheduler().after(busy.retryAfterNs(), () -> fetch(name, then));
            } else {
                then.accept(outcome);
            }
        });
    }

    static boolean isGone(Outcome outcome) {
        return outcome instanceof Outcome.NotApplied failed && failed.reason() == Outcome.Reason.GONE;
    }

    private long readTimeoutNs() {
        return Math.min(Timeouts.USUAL_NS, leftNs(deadlineNs));
    }

    private long leftNs(long untilNs) {
        return Math.max(0, untilNs - rpc.scheduler().nowNs());
    }
}

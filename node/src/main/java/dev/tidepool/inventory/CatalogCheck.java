package dev.tidepool.inventory;

import dev.tidepool.catalog.Shards;
import dev.tidepool.cell.CatalogEntry;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Location;
import dev.tidepool.cell.Seat;
import dev.tidepool.consensus.Boots;
import dev.tidepool.consensus.Standing;
import dev.tidepool.consensus.Vote;
import dev.tidepool.env.LongMap;
import dev.tidepool.env.Timeouts;
import dev.tidepool.member.Replica;
import dev.tidepool.member.ReplicaRow;
import dev.tidepool.member.Replicas;
import dev.tidepool.roster.RosterView;
import dev.tidepool.rpc.BoundedWork;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.wire.Bytes;
import dev.tidepool.wire.WireReader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Makes sure that a search overlooks no cell, as only the catalog knows of one whose members are all silent or wiped.
 * For each volume in this node's shards it finds a holder: an answering node that has a row, which that node then
 * judges. A holder is remembered until the cell moves, or the holder falls silent or gets a new incarnation.
 *
 * <p>Volumes that have their first seats on one node are first put to it as a group. See journal/sums-for-lists.md.
 */
final class CatalogCheck {
    /** Bounds the memory of a first search, which has no holder for any volume. */
    private static final int SOUGHT_AT_ONCE = 8_192;

    /** Like a slice of a pass, it holds up a promote for about a tenth of a millisecond. */
    private static final int CELLS_PER_QUERY = 256;

    private static final int QUERIES_AT_ONCE = 32;
    private static final int SHARDS_PER_SLICE = 32;

    /** Fewer volumes than this are sought one by one. */
    private static final int SMALLEST_GROUP = 8;

    private final Replicas replicas;
    private final RosterView roster;
    private final Rpc rpc;
    private final IntPredicate isUp;
    private final Map<Long, Holders> byShardCell = new HashMap<>();

    /** Whether no node has answered in the last run that asked any. */
    private boolean seemsCutOff;

    /** Of the volumes of one shard, as of one slot. */
    private static final class Holders {
        /** Entries that are only a vote may yet be replaced in the same slot. */
        static final long UNDECIDED = -1;

        final long slot;
        /** By the digest of a location or a group. Only the node and the incarnation matter. */
        final LongMap<Seat> seats = new LongMap<>();

        /** The same with no repeats. */
        final Set<Seat> distinct = new LinkedHashSet<>();

        /** How many volumes have none. */
        int lacking;

        Holders(long slot) {
            this.slot = slot;
        }
    }

    /** A volume or a group with no holder, and the nodes that may have it and have yet to deny that. */
    private record Sought(
            HeldCells.Cell cell,
            long digest,
            int volumes,
            Holders holders,
            List<Integer> nodes,
            @Nullable Bytes name) {
        void heldBy(Seat holder) {
            holders.seats.put(digest, holder);
            holders.distinct.add(holder);
            holders.lacking -= volumes;
        }
    }

    private static final class Group {
        final int node;
        long sum;
        int volumes;

        Group(int node) {
            this.node = node;
        }
    }

    private record Query(int node, List<Sought> volumes) {}

    CatalogCheck(Replicas replicas, RosterView roster, Rpc rpc, IntPredicate isUp) {
        this.replicas = replicas;
        this.roster = roster;
        this.rpc = rpc;
        this.isUp = isUp;
    }

    HeldCells held(HeldCells.Query query) {
        int shards = Shards.count(roster);
        return new HeldCells(
                replicas.trust().incarnation(),
                query.cells().stream()
                        .map(cell -> cell.isHeldIn(replicas, shards))
                        .toList());
    }

    /** One at a time. {@code done} runs once, later. */
    void run(Set<Long> shardCells, Coverage coverage, Runnable done) {
        byShardCell.keySet().removeIf(cell -> !coverage.givenUp() && !shardCells.contains(cell));
        new Run(shardCells.iterator(), coverage, done).next();
    }

    private final class Run {
        private final Iterator<Long> shardCells;
        private final Coverage coverage;
        private final Runnable done;
        private final List<Sought> sought = new ArrayList<>();

        /** For each shard that has changed: what seeks its single volumes, once the groups have had their answers. */
        private final ArrayDeque<Runnable> singles = new ArrayDeque<>();

        private final int shards = Shards.count(roster);
        private boolean seeksSingles;
        private final Set<Integer> unanswering = new HashSet<>();

        private boolean hasProbed;
        private boolean hasAnswer;

        Run(Iterator<Long> shardCells, Coverage coverage, Runnable done) {
            this.shardCells = shardCells;
            this.coverage = coverage;
            this.done = done;
        }

        void next() {
            rpc.scheduler().after(0, () -> {
                seeksSingles |= !shardCells.hasNext() && sought.isEmpty();
                if (coverage.givenUp() || (seeksSingles && singles.isEmpty() && sought.isEmpty())) {
                    done.run();
                } else if (seeksSingles && !singles.isEmpty() && sought.size() < SOUGHT_AT_ONCE) {
                    singles.remove().run();
                    next();
                } else if (shardCells.hasNext() && sought.size() < SOUGHT_AT_ONCE) {
                    // A shard that is as it was takes a few microseconds.
                    for (int left = SHARDS_PER_SLICE; left > 0 && shardCells.hasNext(); left--) {
                        long cell = shardCells.next();
                        left = replicas.quarantine().call(cell, () -> visitShard(cell), false) ? 0 : left;
                    }
                    next();
                } else if (seemsCutOff && !hasProbed) {
                    hasProbed = true;
                    BoundedWork.over(planProbes(), QUERIES_AT_ONCE, this::ask, this::next);
                } else {
                    BoundedWork.over(planQueries(), QUERIES_AT_ONCE, this::ask, this::next);
                }
            });
        }

        /** A creation that was granted may be no more than a vote on every member. Returns whether it read the entries. */
        private boolean visitShard(long cell) {
            ReplicaRow decided = replicas.row(cell);
            if (decided == null) {
                return false;
            }
            Vote vote = replicas.pledge(cell, decided.slot() + 1).highestKnown();
            Replica replica = vote == null ? decided.headOnly() : asVoted(cell, vote);
            CellState head = Objects.requireNonNull(replica.state());
            Seat seat = replica.seat(replicas.node());
            if (seat == null) {
                return false;
            }
            int shard = Shards.numberOf(head);
            Boots lives = replicas.bootsIn(decided);
            long membership = cell + head.membership().hashCode();
            Standing standing;
            if (decided.isAnchored() && head.generation() == decided.generation()) {
                membership += lives.digestOf(decided.seats());
                standing = replicas.standing(decided);
            } else {
                standing = replicas.trust().standing(seat.incarnation()).orWorse(lives.doubt());
            }
            var checked = new Findings.ShardSeat(shard, membership, standing);
            Holders known = byShardCell.get(cell);
            if (known != null
                    && known.slot == decided.slot()
                    && vote == null
                    && known.lacking == 0
                    && known.distinct.stream().allMatch(coverage::countsOn)) {
                coverage.checked(checked, head.membership().nodes());
                return false;
            }
            var holders = new Holders(vote == null ? decided.slot() : Holders.UNDECIDED);
            Supplier<CellState> state = vote == null ? decided::state : () -> head;
            LongMap<Seat> kept = known == null ? new LongMap<>() : known.seats;
            LongMap<Group> groups = seekGroups(shard, state.get(), kept, holders);
            singles.add(() -> replicas.quarantine().run(cell, () -> {
                seekSingles(state, groups, kept, holders);
                byShardCell.put(cell, holders);
                coverage.checked(checked, head.membership().nodes());
            }));
            return true;
        }

        private Replica asVoted(long cell, Vote vote) {
            Replica replica = Objects.requireNonNull(replicas.read(cell));
            return new Replica(replica.grants(), vote.value().applyTo(Objects.requireNonNull(replica.state())));
        }

        private LongMap<Group> seekGroups(int shard, CellState state, LongMap<Seat> known, Holders holders) {
            var groups = new LongMap<Group>();
            state.keys().forEachValue(entry -> {
                long digest = CatalogEntry.locationDigest(entry);
                if (digest != 0) {
                    int node = firstNodeOf(entry);
                    if (groups.get(node) == null) {
                        groups.put(node, new Group(node));
                    }
                    Group group = Objects.requireNonNull(groups.get(node));
                    group.sum += digest;
                    group.volumes++;
                    holders.lacking++;
                }
            });
            for (Group group : groups.values()) {
                if (group.volumes >= SMALLEST_GROUP) {
                    var cell = HeldCells.Cell.group(shard, group.sum);
                    seek(
                            new Sought(
                                    cell,
                                    group.sum,
                                    group.volumes,
                                    holders,
                                    new ArrayList<>(List.of(group.node)),
                                    null),
                            known);
                }
            }
            return groups;
        }

        private void seekSingles(
                Supplier<CellState> state, LongMap<Group> groups, LongMap<Seat> known, Holders holders) {
            groups.values().stream()
                    .filter(group -> holders.seats.get(group.sum) != null)
                    .forEach(group -> groups.remove(group.node));
            if (groups.isEmpty()) {
                return;
            }
            state.get().keys().forEach((name, value) -> {
                WireReader entry = value.reader();
                long digest = CatalogEntry.locationDigest(entry);
                if (digest != 0 && groups.get(firstNodeOf(entry)) != null) {
                    Location at =
                            Objects.requireNonNull(CatalogEntry.decode(value).location());
                    var cell = new HeldCells.Cell(at.cell(), at.generation());
                    seek(new Sought(cell, digest, 1, holders, new ArrayList<>(at.nodes()), name), known);
                }
            });
        }

        private static int firstNodeOf(WireReader nodes) {
            nodes.count();
            return nodes.int32();
        }

        private void seek(Sought wanted, LongMap<Seat> known) {
            Seat holder = known.get(wanted.digest);
            int self = replicas.node();
            if (holder != null && coverage.countsOn(holder)) {
                wanted.heldBy(holder);
            } else if (wanted.nodes.remove((Integer) self)
                    && coverage.mayAnswer(self)
                    && wanted.cell.isHeldIn(replicas, shards)) {
                var own = new Seat(self, replicas.trust().incarnation(), 0);
                wanted.heldBy(own);
                coverage.relyOn(own);
            } else {
                sought.add(wanted);
            }
        }

        /** A node that only its caller can reach would wait for one member after another, and outlast the search. */
        private List<Query> planProbes() {
            return sought.stream()
                    .flatMap(volume -> volume.nodes.stream())
                    .distinct()
                    .filter(node -> coverage.mayAnswer(node) && !unanswering.contains(node))
                    .map(node -> new Query(node, List.of()))
                    .toList();
        }

        /** Puts each volume to one more of its members, or doubts it if none is left. */
        private List<Query> planQueries() {
            var queries = new ArrayList<Query>();
            var open = new LinkedHashMap<Integer, Query>();
            for (Sought volume : sought) {
                Integer node = nextToAsk(volume, open.keySet());
                if (node == null) {
                    if (volume.name != null) {
                        coverage.doubt(volume.name);
                    }
                    continue;
                }
                Query query = open.computeIfAbsent(node, first -> new Query(first, new ArrayList<>()));
                query.volumes.add(volume);
                if (query.volumes.size() == CELLS_PER_QUERY) {
                    queries.add(open.remove(node));
                }
            }
            sought.clear();
            queries.addAll(open.values());
            return queries;
        }

        /** A node that is asked anyway costs no message, and one that is down costs a timeout. */
        private @Nullable Integer nextToAsk(Sought volume, Set<Integer> askedAnyway) {
            for (Integer node : volume.nodes) {
                if (askedAnyway.contains(node)) {
                    return node;
                }
            }
            Integer best = null;
            for (Integer node : volume.nodes) {
                if (coverage.mayAnswer(node) && !unanswering.contains(node)) {
                    best = best != null && isUp.test(best) ? best : node;
                }
            }
            return best;
        }

        private void ask(Query query, Runnable then) {
            var cells =
                    new HeldCells.Query(query.volumes.stream().map(Sought::cell).toList());
            long timeoutNs = query.volumes.isEmpty() ? Timeouts.BRIEF_NS : Timeouts.SHORT_NS;
            rpc.ask(List.of(query.node), HeldCells.METHOD, Priority.CLIENT, cells, timeoutNs, reply -> {
                hasAnswer |= reply != null;
                seemsCutOff = !hasAnswer;
                if (reply == null || reply.held().size() != query.volumes.size()) {
                    unanswering.add(query.node);
                    sought.addAll(query.volumes);
                } else if (!query.volumes.isEmpty()) {
                    take(query, reply.incarnation(), reply.held()::get);
                }
                then.run();
            });
        }

        private void take(Query query, int incarnation, IntPredicate held) {
            var holder = new Seat(query.node, incarnation, 0);
            for (int i = 0; i < query.volumes.size(); i++) {
                Sought volume = query.volumes.get(i);
                if (held.test(i)) {
                    volume.heldBy(holder);
                } else {
                    volume.nodes.remove((Integer) query.node);
                    sought.add(volume);
                }
            }
            coverage.relyOn(holder);
        }
    }
}

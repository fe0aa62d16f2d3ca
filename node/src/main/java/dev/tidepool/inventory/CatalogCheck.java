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
import dev.tidepool.rpc.BoundedWork;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.wire.Bytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Makes sure that a search overlooks no cell, as only the catalog knows of one whose members are all silent or wiped.
 * For each volume in this node's shards it finds a holder: an answering node that has a row, which that node then
 * judges. A holder is remembered until the cell moves, or the holder falls silent or gets a new incarnation.
 */
final class CatalogCheck {
    /** Bounds the memory of a first search, which has no holder for any volume. */
    private static final int SOUGHT_AT_ONCE = 8_192;

    /** Like a slice of a pass, it holds up a promote for about a tenth of a millisecond. */
    private static final int CELLS_PER_QUERY = 256;

    private static final int QUERIES_AT_ONCE = 32;
    private static final int SHARDS_PER_SLICE = 32;

    private final Replicas replicas;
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
        final long[] locations;
        /** Only the node and the incarnation matter. */
        final @Nullable Seat[] seats;

        /** The same with no repeats, once every volume has one. */
        @Nullable
        List<Seat> distinct;

        Holders(long slot, int volumes) {
            this.slot = slot;
            locations = new long[volumes];
            seats = new Seat[volumes];
        }
    }

    private record Entry(Bytes name, Bytes value, long locationDigest) {}

    /** A volume with no holder, and the members that have denied having it. */
    private record Sought(Bytes name, Location location, Holders holders, int index, List<Integer> denied) {}

    private record Query(int node, List<Sought> volumes) {}

    CatalogCheck(Replicas replicas, Rpc rpc, IntPredicate isUp) {
        this.replicas = replicas;
        this.rpc = rpc;
        this.isUp = isUp;
    }

    HeldCells held(HeldCells.Query query) {
        return new HeldCells(
                replicas.trust().incarnation(),
                query.cells().stream()
                        .map(cell -> isHeld(cell.id(), cell.generation()))
                        .toList());
    }

    private boolean isHeld(long cell, long generation) {
        return replicas.generation(cell) >= generation;
    }

    /** One at a time. {@code done} runs once, later. */
    void run(Set<Long> shardCells, Coverage coverage, Runnable done) {
        byShardCell.keySet().retainAll(shardCells);
        new Run(shardCells.iterator(), coverage, done).next();
    }

    private final class Run {
        private final Iterator<Long> shardCells;
        private final Coverage coverage;
        private final Runnable done;
        private final List<Sought> sought = new ArrayList<>();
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
                if (coverage.givenUp() || (!shardCells.hasNext() && sought.isEmpty())) {
                    done.run();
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
            Holders known = byShardCell.get(cell);
            boolean reads = known == null || known.slot != decided.slot() || vote != null || !countsOnAll(known);
            if (reads) {
                byShardCell.put(
                        cell,
                        vote == null
                                ? renew(known, decided.state(), decided.slot())
                                : renew(known, head, Holders.UNDECIDED));
            }
            Boots lives = replicas.bootsIn(decided);
            long membership = cell + head.membership().hashCode();
            int shard = Shards.numberOf(head);
            if (decided.isAnchored() && head.generation() == decided.generation()) {
                membership += lives.digestOf(decided.seats());
                coverage.checked(new Findings.ShardSeat(shard, membership, replicas.standing(decided)));
            } else {
                Standing standing = replicas.trust().standing(seat.incarnation());
                coverage.checked(new Findings.ShardSeat(shard, membership, standing.orWorse(lives.doubt())));
            }
            return reads;
        }

        private Replica asVoted(long cell, Vote vote) {
            Replica replica = Objects.requireNonNull(replicas.read(cell));
            return new Replica(replica.grants(), vote.value().applyTo(Objects.requireNonNull(replica.state())));
        }

        private boolean countsOnAll(Holders holders) {
            if (holders.distinct == null && !Arrays.asList(holders.seats).contains(null)) {
                holders.distinct = Arrays.stream(holders.seats)
                        .filter(Objects::nonNull)
                        .distinct()
                        .toList();
            }
            return holders.distinct != null && holders.distinct.stream().allMatch(coverage::countsOn);
        }

        private Holders renew(@Nullable Holders known, CellState shard, long slot) {
            var kept = new LongMap<Seat>();
            for (int i = 0; known != null && i < known.seats.length; i++) {
                Seat seat = known.seats[i];
                if (seat != null && coverage.countsOn(seat)) {
                    kept.put(known.locations[i], seat);
                }
            }
            var entries = new ArrayList<Entry>();
            shard.keys().forEach((name, value) -> {
                long digest = CatalogEntry.locationDigest(value);
                if (digest != 0) {
                    entries.add(new Entry(name, value, digest));
                }
            });
            var self = new Seat(replicas.node(), replicas.trust().incarnation(), 0);
            boolean mayHoldIt = coverage.mayAnswer(self.node());
            var holders = new Holders(slot, entries.size());
            for (int i = 0; i < entries.size(); i++) {
                Entry entry = entries.get(i);
                holders.locations[i] = entry.locationDigest;
                holders.seats[i] = kept.get(entry.locationDigest);
                if (holders.seats[i] == null) {
                    Location location = Objects.requireNonNull(
                            CatalogEntry.decode(entry.value).location());
                    if (mayHoldIt
                            && location.nodes().contains(self.node())
                            && isHeld(location.cell(), location.generation())) {
                        holders.seats[i] = self;
                        coverage.relyOn(self);
                    } else {
                        sought.add(new Sought(entry.name, location, holders, i, new ArrayList<>()));
                    }
                }
            }
            return holders;
        }

        /** A node that only its caller can reach would wait for one member after another, and outlast the search. */
        private List<Query> planProbes() {
            return sought.stream()
                    .flatMap(volume -> volume.location.nodes().stream())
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
                    coverage.doubt(volume.name);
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
            for (Integer node : volume.location.nodes()) {
                if (askedAnyway.contains(node) && !volume.denied.contains(node)) {
                    return node;
                }
            }
            Integer best = null;
            for (Integer node : volume.location.nodes()) {
                if (coverage.mayAnswer(node) && !unanswering.contains(node) && !volume.denied.contains(node)) {
                    best = best != null && isUp.test(best) ? best : node;
                }
            }
            return best;
        }

        private void ask(Query query, Runnable then) {
            var cells = new HeldCells.Query(query.volumes.stream()
                    .map(volume -> volume.location)
                    .map(location -> new HeldCells.Cell(location.cell(), location.generation()))
                    .toList());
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
                    volume.holders.seats[volume.index] = holder;
                } else {
                    volume.denied.add(query.node);
                    sought.add(volume);
                }
            }
            coverage.relyOn(holder);
        }
    }
}

package dev.tidepool.catalog;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.Amend;
import dev.tidepool.cell.CatalogEntry;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Folding;
import dev.tidepool.cell.Location;
import dev.tidepool.cell.Transaction;
import dev.tidepool.driver.Driver;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.driver.Route;
import dev.tidepool.env.Timeouts;
import dev.tidepool.health.Pacer;
import dev.tidepool.member.Replicas;
import dev.tidepool.member.RowIndex;
import dev.tidepool.roster.Protocol;
import dev.tidepool.roster.Roster;
import dev.tidepool.rpc.Priority;
import dev.tidepool.store.Store;
import dev.tidepool.wire.Bytes;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The shards that this node is a member of: finds them, drives them, and tells the roster when they move. */
final class LocalShards {

    final OpenCreations creations = new OpenCreations();
    private final LongSupplier clockUs;
    private final Replicas replicas;
    private final ShardMap map;
    private final Driver driver;

    /** Each piece of news costs every node datagrams, so it waits for mending. The members that stayed lead to the shard. */
    private final Map<Integer, Location> moved = new TreeMap<>();

    /** By cell. A state can have 272 KiB, so all the requests that wait for a shard share one copy. */
    private final Map<Long, InUse> inUse = new HashMap<>();

    private static final class InUse {
        CellState state;
        int requests;

        InUse(CellState state) {
            this.state = state;
        }
    }

    /** Where a shard is, by this node's best knowledge, and its state if this node is a member there. */
    record Shard(int number, Location location, @Nullable CellState state) {}

    LocalShards(Replicas replicas, Roster roster, ShardMap map, Driver driver, Pacer pacer, LongSupplier clockUs) {
        this.clockUs = clockUs;
        this.replicas = replicas;
        this.map = map;
        this.driver = driver;
        replicas.listen((before, after) -> {
            CellState old = before.state();
            CellState state = Objects.requireNonNull(after.state());
            int shard = Shards.numberOf(state);
            if (shard >= 0 && state.generation() > (old == null ? 0 : old.generation())) {
                if (moved.isEmpty()) {
                    pacer.whenFree(Pacer.Rank.DRAIN, () -> {
                        moved.forEach(roster::publishShard);
                        moved.clear();
                    });
                }
                moved.put(shard, state.location());
            }
        });
        // The roster's rows are saved late, so a restart may have lost a move that the shard's own row has.
        Store.Visitor publish = (cell, row) -> {
            CellState head = replicas.head(cell);
            int shard = head == null ? -1 : Shards.numberOf(head);
            Location listed = shard < 0 ? null : map.locate(shard);
            if (head != null && listed != null && listed.cell() == cell && listed.generation() < head.generation()) {
                roster.publishShard(shard, head.location());
            }
        };
        replicas.pass(replicas.index().select().of(RowIndex.Kind.SHARD), pacer.inBackground(), publish, () -> {});
    }

    /** Null until the roster says where the shard is. */
    @Nullable
    Shard find(int shardKey) {
        Location location = locate(shardKey);
        if (location == null) {
            return null;
        }
        return new Shard(shardKey % map.count(), location, isMemberAt(location) ? stateOf(location.cell()) : null);
    }

    private @Nullable CellState stateOf(long cell) {
        InUse shared = inUse.get(cell);
        if (shared != null && shared.state.slot() == replicas.slot(cell)) {
            return shared.state;
        }
        CellState state = replicas.state(cell);
        if (shared != null && state != null) {
            shared.state = state;
        }
        return state;
    }

    /** A name's entry if this node is a member of its shard, and the name has a cell. The shard is not decoded. */
    @Nullable
    CatalogEntry peek(String name) {
        Location shard = locate(Shards.keyOf(name));
        Bytes value = shard != null && isMemberAt(shard) ? replicas.value(shard.cell(), Bytes.utf8(name)) : null;
        CatalogEntry entry = value == null ? CatalogEntry.ABSENT : CatalogEntry.decode(value);
        return entry.location() == null ? null : entry;
    }

    private @Nullable Location locate(int shardKey) {
        Location listed = map.locate(shardKey);
        if (listed == null || replicas.generation(listed.cell()) <= listed.generation()) {
            return listed;
        }
        CellState head = replicas.head(listed.cell());
        return head == null ? listed : head.location();
    }

    private boolean isMemberAt(Location shard) {
        return shard.nodes().contains(replicas.node());
    }

    long foldedAgoUs(CellState shard) {
        return Folding.sinceLastDeletionUs(shard.keys(), clockUs.getAsLong());
    }

    /** Reads a volume's cell. */
    void read(Route volume, Priority priority, Consumer<Outcome> done) {
        driver.submit(volume, new Request(Transaction.READ, priority, Timeouts.USUAL_NS), done);
    }

    /** Starts from the local state, so that the members' replies carry none. */
    void drive(Shard shard, Action action, Priority priority, Consumer<Outcome> done) {
        CellState state = Objects.requireNonNull(shard.state());
        var route = new Route(state, shard.location());
        Action proposed = action instanceof Amend amend && map.protocol() >= Protocol.OLDEST
                ? new Amend(amend.amendments(), new Folding(clockUs.getAsLong(), creations.in(shard)))
                : action;
        driver.submit(route, new Request(proposed, priority, Timeouts.USUAL_NS), outcome -> {
            inUse.computeIfPresent(route.cell(), (cell, shared) -> --shared.requests == 0 ? null : shared);
            if (outcome instanceof Outcome.Answered answered && answered.state().slot() > replicas.slot(route.cell())) {
                replicas.catchUp(route.cell(), answered.state());
            }
            done.accept(outcome);
        });
        inUse.computeIfAbsent(route.cell(), cell -> new InUse(state)).requests++;
    }
}

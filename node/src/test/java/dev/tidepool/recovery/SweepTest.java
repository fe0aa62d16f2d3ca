package dev.tidepool.recovery;

import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.catalog.Page;
import dev.tidepool.catalog.ShardMap;
import dev.tidepool.catalog.Shards;
import dev.tidepool.cell.Action;
import dev.tidepool.cell.CellState;
import dev.tidepool.creation.Creation;
import dev.tidepool.creation.Creator;
import dev.tidepool.creation.NewVolume;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.repair.Pool;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.roster.RosterView;
import dev.tidepool.rpc.BoundedWork;
import dev.tidepool.store.Table;
import dev.tidepool.volumes.Volumes;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Each of seven nodes has a seat in every shard. */
class SweepTest {
    private static final int SHARDS = 512;
    private static final int SHARD = Shards.keyOf("v") % SHARDS;

    private final Pool pool = Pool.withShards(7, 0, SHARDS);
    private final List<Integer> nodes = IntStream.range(0, 7).mapToObj(pool::id).toList();
    private final List<Integer> unaware = nodes.subList(0, 3);
    private final List<Integer> voters = nodes.subList(3, 7);
    private final RosterView roster = pool.at(pool.id(0)).node().roster().view();

    @Test
    void quietCellsAreReadInBulkBesideADeadNode() {
        List<NewVolume> many = IntStream.range(0, 3_000)
                .mapToObj(i -> new NewVolume("v" + i, "s0", "s1"))
                .toList();
        pool.await(done -> new Creator(pool.client, roster)
                .createAll(many, Creator.Share.ALL, (at, creation) -> {}, () -> done.accept(true)));
        pool.clock.runFor(SECOND);
        pool.change(new RosterChange().stopRepair(true));
        pool.kill(pool.id(6));
        long singlyBefore = pool.served("catalog.list") + pool.served("query");

        assertThat(sweep()).map(CellState::name).hasSameSizeAs(many).doesNotHaveDuplicates();
        assertThat(pool.served("catalog.list") + pool.served("query")).isEqualTo(singlyBefore);
        assertThat(pool.served("glance")).isLessThan(many.size() / 4);
    }

    @Test
    void aPromoteThatIsOnlyAVoteOnEveryMemberIsShown() {
        create();
        long cell = sweep().get(0).cell();
        Map<Integer, Runnable> undo = undoDecisionsIn(cell, nodes);
        var promote = Request.of(new Action.Promote("s1", 1), 10 * SECOND);
        var volumes = new Volumes(pool.client, new ShardMap(roster, null));
        assertThat(pool.<Outcome>await(done -> volumes.submit("v", promote, done)))
                .isInstanceOf(Outcome.Answered.class);
        pool.clock.runFor(SECOND);
        undo.values().forEach(Runnable::run);
        nodes.stream().filter(node -> !undo.containsKey(node)).forEach(pool::kill);
        assertThat(pool.newest(cell).record().epoch()).isOne();

        assertThat(sweep())
                .singleElement()
                .extracting(state -> state.record().primary())
                .isEqualTo("s1");
    }

    @Test
    void threeMembersThatMissedACreationProveNothing() {
        createWithoutTheUnaware();
        voters.subList(1, 4).forEach(pool::kill);

        assertThat(empty().cardinality()).isEqualTo(SHARDS - 1);
        assertThat(empty().get(SHARD)).isFalse();
    }

    @Test
    void norWithAVoterThatIsBackOnAnOldDisk() {
        int voter = voters.get(0);
        Map<String, byte[]> image = pool.storage(voter).disk().snapshot();
        createWithoutTheUnaware();
        voters.forEach(pool::losePower);
        pool.storage(voter).disk().restore(image);
        pool.start(voter);

        for (int i = 0; i < 10; i++) {
            assertThat(empty().get(SHARD)).isFalse();
        }
    }

    @Test
    void norWithVotersThatNeverHeardOfTheDecision() {
        long cell = Objects.requireNonNull(roster.shard(SHARD)).cell();
        Map<Integer, Runnable> undo = undoDecisionsIn(cell, voters);
        createWithoutTheUnaware();
        assertThat(undo).hasSize(4);
        undo.values().forEach(Runnable::run);

        assertThat(Page.allOf(pool.newest(cell).keys())).isEmpty();
        assertThat(empty().get(SHARD)).isFalse();
    }

    /** By node that comes to vote in the cell: what puts it back to the moment of its vote. */
    private Map<Integer, Runnable> undoDecisionsIn(long cell, List<Integer> members) {
        var undo = new HashMap<Integer, Runnable>();
        for (int voter : members) {
            var store = pool.at(voter).store();
            pool.at(voter).node().replicas().onPledge(changed -> {
                if (changed == cell) {
                    byte[] row = Objects.requireNonNull(store.get(Table.REPLICAS, cell));
                    byte[] pledge = Objects.requireNonNull(store.get(Table.PLEDGES, cell));
                    undo.put(voter, () -> {
                        store.put(Table.REPLICAS, cell, row);
                        store.put(Table.PLEDGES, cell, pledge);
                    });
                }
            });
        }
        return undo;
    }

    private List<CellState> sweep() {
        var states = new ArrayList<CellState>();
        BiConsumer<Sweep.Harvest, Runnable> take = (harvest, next) -> {
            assertThat(harvest.listed()).isTrue();
            assertThat(harvest.unread()).isEmpty();
            states.addAll(harvest.states());
            next.run();
        };
        pool.await(done -> new Sweep(pool.client, roster, 10 * SECOND, anywhere -> true)
                .forEachShard(() -> true, take, () -> done.accept(true)));
        return states;
    }

    private void createWithoutTheUnaware() {
        pool.change(new RosterChange().stopRepair(true));
        pool.network.cut(voters::contains, unaware::contains);
        pool.network.cut(unaware::contains, voters::contains);
        create();
    }

    private void create() {
        Creation made =
                pool.await(done -> new Creator(pool.client, roster).create(new NewVolume("v", "s0", "s1"), done));
        assertThat(made.status()).isEqualTo(Creation.Status.CREATED);
        pool.clock.runFor(SECOND / 10);
    }

    /** The shards that a glance takes for empty. */
    private BitSet empty() {
        var glances = new Glances(pool.client);
        var empty = new BitSet();
        BiConsumer<Integer, Runnable> look =
                (shard, next) -> glances.read(Objects.requireNonNull(roster.shard(shard)), state -> {
                    empty.set(shard, state != null && Page.allOf(state.keys()).isEmpty());
                    next.run();
                });
        pool.await(done ->
                BoundedWork.over(IntStream.range(0, SHARDS).boxed().toList(), SHARDS, look, () -> done.accept(true)));
        return empty;
    }
}

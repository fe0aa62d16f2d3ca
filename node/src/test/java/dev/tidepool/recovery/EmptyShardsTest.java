package dev.tidepool.recovery;

import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.catalog.Page;
import dev.tidepool.catalog.Shards;
import dev.tidepool.creation.Creation;
import dev.tidepool.creation.Creator;
import dev.tidepool.creation.NewVolume;
import dev.tidepool.repair.Pool;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.roster.RosterView;
import dev.tidepool.rpc.RequestCount;
import dev.tidepool.store.Table;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Each of seven nodes has a seat in every shard. */
class EmptyShardsTest {
    private static final int SHARDS = 512;
    private static final int SHARD = Shards.keyOf("v") % SHARDS;

    private final Pool pool = Pool.withShards(7, 0, SHARDS);
    private final List<Integer> nodes = IntStream.range(0, 7).mapToObj(pool::id).toList();
    private final List<Integer> unaware = nodes.subList(0, 3);
    private final List<Integer> voters = nodes.subList(3, 7);
    private final RosterView roster = pool.at(pool.id(0)).node().roster().view();

    @Test
    void aSweepReadsOnlyTheShardsThatListAVolume() {
        create();
        pool.kill(pool.id(6));

        var sweep = Sweep.ofEntries(pool.client, roster);
        var names = new ArrayList<String>();
        pool.await(done -> sweep.forEachShard(
                (shard, next) -> sweep.read(shard, harvest -> {
                    assertThat(harvest.listed()).isTrue();
                    harvest.unread().forEach(volume -> names.add(volume.name()));
                    next.run();
                }),
                () -> done.accept(true)));

        assertThat(names).containsExactly("v");
        assertThat(pool.running.values().stream()
                        .flatMap(each -> each.node().requestCounts().stream())
                        .filter(count -> count.method().equals("catalog.list"))
                        .mapToLong(RequestCount::served)
                        .sum())
                .isOne();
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
        var undo = new HashMap<Integer, Runnable>();
        for (int voter : voters) {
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
        createWithoutTheUnaware();
        assertThat(undo).hasSize(4);
        undo.values().forEach(Runnable::run);

        assertThat(Page.allOf(pool.newest(cell).keys())).isEmpty();
        assertThat(empty().get(SHARD)).isFalse();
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

    private BitSet empty() {
        return pool.await(done -> EmptyShards.find(pool.client, roster, done));
    }
}

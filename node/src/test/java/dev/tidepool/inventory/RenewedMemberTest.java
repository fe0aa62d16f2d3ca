package dev.tidepool.inventory;

import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.catalog.ShardMap;
import dev.tidepool.cell.Action;
import dev.tidepool.cell.Transaction;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.repair.Pool;
import dev.tidepool.roster.RosterView;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A bar misses three of seven nodes. A fourth has its seats renewed, but has not reached them since its reboot. */
class RenewedMemberTest {
    private static final VolumeRecord ATTACHED = new VolumeRecord(2, "s0", "s2");

    private final Pool pool = new Pool(1, 7, 4, 1, 1);
    private final List<Integer> far = pool.members(0).subList(0, 3);
    private final int renewed = pool.members(0).get(3);
    private final List<Integer> near = pool.members(0).subList(4, 7);

    @BeforeEach
    void rebootAndBar() {
        partFromTheFarNodes();
        pool.losePower(renewed);
        pool.start(renewed);
        pool.within(300 * SECOND, pool::whole);
        pool.clock.runFor(30 * SECOND);
        pool.network.isolate(far::contains);
        RosterView view = pool.at(near.get(0)).node().roster().view();
        var inventory = new DirectInventory(pool.client, new ShardMap(view, null), view::nodes, near, node -> {});
        ServerChange bar = pool.await(done -> inventory.bar("s3", done));
        assertThat(bar.status()).isEqualTo(ServerChange.Status.UNKNOWN);
        assertThat(bar.message())
                .as("an unsettled search would be named last")
                .endsWith("once the nodes that did not answer (3) are back or removed");
        assertThat(bar.remaining()).isEmpty();
    }

    @Test
    void theMembersThatHaveTheBarAttachOnlyOtherServers() {
        assertThat(recordAfterAttaching("s3").epoch()).isEqualTo(1);
        assertThat(recordAfterAttaching("s2")).isEqualTo(ATTACHED);
    }

    @Test
    void thoseThatMissedItGrantAnAttachWithTheRenewedMember() {
        near.forEach(pool::kill);
        pool.network.heal();
        partFromTheFarNodes();
        assertThat(recordAfterAttaching("s3").epoch())
                .as("its word brings them the bar")
                .isEqualTo(1);
        assertThat(recordAfterAttaching("s2")).isEqualTo(ATTACHED);
    }

    private void partFromTheFarNodes() {
        pool.network.cut(far::contains, node -> node == renewed);
        pool.network.cut(node -> node == renewed, far::contains);
    }

    private VolumeRecord recordAfterAttaching(String server) {
        pool.run(0, new Action.Attach("s0", 1, server));
        return pool.answer(0, Transaction.READ).result().record();
    }
}

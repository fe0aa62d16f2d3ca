package dev.tidepool.inventory;

import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.catalog.ShardMap;
import dev.tidepool.cell.Action;
import dev.tidepool.repair.Pool;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.roster.RosterView;
import dev.tidepool.store.Table;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Four members alone know that the one volume has a copy on s3. */
class UnreadableRowTest {
    private final Pool pool = new Pool(1, 30, 6, 1, 1);
    private final long cell = pool.routes.get(0).cell();
    private final List<Integer> members = pool.members(0);
    private final RosterView roster = pool.at(pool.id(0)).node().roster().view();
    private final DirectInventory inventory =
            new DirectInventory(pool.client, new ShardMap(roster, null), roster::nodes, roster.nodeIds(), node -> {});

    @BeforeEach
    void attachOnFourMembers() {
        pool.faults = (consequence, fault) -> {};
        pool.change(new RosterChange().stopRepair(true));
        list(); // The catalog's members remember who has a row.
        pool.network.cut(from -> true, members.subList(4, 7)::contains);
        pool.answer(0, new Action.Attach("s0", 1, "s3"));
        pool.network.heal();
    }

    @ParameterizedTest
    @EnumSource(names = {"REPLICAS", "PLEDGES"})
    void aListThatCannotReadTheGrantIsNotComplete(Table table) {
        members.subList(0, 4).forEach(node -> damage(node, table));
        assertThat(list().complete()).isFalse();
    }

    @Test
    void oneUnreadableRowCostsNoList() {
        damage(members.get(0), Table.REPLICAS);
        VolumePage page = list();
        assertThat(page.complete()).isTrue();
        assertThat(page.volumes()).extracting(VolumePage.Volume::name).containsExactly("v0");
    }

    private void damage(int node, Table table) {
        pool.at(node).store().put(table, cell, new byte[] {1});
    }

    private VolumePage list() {
        return pool.await(done -> inventory.list(VolumeQuery.ALL.onServer("s3"), 10 * SECOND, done));
    }
}

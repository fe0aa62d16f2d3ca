package dev.tidepool.index;

import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Seat;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.consensus.Consensus;
import dev.tidepool.consensus.Install;
import dev.tidepool.consensus.Offer;
import dev.tidepool.creation.Creation;
import dev.tidepool.creation.Creator;
import dev.tidepool.creation.NewVolume;
import dev.tidepool.node.Node;
import dev.tidepool.repair.Pool;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.store.Table;
import dev.tidepool.testing.Medium;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class NameIndexTest {
    private static final int VOLUMES = 300;

    private final Pool pool = new Pool(1, 7, 7, 1, VOLUMES);
    private final Node node = pool.at(pool.id(0)).node();
    private final NameIndex index = node.indexNames();

    @Test
    void findsTheCellsThatItHadAndThoseThatComeButNoDeletedOne() {
        Creation made = pool.await(
                done -> new Creator(node.rpc(), node.roster().view()).create(new NewVolume("new", "s0", "s1"), done));
        pool.answer(0, new Action.Delete());
        pool.clock.runFor(SECOND);

        assertThat(index.find("new")).isNotNull().isEqualTo(made.route().location());
        assertThat(index.find("v0")).isNull();
        IntStream.range(1, VOLUMES)
                .forEach(i -> assertThat(index.find("v" + i))
                        .isEqualTo(pool.routes.get(i).location()));
        int size = index.size();
        node.replicas().drop(pool.routes.get(1).cell());
        assertThat(index.size()).isEqualTo(size - 1);
    }

    /** A second cell under one name would grant each epoch a second time. */
    @Test
    void neverFindsACellThatLostOrNeverMadeItsClaim() {
        pool.change(new RosterChange().stopRepair(true)); // Or the scrub may give the node its seat in v1 back.
        installUnclaimed(11, "v1");
        installUnclaimed(12, "unclaimed");
        node.replicas().drop(pool.routes.get(1).cell());
        for (int step = 0; step < 20; step++) {
            assertThat(node.replicas().state(11)).isNotNull();
            assertThat(index.find("v1")).isNull();
            assertThat(index.find("unclaimed")).isNull();
            pool.clock.runFor(SECOND / 10);
        }
    }

    @Test
    void asksAgainOnceTheCatalogIsBack() {
        pool.network.isolate(id -> id == pool.id(0));
        var late = node.indexNames();
        pool.clock.runFor(5 * SECOND);
        pool.network.heal();
        pool.within(30 * SECOND, () -> late.size() == VOLUMES);
    }

    @Test
    void findsItsCellsAfterARestartBehindACut() {
        pool.within(30 * SECOND, () -> index.size() == VOLUMES);
        node.replicas().drop(pool.routes.get(0).cell());
        assertThat(pool.at(pool.id(0)).store().size(Table.NAMED)).isEqualTo(VOLUMES - 1);
        pool.network.isolate(id -> id == pool.id(0));
        pool.clock.runFor(5 * SECOND);
        pool.kill(pool.id(0));
        pool.start(pool.id(0));

        NameIndex restarted = pool.at(pool.id(0)).node().indexNames();
        IntStream.range(1, VOLUMES)
                .forEach(i -> assertThat(restarted.find("v" + i))
                        .isEqualTo(pool.routes.get(i).location()));
    }

    /** Its look-ups are a datagram for each shard, which after a zone's power cut would crowd out the renewal. */
    @Test
    void asksNothingWhileARebootedNodesCellsAreInNeed() {
        pool.change(new RosterChange().stopRepair(true));
        pool.losePowerOutOfTouch(List.of(pool.id(1)));
        pool.start(pool.id(1));
        NameIndex rebooted = pool.at(pool.id(1)).node().indexNames();
        pool.clock.runFor(20 * SECOND);
        assertThat(rebooted.size()).isZero();

        pool.change(new RosterChange().stopRepair(false));
        pool.within(60 * SECOND, () -> rebooted.size() == VOLUMES);
    }

    @Test
    @Medium
    void asksAboutTheCellsThatRepairBringsOnlyOnceItHasEnded() {
        var large = new Pool(1, 8, 8, 1, 5_000);
        Node newcomer = large.at(large.id(0)).node();
        NameIndex names = newcomer.indexNames();
        large.clock.runFor(5 * SECOND);
        int before = names.size();

        large.kill(large.id(5));
        large.within(5 * SECOND, () -> large.census().swapped() > 2_000);
        assertThat(names.size()).isEqualTo(before);

        large.within(5 * SECOND, () -> names.size() == 5_000);
    }

    @Test
    void aNewcomerTakesTheNamesFromItsDrivers() {
        pool.running.values().forEach(each -> each.node().indexNames());
        pool.clock.runFor(10 * SECOND);
        int added = pool.addNode();
        pool.clock.runFor(5 * SECOND);
        pool.kill(pool.id(1));
        pool.becomesWholeWithin(10 * SECOND);
        pool.network.isolate(id -> id == added);

        NameIndex behindACut = pool.at(added).node().indexNames();

        assertThat(behindACut.size()).isEqualTo(VOLUMES);
        assertThat(behindACut.find("v1"))
                .isEqualTo(pool.newest(pool.routes.get(1).cell()).location());
    }

    private void installUnclaimed(long cell, String name) {
        List<Seat> seats = pool.running.keySet().stream()
                .map(id -> pool.ask(id, Consensus.OFFER, new Offer(List.of(cell), List.of()))
                        .seats()
                        .get(0)
                        .orElseThrow())
                .toList();
        var install = new Install(List.of(CellState.first(cell, seats, name, new VolumeRecord(1, "s1", "s2"))));
        pool.running.keySet().forEach(id -> pool.ask(id, Consensus.INSTALL, install));
    }
}

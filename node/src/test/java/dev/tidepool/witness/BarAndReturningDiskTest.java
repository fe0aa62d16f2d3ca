package dev.tidepool.witness;

import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.catalog.ShardMap;
import dev.tidepool.cell.Action;
import dev.tidepool.cell.Batch;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Command;
import dev.tidepool.cell.Seat;
import dev.tidepool.cell.Transaction;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.consensus.Accept;
import dev.tidepool.consensus.AcceptorState;
import dev.tidepool.consensus.Ballot;
import dev.tidepool.consensus.Consensus;
import dev.tidepool.consensus.Install;
import dev.tidepool.consensus.Offer;
import dev.tidepool.consensus.Vote;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.driver.Route;
import dev.tidepool.inventory.DirectInventory;
import dev.tidepool.inventory.ServerChange;
import dev.tidepool.roster.RosterView;
import dev.tidepool.rpc.Denial;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.testing.Callers;
import dev.tidepool.testing.SimStorage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node saves a change of s3 on an empty disk or a clone. So it is not silent, and yet its real disk returns without it. */
class BarAndReturningDiskTest extends RejoinStories {
    private static final Action ATTACH = new Action.Attach("s0", 1, "s3");

    private final Map<Integer, SimStorage> realDisks = new HashMap<>();
    private DirectInventory inventory;

    @BeforeEach
    void keepTheRealDisks() {
        begin(1);
        all().forEach(node -> realDisks.put(node, pool.storage(node)));
        RosterView roster = pool.at(node("D")).node().roster().view();
        inventory = new DirectInventory(
                pool.client, new ShardMap(roster, null), roster::nodes, roster.nodeIds(), node -> {});
    }

    @Test
    void aDiskThatWasUnmountedForTheBarGivesTheServerNoCopy() {
        unmount("A");
        change(inventory::bar);
        returnWithoutGossip("A");
        kill("EFG");

        pool.run(0, ATTACH);

        assertThat(pool.answer(0, Transaction.READ).result().record().secondary())
                .isEqualTo("s1");
    }

    @Test
    void oneThatWasUnmountedForTheUnbarCastsNoVeto() {
        change(inventory::bar);
        unmount("A");
        change(inventory::unbar);
        returnWithoutGossip("A");

        assertThat(denialsOfAnAttachBy("A")).containsExactly(Denial.DEFERRED);
    }

    /** One notice names only three of the members that are in doubt. */
    @ParameterizedTest
    @ValueSource(strings = {"A", "E", "G"})
    void theOriginalOfACloneCastsNoVoteThoughAllHaveRebooted(String cloned) {
        "ABCDEFG".replace(cloned, "").chars().forEach(name -> reboot(Character.toString(name)));
        pool.replaceWithClone(node(cloned));
        pool.clock.runFor(20 * SECOND);
        change(inventory::bar);
        returnWithoutGossip(cloned);

        // An anchored cell gets no notice, so an original that has fetched the bar since its start is sure of it.
        Set<Denial> expected =
                pool.newest(cell).isAnchored() ? Set.of(Denial.DEFERRED, Denial.VETOED) : Set.of(Denial.DEFERRED);
        assertThat(denialsOfAnAttachBy(cloned)).singleElement().isIn(expected);
    }

    /** No other member knows who is in the cell, so the bar cannot leave a notice in it. */
    @Test
    void aDiskThatAloneHadANewCellsFirstStateGivesTheServerNoCopy() {
        List<Seat> seats = nodes("ABCDEFG").stream()
                .map(node -> pool.ask(node, Consensus.OFFER, new Offer(List.of(77L), List.of()))
                        .seats()
                        .get(0)
                        .orElseThrow())
                .toList();
        CellState first = CellState.first(77, seats, "new", new VolumeRecord(1, "s0", "s1"));
        var install = new Install(List.of(first));
        pool.ask(node("A"), Consensus.INSTALL, install);
        pool.clock.runFor(3 * SECOND);
        kill("A");
        pool.startEmpty(node("A"));
        pool.clock.runFor(5 * SECOND);
        change(inventory::bar);
        returnWithoutGossip("A");
        nodes("BCDEFG").forEach(node -> pool.ask(node, Consensus.INSTALL, install));
        kill("EFG");

        pool.<Outcome>await(
                done -> Callers.on(pool.client).submit(new Route(first), Request.of(ATTACH, 5 * SECOND), done));
        pool.clock.runFor(SECOND);

        assertThat(pool.newest(first.cell()).record().secondary()).isEqualTo("s1");
    }

    private List<Denial> denialsOfAnAttachBy(String name) {
        CellState state = pool.answer(0, Transaction.READ).state();
        var value = new Batch(List.of(new Command(1, state.receipts().nextStamp(), ATTACH)));
        var accept = new Accept(
                cell, state.slot() + 1, new Vote(new Ballot(2 * Ballot.FIRST_DURABLE_ROUND, 2), value), state);
        var denials = new ArrayList<Denial>();
        pool.client
                .open(Consensus.ACCEPT, Priority.CLIENT, new Rpc.Listener<>() {
                    @Override
                    public void answered(int node, AcceptorState reply) {}

                    @Override
                    public void denied(int node, Denial why) {
                        denials.add(why);
                    }
                })
                .send(nodes(name), accept);
        pool.clock.runFor(SECOND / 100);
        return denials;
    }

    private void unmount(String name) {
        kill(name);
        pool.startEmpty(node(name));
        pool.clock.runFor(20 * SECOND);
    }

    private void change(BiConsumer<String, Consumer<ServerChange>> command) {
        ServerChange ended = pool.await(done -> command.accept("s3", done));
        assertThat(ended.status()).as(ended.message()).isEqualTo(ServerChange.Status.OK);
    }

    private void returnWithoutGossip(String name) {
        int node = node(name);
        kill(name);
        pool.network.cut(from -> from >= 0 && from != node, to -> to == node);
        pool.startOn(node, realDisks.get(node));
        pool.clock.runFor(3 * SECOND);
    }
}

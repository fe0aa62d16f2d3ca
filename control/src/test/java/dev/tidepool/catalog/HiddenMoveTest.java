package dev.tidepool.catalog;

import static org.junit.jupiter.api.Assertions.*;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.Location;
import dev.tidepool.cell.Transaction;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.driver.Route;
import dev.tidepool.env.Scheduler;
import dev.tidepool.rpc.Priority;
import dev.tidepool.testing.MemoryStore;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.topology.Site;
import dev.tidepool.volumes.Volumes;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A client has a cell's first location, and no node there points the way. */
class HiddenMoveTest {
    /** Places in a reply's envelope, while the delay takes one byte. */
    private static final int DELAY_MS = 9;

    private static final int KIND = 10;
    private static final byte BUSY = 1;
    private static final byte UNABLE = 6;

    private final World world = World.founded(1, 24, 1);
    private final World.Client client = world.client();
    private final Volumes stale = world.volumes(client);
    private final Location first = world.created("v").location();

    private void move() {
        stale.hold(new Route("v", first, null));
        Location moved = world.moveAway("v", first);
        world.<Catalog.Publication>await(
                done -> world.member(world.ids.get(0)).catalog().publish("v", moved, done));
    }

    private void silence(List<Integer> nodes) {
        world.network.cut(party -> party == client.id(), nodes::contains);
    }

    private void failDisks(List<Integer> nodes) {
        nodes.forEach(node -> ((MemoryStore) world.member(node).store()).reportFault("the disk has failed"));
    }

    private void editReplies(Consumer<byte[]> edit) {
        client.host().onReply((node, reply) -> {
            byte[] edited = reply.clone();
            edit.accept(edited);
            client.rpc().heard(node, edited);
        });
    }

    /** Every node that the client hears reports a queue, and it hears one all the time. */
    private void keepBusy() {
        editReplies(reply -> reply[DELAY_MS] = 30);
        for (int i = 0; i < 200; i++) {
            world.clock.after(
                    i * (100 * Scheduler.MS),
                    () -> stale.catalog()
                            .relocate("v", false, Priority.CLIENT, Scheduler.SECOND, () -> true, reply -> {}));
        }
        world.clock.runFor(Scheduler.SECOND);
    }

    @Test
    void aFormerMembersFailedDiskDoesNotHoldUpAPromote() {
        move();
        failDisks(first.nodes().subList(0, 1));
        silence(first.nodes().subList(1, 7));
        Request promote = Request.of(new Action.Promote("s1", 1), 1_500 * Scheduler.MS);
        assertInstanceOf(Outcome.Answered.class, world.run(stale, "v", promote));
    }

    @Test
    void aCopyInAnotherZoneThanAllMembersAsksTheCatalogAtOnce() {
        move();
        world.clock.runFor(45 * Scheduler.SECOND); // Moves gather before the catalog has them.
        silence(first.nodes());
        var here = new Site("new", "r");
        IntFunction<@Nullable NodeInfo> labels =
                id -> new NodeInfo("n", first.nodes().contains(id) ? new Site("old", "r") : here, "m", "127.0.0.1:1");
        var abroad = new Volumes(client.rpc(), Contacts.among(() -> world.ids, labels, here));
        abroad.hold(new Route("v", first, null));
        Request promote = Request.of(new Action.Promote("s1", 1), 200 * Scheduler.MS);
        assertInstanceOf(Outcome.Answered.class, world.run(abroad, "v", promote));
    }

    @Test
    void aNewHolderSoonLearnsOfTheMoveThatFollowsItsAttach() {
        stale.keepFresh(Volumes.DEFAULT_REFRESH_NS);
        move();
        world.clock.runFor(45 * Scheduler.SECOND);
        silence(first.nodes());
        Request promote = Request.of(new Action.Promote("s1", 1), 100 * Scheduler.MS);
        assertInstanceOf(Outcome.Answered.class, world.run(stale, "v", promote));
    }

    @Test
    void hintsDoNotHideAMove() {
        move();
        editReplies(reply -> reply[KIND] = reply[KIND] == UNABLE ? BUSY : reply[KIND]);
        failDisks(first.nodes().subList(0, 1));
        silence(first.nodes().subList(1, 7));
        world.answer(stale, "v", new Action.Promote("s1", 1));
    }

    @Test
    void queuesElsewhereDoNotHideAMove() {
        move();
        silence(first.nodes());
        keepBusy();
        world.answer(stale, "v", Transaction.READ);
    }

    @Test
    void aCallerWithAShortTimeoutFindsTheCellByItsNextTry() {
        move();
        silence(first.nodes());
        Request read = Request.of(Transaction.READ, 400 * Scheduler.MS);
        assertInstanceOf(Outcome.NotApplied.class, world.run(stale, "v", read));
        assertInstanceOf(Outcome.Answered.class, world.run(stale, "v", read));
    }

    @Test
    void failedDisksAreNotOverload() {
        stale.hold(new Route("v", first, null));
        failDisks(first.nodes().subList(0, 4));
        assertEquals(
                Outcome.Reason.NO_MAJORITY,
                world.run(stale, "v", new Action.Delete()).reason());
    }

    @Test
    void aShardWithoutAQuorumIsNotOverload() {
        world.shard(0)
                .nodes()
                .subList(0, 4)
                .forEach(node -> world.member(node).host().kill());
        assertEquals(
                Outcome.Reason.NO_MAJORITY,
                world.run(stale, "absent", Transaction.READ).reason());
    }

    @Test
    void aDeadCellIsNotOverloadThoughOtherNodesHaveShortQueues() {
        stale.hold(new Route("v", first, null));
        silence(first.nodes());
        keepBusy();
        assertEquals(
                Outcome.Reason.NO_MAJORITY,
                world.run(stale, "v", Transaction.READ).reason());
    }
}

package dev.tidepool.upgrade;

import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidepool.health.Diagnosis;
import dev.tidepool.health.NodeState;
import dev.tidepool.inspect.Facts;
import dev.tidepool.inspect.Roll;
import dev.tidepool.inspect.Sighting;
import dev.tidepool.inspect.StatusReport;
import dev.tidepool.inspect.StatusReport.Condition;
import dev.tidepool.inspect.UpgradeStatus;
import dev.tidepool.inspect.Vitals;
import dev.tidepool.node.Node;
import dev.tidepool.repair.Pool;
import dev.tidepool.roster.NodeRole;
import dev.tidepool.roster.NodeVersion;
import dev.tidepool.roster.Protocol;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.roster.RosterView;
import dev.tidepool.rpc.Dispatcher;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.Nothing;
import dev.tidepool.store.Store;
import dev.tidepool.store.Table;
import dev.tidepool.testing.SimHost;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class UpgradeTest {
    private static final int NODES = 10;
    private static final int VOLUMES = 20;
    private static final NodeVersion EARLIER = new NodeVersion("earlier", Protocol.OLDEST);

    private final Pool pool = Pool.heldAt(Protocol.OLDEST, 1, NODES, 5, VOLUMES);
    private final List<Integer> ids = pool.at(pool.id(0)).node().roster().view().nodeIds();
    private final int first = ids.get(0);
    private final int last = ids.get(NODES - 1);
    private final String lastName = pool.at(last).node().roster().self().name();

    @Test
    void aHoldKeepsEveryFolderOldAndItsEndRaisesTheLevel() {
        pool.clock.runFor(60 * SECOND);
        assertThat(view(first).protocol()).isEqualTo(Protocol.OLDEST);
        assertThat(ids).allMatch(id -> storedLevel(id) == Protocol.OLDEST);
        assertThat(status().upgrade().advice()).anyMatch(line -> line.contains("tidepool upgrade finish"));

        release();
        assertThat(ids).allMatch(id -> view(id).protocol() == Protocol.LATEST);
        assertThat(ids).allMatch(id -> storedLevel(id) == Protocol.LATEST);
        assertThat(status().upgrade().advice()).isEmpty();
    }

    @Test
    void aSilentNodeHoldsItUpThoughItAnnouncedTheLevelUntilItIsRemoved() {
        pool.kill(last);
        release();
        assertThat(view(first).version(last)).isEqualTo(NodeVersion.OWN);
        assertThat(view(first).protocol()).isEqualTo(Protocol.OLDEST);
        assertThat(status().upgrade().awaitedNodes()).containsExactly(lastName);

        pool.change(new RosterChange().setRole(lastName, NodeRole.REMOVED));
        pool.clock.runFor(30 * SECOND);
        assertThat(view(first).protocol()).isEqualTo(Protocol.LATEST);
    }

    @Test
    void aNodeThatWentBackHoldsItUpThoughGossipStillCallsItNew() {
        runEarlierRelease(last);
        release();
        assertThat(view(first).version(last)).isEqualTo(NodeVersion.OWN);
        assertThat(view(first).protocol()).isEqualTo(Protocol.OLDEST);

        announceEarlierRelease(last);
        assertThat(status().upgrade().oldNodes()).containsExactly(lastName);

        pool.start(last);
        pool.clock.runFor(30 * SECOND);
        assertThat(view(first).protocol()).isEqualTo(Protocol.LATEST);
    }

    @Test
    void anOldProgramThatJoinsAfterTheRiseLosesItsSeatsThoughItAnswersPings() {
        release();
        runEarlierRelease(last);
        announceEarlierRelease(last);
        pool.clock.runFor(90 * SECOND);
        assertThat(node(first).health().diagnosis(last)).isEqualTo(Diagnosis.FIT);
        assertThat(IntStream.range(0, VOLUMES))
                .noneMatch(volume -> pool.members(volume).contains(last));
        StatusReport status = status();
        assertThat(status.healthy()).isFalse();
        assertThat(status.nodes())
                .filteredOn(node -> node.condition() == Condition.OUTDATED)
                .extracting(StatusReport.NodeStatus::node)
                .containsExactly(lastName);

        pool.startEmpty(last);
        pool.clock.runFor(30 * SECOND);
        assertThat(node(first).health().state(last)).isEqualTo(NodeState.UP);
        assertThat(status().upgrade()).extracting(UpgradeStatus::oldNodes).isEqualTo(List.of());
    }

    @Test
    void theLevelDoesNotFallInACrashBeforeTheRosterIsSaved() {
        node(last).roster().raiseProtocol(Protocol.LATEST);
        Store store = pool.at(last).store();
        pool.await(done -> store.whenDurable(() -> done.accept(true)));
        pool.losePower(last);
        pool.start(last);
        assertThat(view(last).protocol()).isEqualTo(Protocol.LATEST);
    }

    @Test
    void aLevelBeyondThisProgramIsRefusedInAFolderAndInACluster() {
        Store store = pool.at(last).store();
        store.put(Table.PROTOCOL, 0, new WireWriter().int32(Protocol.LATEST + 1).toArray());
        pool.await(done -> store.whenDurable(() -> done.accept(true)));
        pool.kill(last);
        assertThatThrownBy(() -> pool.start(last)).hasMessageContaining("run a newer Tidepool");

        pool.change(new RosterChange()
                .set("version." + last, (Protocol.LATEST + 1) + " later")
                .raiseProtocol(Protocol.LATEST + 1));
        pool.clock.runFor(5 * SECOND);
        assertThat(node(first).refusal().cause()).contains("protocol level " + (Protocol.LATEST + 1));
    }

    private void release() {
        pool.change(new RosterChange().finishUpgrade());
        pool.clock.runFor(30 * SECOND);
    }

    /** Puts in its place a program that answers pings, vitals and the question of its version. */
    private void runEarlierRelease(int id) {
        Vitals own = pool.await(pool.at(id).node().inspection()::vitals);
        var facts = new Facts(Map.of(1, EARLIER.toString()));
        pool.kill(id);
        SimHost host = pool.network.start(id);
        var dispatcher = new Dispatcher(host, host, new SplittableRandom(id));
        serve(dispatcher, 33, out -> out.int64(0).int64(0));
        serve(dispatcher, VersionReply.METHOD.code(), new VersionReply(EARLIER, false));
        serve(
                dispatcher,
                88,
                new Vitals(id, own.incarnation(), null, false, List.of(), own.census(), own.recentWaits(), facts));
    }

    private void announceEarlierRelease(int id) {
        pool.change(new RosterChange().set("version." + id, EARLIER.toString()));
        pool.clock.runFor(5 * SECOND);
    }

    private static void serve(Dispatcher dispatcher, int code, Writable reply) {
        var method = new Method<Nothing, Writable>(code, "old", Nothing::read, Nothing::read);
        dispatcher.serve(method, (nothing, responder) -> responder.answer(reply));
    }

    private StatusReport status() {
        Sighting sighting =
                pool.await(done -> node(first).inspection().inspector().survey(List.of(), done));
        return StatusReport.of(null, Roll.of(view(first)), sighting, List.of(), 0);
    }

    private int storedLevel(int id) {
        return new WireReader(Objects.requireNonNull(pool.at(id).store().get(Table.PROTOCOL, 0))).int32();
    }

    private Node node(int id) {
        return pool.at(id).node();
    }

    private RosterView view(int id) {
        return node(id).roster().view();
    }
}

package dev.tidepool.repair.detect;

import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cell.CellState;
import dev.tidepool.consensus.Fills;
import dev.tidepool.health.NodeState;
import dev.tidepool.repair.Pool;
import dev.tidepool.repair.RepairSettings;
import dev.tidepool.repair.schedule.RepairQueue;
import dev.tidepool.repair.schedule.RepairTask;
import dev.tidepool.topology.NodeInfo;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;

class StandInTest {
    private final Pool pool = new Pool(1, 12, 6, 1, 1);

    @Test
    void aCellWithNoSlackWaitsOneTurnThoughTheNextDriverIsBusyAndNodesAreLate() {
        CellState state = pool.newest(pool.routes.get(0).cell());
        var needs =
                new RepairNeed(state, Fills.NONE, viewWithout(pool.members(0).subList(0, 3)));
        int next = pool.members(0).stream()
                .filter(node -> needs.turnOf(node) == 1)
                .findFirst()
                .orElseThrow();
        var node = pool.at(next).node();
        pool.network.distance(next, 300 * MS);
        pool.within(30 * SECOND, () -> node.health().patienceNs() > 4 * SECOND);
        var queue = new RepairQueue(pool.clock, RepairSettings.DEFAULT);
        queue.add(RepairTask.MEND_NO_SLACK, state.cell() + 1);
        var standIn = new StandIn(pool.clock, node.health(), node.roster().view(), queue, late -> false);

        assertThat(standIn.isTurn(state.cell(), needs, next)).isFalse();
        pool.clock.runFor(2_100 * MS);

        assertThat(queue.count(RepairTask::endangered)).isEqualTo(2);
    }

    @Test
    void aLargeDrainLeavesRoomForACellWithNoSlack() {
        CellState state = pool.newest(pool.routes.get(0).cell());
        var needs =
                new RepairNeed(state, Fills.NONE, viewWithout(pool.members(0).subList(0, 3)));
        var drain = new RepairNeed(
                state, Fills.NONE, view(List.of(), pool.members(0).subList(0, 1)));
        assertThat(drain.task()).isEqualTo(RepairTask.DRAIN);
        int later = pool.members(0).subList(3, 7).stream()
                .filter(node -> needs.turnOf(node) > 0 && drain.turnOf(node) > 0)
                .findFirst()
                .orElseThrow();
        var node = pool.at(later).node();
        var queue = new RepairQueue(pool.clock, RepairSettings.DEFAULT);
        var standIn = new StandIn(pool.clock, node.health(), node.roster().view(), queue, late -> false);
        for (int other = 1; other <= 50_000; other++) {
            standIn.isTurn(state.cell() + other, drain, later);
        }

        assertThat(standIn.isTurn(state.cell(), needs, later)).isFalse();
        pool.clock.runFor(6_100 * MS);

        assertThat(queue.count(RepairTask::endangered)).isEqualTo(1);
    }

    private ClusterView viewWithout(List<Integer> dead) {
        return view(dead, List.of());
    }

    private ClusterView view(List<Integer> dead, List<Integer> draining) {
        var health = pool.at(pool.id(0)).node().health();
        List<ClusterView.Belief> beliefs = pool.infos.stream()
                .sorted(Comparator.comparing(NodeInfo::id))
                .map(info -> new ClusterView.Belief(
                        info,
                        dead.contains(info.id()) ? NodeState.DOWN : NodeState.UP,
                        draining.contains(info.id()),
                        0,
                        health.standings(info.id())))
                .toList();
        return ClusterView.of(beliefs, false, health.returns());
    }
}

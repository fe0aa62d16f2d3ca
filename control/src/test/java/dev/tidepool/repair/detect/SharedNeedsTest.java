package dev.tidepool.repair.detect;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Keys;
import dev.tidepool.cell.Membership;
import dev.tidepool.cell.Receipts;
import dev.tidepool.cell.Seat;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.consensus.Fills;
import dev.tidepool.consensus.Standing;
import dev.tidepool.health.NodeState;
import dev.tidepool.health.Returns;
import dev.tidepool.member.Replica;
import dev.tidepool.member.ReplicaRow;
import dev.tidepool.repair.schedule.RepairTask;
import dev.tidepool.roster.Standings;
import dev.tidepool.roster.Standings.Rejoining;
import dev.tidepool.testing.Medium;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.topology.Site;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

@Medium
class SharedNeedsTest {
    private static final int NODES = 30;
    private static final int ROWS = 2_000;
    private static final int VIEWS = 100;

    private final Random random = new Random(1);

    @Test
    void aRowIsJudgedAsIfItWereAlone() {
        long shared = 0;
        for (int i = 0; i < VIEWS; i++) {
            List<ClusterView.Belief> beliefs = anyBeliefs();
            ClusterView view = ClusterView.of(beliefs, false, anyOf(Returns.values()));
            var nodes = new ArrayList<>(
                    beliefs.stream().map(belief -> belief.info().id()).toList());
            int self = nodes.remove(0);
            var needs = new SharedNeeds(self, view);
            var seen = new HashSet<RepairNeed>();
            for (int left = ROWS; left > 0; left--) {
                ReplicaRow row = anyRow(self, nodes);
                RepairNeed found = needs.of(row.cell(), row, Fills.NONE);
                var alone = new RepairNeed(row.state(), Fills.NONE, view);
                assertThat(usedOf(found, self)).isEqualTo(usedOf(alone, self));
                shared += seen.add(found) ? 0 : 1;
            }
        }
        assertThat(shared).isGreaterThan(VIEWS * ROWS / 4);
    }

    /** All that a pass asks of it. */
    private static List<?> usedOf(RepairNeed needs, int self) {
        RepairTask task = needs.task();
        return Arrays.asList(
                task,
                needs.turnOf(self),
                needs.healthy(),
                needs.counted(),
                needs.health().prognosis(),
                needs.lacksSeats(),
                needs.hasHeldSeats(),
                needs.hasRebootedSeats(),
                needs.canReplaceTheDead(),
                task == null ? null : needs.nodes(ClusterView.SeatHealth.DOWN),
                task != null && task.endangered() ? needs.answering() : null);
    }

    /** Most nodes are alike, and each of the others differs from them in one thing, which a kind must not overlook. */
    private List<ClusterView.Belief> anyBeliefs() {
        int[] usual = random.ints(6, 0, 60).toArray();
        usual[0] = 0;
        var beliefs = new TreeMap<Integer, ClusterView.Belief>();
        for (int n = 0; n < NODES; n++) {
            int[] picks = usual.clone();
            if (n < 6) {
                picks[n] = random.nextInt(60);
            }
            int incarnation = 1 + picks[2] % 2;
            var standings = new Standings(
                    Map.of(1, pick(Standing.values(), picks[3])),
                    incarnation,
                    pick(Rejoining.values(), picks[4]),
                    picks[5] % 2 == 0,
                    picks[5] % 3 == 1);
            var info = new NodeInfo("n" + n, new Site("z", "r"), "m" + n, "127.0.0.1:" + (7_000 + n));
            NodeState state = picks[0] == 0 ? NodeState.UP : pick(NodeState.values(), picks[0]);
            beliefs.put(info.id(), new ClusterView.Belief(info, state, picks[1] % 4 == 0, incarnation, standings));
        }
        return List.copyOf(beliefs.values());
    }

    private ReplicaRow anyRow(int self, List<Integer> others) {
        Collections.shuffle(others, random);
        var members = new ArrayList<>(others.subList(0, Seat.PER_CELL - 1));
        members.add(random.nextInt(Seat.PER_CELL), self);
        var membership = new Membership(
                0, members.stream().map(node -> new Seat(node, 1, 1)).toList());
        var record = new VolumeRecord(1, "s0", "s1");
        var state = new CellState(random.nextLong(), 0, membership, "v", record, 0, false, Keys.NONE, Receipts.NONE);
        byte[] stored = new Replica(List.of(new Replica.Grant(1, 1, 0)), state).encode();
        return Objects.requireNonNull(ReplicaRow.of(stored, self));
    }

    private <T> T anyOf(T[] choices) {
        return pick(choices, random.nextInt(choices.length));
    }

    private static <T> T pick(T[] choices, int number) {
        return choices[number % choices.length];
    }
}

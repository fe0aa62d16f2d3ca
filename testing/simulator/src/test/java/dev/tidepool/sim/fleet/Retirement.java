package dev.tidepool.sim.fleet;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Seat;
import dev.tidepool.env.Scheduler;
import dev.tidepool.member.Replica;
import dev.tidepool.node.Node;
import dev.tidepool.repair.batch.Step;
import dev.tidepool.roster.NodeRole;
import dev.tidepool.sim.check.Chronicle;
import dev.tidepool.sim.world.Delay;
import dev.tidepool.sim.world.Machine;
import dev.tidepool.sim.world.Violation;
import dev.tidepool.sim.world.Wires;
import dev.tidepool.sim.world.World;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Drains all members of a cell in a sound cluster. As the move is decided, they stop reaching the newcomers, and some
 * restart. None may count itself empty before a majority of the newcomers has the state, and the move must end with the cut.
 */
final class Retirement {
    private static final long STEP_NS = Scheduler.SECOND / 4;
    private static final long LIMIT_NS = Delay.limit(120 * Scheduler.SECOND);

    private final World world;
    private final Cluster cluster;
    private final Chronicle chronicle;
    private final CellState first;
    private final List<Integer> leavers;
    private final Set<Integer> empty = new HashSet<>();
    private boolean struck;

    Retirement(World world, Cluster cluster, Chronicle chronicle, CellState first) {
        this.world = world;
        this.cluster = cluster;
        this.chronicle = chronicle;
        this.first = first;
        leavers = first.membership().nodes();
    }

    void run(Disasters disasters) {
        world.trace.note("RETIREMENT of %s", leavers);
        world.wires.watch(this::strikeAtTheVote);
        disasters.drain(leavers);
        for (long spentNs = 0; countEmpty() < leavers.size(); spentNs += STEP_NS) {
            Delay.unless(spentNs < LIMIT_NS, "no progress: the drain of %s does not end", leavers);
            world.runFor(STEP_NS);
        }
        struck = true;
    }

    private void strikeAtTheVote(Wires.Packet packet) {
        List<Integer> newcomers = struck ? List.of() : newcomersIn(packet);
        if (newcomers.isEmpty()) {
            return;
        }
        struck = true;
        world.reach(first.isSystem() ? "retirement: a shard's move is cut" : "retirement: a volume's move is cut");
        long cutNs = world.anyScale(2 * Scheduler.SECOND, 20 * Scheduler.SECOND);
        world.clock.after(cutNs, world.wires.cut(leavers::contains, newcomers::contains));
        for (int node : world.pick(world.random.nextInt(leavers.size() + 1), leavers)) {
            Machine machine = cluster.machine(node);
            world.clock.after(world.anyScale(Scheduler.MS, cutNs), () -> {
                world.reach("retirement: a former member restarts");
                machine.kill();
                machine.start();
            });
        }
    }

    private List<Integer> newcomersIn(Wires.Packet packet) {
        for (Step step : chronicle.stepsIn(packet)) {
            if (step instanceof Step.AskVote ask
                    && ask.accept().cell() == first.cell()
                    && ask.accept().vote().value().commands().get(0).action() instanceof Action.Reseat reseat) {
                return reseat.next().nodes().stream()
                        .filter(node -> !leavers.contains(node))
                        .toList();
            }
        }
        return List.of();
    }

    /** By the proof that the command asks for. */
    private int countEmpty() {
        for (int leaver : leavers) {
            Node node = cluster.node(leaver);
            if (node != null
                    && node.roster().view().role(leaver) == NodeRole.DRAINING
                    && node.repair().census().seats() == 0
                    && empty.add(leaver)) {
                requireHandedOver(leaver);
            }
        }
        return empty.size();
    }

    private void requireHandedOver(int leaver) {
        CellState left = chronicle.states(first.cell()).stream()
                .filter(state ->
                        state.slot() > first.slot() && state.membership().seatOf(leaver) == null)
                .findFirst()
                .orElseThrow(() -> new Violation("drained too soon: node " + leaver + " is still in " + first));
        long informed = cluster.machines.stream()
                .filter(machine -> machine.isUp() && !leavers.contains(machine.id))
                .map(machine -> cluster.node(machine.id).replicas().get(first.cell()))
                .filter(row -> knows(row, left))
                .count();
        long stayed =
                left.membership().nodes().stream().filter(leavers::contains).count();
        Violation.unless(
                informed + stayed >= Seat.MAJORITY,
                "drained too soon: node %d counts 0, and only %d newcomers have %s",
                leaver,
                informed,
                left);
    }

    private static boolean knows(Replica row, CellState state) {
        return row != null && row.state() != null && row.state().slot() >= state.slot();
    }
}

package dev.tidepool.sim.fleet;

import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cell.CellState;
import dev.tidepool.consensus.Standing;
import dev.tidepool.health.HealthSettings;
import dev.tidepool.repair.RepairSettings;
import dev.tidepool.sim.check.Chronicle;
import dev.tidepool.sim.world.Machine;
import dev.tidepool.sim.world.World;
import java.util.List;
import org.junit.jupiter.api.Test;

/** When the audit lets a cell wait for an operator. Two members are dead, and a third has just refilled its seat. */
class AuditTest {
    private final World world = new World(1, null);
    private final Chronicle chronicle = new Chronicle(world);
    private final Audit audit = new Audit(world, chronicle);
    private final Cluster cluster = new Cluster(
            world,
            new Cluster.Size(7, 7, 1, 1, 0, Cluster.Size.NO_CPU_MODEL),
            HealthSettings.DEFAULT,
            RepairSettings.DEFAULT,
            audit::watch);
    private final List<Machine> living = cluster.machines.subList(0, 5);
    private final Machine refilled = living.get(4);
    private final CellState cell;

    AuditTest() {
        new Births(world, cluster, chronicle).found(1, 0);
        world.runFor(5 * SECOND);
        cell = audit.namedCells().get(0);
        refilled.backUp();
        cluster.machines.subList(5, 7).forEach(Machine::destroy);
        refilled.wipe();
        for (long waitedNs = 0; !isRefillKnown(); waitedNs += MS / 10) {
            assertThat(waitedNs).as("the wait for the refill").isLessThan(30 * SECOND);
            world.runFor(MS / 10);
        }
    }

    @Test
    void aRefilledSeatIsNoExcuse() {
        assertThat(standingOfRefilled()).isEqualTo(Standing.INTACT);
    }

    @Test
    void aBackupFromBeforeTheRefillIsNoFifthMember() {
        refilled.restore(false);
        living.forEach(Machine::losePower);
        living.forEach(Machine::start);
        world.runFor(30 * SECOND);

        assertThat(standingOfRefilled()).isEqualTo(Standing.VOID);
        assertThat(audit.needsOperator(cluster, false)).isTrue();
        assertThat(chronicle.newest(cell.cell()).generation()).isEqualTo(cell.generation());

        living.forEach(Machine::vouch);
        world.runFor(30 * SECOND);
        assertThat(standingOfRefilled()).as("refilled again").isEqualTo(Standing.INTACT);
        assertThat(audit.needsOperator(cluster, false)).isFalse();
    }

    private boolean isRefillKnown() {
        return cluster.node(refilled.id)
                .replicas()
                .fills()
                .in(cell)
                .of(refilled.id)
                .seated();
    }

    private Standing standingOfRefilled() {
        return refilled.standing(cell.cell(), cell.membership().seatOf(refilled.id));
    }
}

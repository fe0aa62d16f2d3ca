package dev.tidepool.witness;

import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.Transaction;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.driver.Outcome;
import dev.tidepool.repair.Pool;
import dev.tidepool.store.Mark;
import dev.tidepool.testing.Medium;
import dev.tidepool.volumes.GuardedClient;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * How far a storage server's memory makes up for {@link LimitsOfWitnessesTest}. In each story s1 is granted epoch 2, the
 * nodes forget that, s0 may use the older record, and then s1 asks whether it is still the primary.
 */
@ParameterizedClass
@EnumSource(RollbackCatchTest.Fault.class)
@Medium
class RollbackCatchTest extends DiskStories {
    private final Fault fault;

    enum Fault {
        TWO_OLD_DISKS,
        ALL_DISKS_OLD,
        VOUCH,
        STANDING_VOUCH,
        MEMORY_SNAPSHOT
    }

    enum Rival {
        IDLE,
        PROMOTES,
        PROMOTES_AND_WRITES,
        PASSES_THE_EPOCH
    }

    RollbackCatchTest(Fault fault) {
        this.fault = fault;
        pool = new Pool(19, 7, 7, 1, 5);
    }

    @ParameterizedTest
    @CsvSource({
        "IDLE, true, true",
        "IDLE, false, false",
        "PROMOTES, true, true",
        "PROMOTES, false, false",
        "PROMOTES_AND_WRITES, true, true",
        "PROMOTES_AND_WRITES, false, true",
        "PASSES_THE_EPOCH, true, false",
        "PASSES_THE_EPOCH, false, false"
    })
    void thePrimaryThatWasForgottenAsksAgain(Rival rival, boolean restarts, boolean alwaysCaught) {
        var s1 = new GuardedClient(pool, -2, "s1");
        forget(() -> assertThat(s1.run(new Action.Promote("s1", 1)).reason()).isNull());
        if (rival != Rival.IDLE) {
            assertThat(pool.answer(0, new Action.Promote("s0", 1)).result().record())
                    .isEqualTo(new VolumeRecord(2, "s0", null));
        }
        if (rival == Rival.PROMOTES_AND_WRITES) {
            write(0);
            // While that write is only a vote, the members are still in the client's own slot, as after PROMOTES.
            long cell = pool.routes.get(0).cell();
            pool.within(
                    SECOND,
                    () -> pool.running.values().stream()
                            .allMatch(member -> Objects.requireNonNull(
                                                    member.node().replicas().state(cell))
                                            .slot()
                                    > 1));
        } else if (rival == Rival.PASSES_THE_EPOCH) {
            pool.answer(0, new Action.Promote("s0", 2));
        }
        if (restarts) {
            s1.restart();
        }

        Outcome outcome = s1.run(Transaction.check("s1", 2));
        pool.clock.runFor(2 * SECOND);

        if (!alwaysCaught && outcome instanceof Outcome.Answered answered) {
            // A running client takes the members' slot for its own, and a later epoch looks like a true successor.
            assertThat(answered.result().record())
                    .matches(record -> record.equals(new VolumeRecord(2, "s1", null)) || record.epoch() > 2);
        } else {
            assertThat(outcome.reason()).isIn(Outcome.Reason.ROLLED_BACK, Outcome.Reason.NO_MAJORITY);
            assertThat(s1.status().rollbacks())
                    .singleElement()
                    .asString()
                    .startsWith("server s1 at 127.0.1.2 saw v0 in epoch 2");
        }
    }

    /** Unless all go back, four members vote, and the forgetful ones return beside the three that missed the vote. */
    private void forget(Runnable decision) {
        List<Integer> members = pool.members(0);
        boolean all = fault == Fault.ALL_DISKS_OLD;
        List<Integer> forgetful = members.subList(0, all ? 7 : fault == Fault.TWO_OLD_DISKS ? 2 : 1);
        List<Integer> absent = members.subList(all ? 7 : 4, 7);
        int first = members.get(0);
        setStandingVouch(fault == Fault.STANDING_VOUCH);
        pool.kill(first);
        image(forgetful);
        Mark.Level mark = Objects.requireNonNull(pool.storage(first).mark().read());
        absent.forEach(pool::kill);
        pool.start(first);
        pool.clock.runFor(2 * SECOND);

        decision.run();

        members.subList(forgetful.size(), all ? 7 : 4).forEach(pool::kill);
        forgetful.forEach(node -> pool.at(node).host().kill());
        pool.clock.runFor(2 * MS); // A tick that was still on its way would show a witness that the disk is old.
        if (fault == Fault.MEMORY_SNAPSHOT) {
            pool.kill(first);
            pool.storage(first).disk().restore(images.get(first));
            pool.storage(first).mark().set(mark);
            pool.start(first);
        } else {
            restore(forgetful, false);
        }
        absent.forEach(pool::start);
        pool.clock.runFor(10 * SECOND);
        if (fault == Fault.VOUCH) {
            pool.at(first).node().diskCheck().vouch(false);
        }
    }
}

package dev.tidepool.driver;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.Transaction;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.consensus.Standing;
import dev.tidepool.env.Scheduler;
import dev.tidepool.wire.Bytes;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A large state holds up no promote, whatever a reboot has made of the seats. */
class LargeStateTest {
    @ParameterizedTest
    @EnumSource(names = {"CURRENT", "INTACT", "UNWITNESSED", "SUSPECT"})
    void bothCopiesCanPromoteAtOnceAfterAPowerCut(Standing standing) {
        promoteAfterReboot("east", standing);
        promoteAfterReboot("west", standing);
    }

    private static void promoteAfterReboot(String survivor, Standing standing) {
        var cell = new OneCell(1);
        OneCell.Client writer = cell.client();
        for (int i = 0; i < 70; i++) {
            writer.run(Transaction.put("east", 1, Bytes.utf8("k"), Bytes.utf8("v" + i)));
        }
        cell.clock.runFor(Scheduler.SECOND);
        cell.reboot(standing, 1, 2, 3, 4, 5, 6, 7);
        long startNs = cell.clock.nowNs();
        Outcome outcome = cell.client().run(new Action.Promote(survivor, 1));
        assertThat(((Outcome.Answered) outcome).result().record()).isEqualTo(new VolumeRecord(2, survivor, null));
        assertThat(cell.clock.nowNs() - startNs).isLessThan(Scheduler.SECOND);
    }
}

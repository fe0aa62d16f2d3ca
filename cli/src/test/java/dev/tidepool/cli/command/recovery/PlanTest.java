package dev.tidepool.cli.command.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidepool.cell.Keys;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.cli.admin.Copies;
import dev.tidepool.recovery.Image;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PlanTest {
    /** Each era that begins ahead of the clocks adds the time once more. */
    @Test
    void aPlanOfALateEraCanBeReadBack(@TempDir Path folder) {
        Path file = folder.resolve("plan.csv");
        long epoch = 9_100_000_000_000_001L;
        Plan.write(file, rows -> add(rows, "v", epoch));
        assertThat(new Plan(file).match("v")).isEqualTo(Copies.named("s1", "", epoch, epoch));
    }

    @Test
    void aPlanThatIsCutShortLeavesNoFile(@TempDir Path folder) {
        Path file = folder.resolve("plan.csv");
        assertThatThrownBy(() -> Plan.write(file, rows -> {
                    for (int i = 0; i < 5_000; i++) {
                        add(rows, "v" + i, 1);
                    }
                    assertThat(file).as("what a kill would leave").doesNotExist();
                    throw new IllegalStateException("the disk is full");
                }))
                .hasMessage("the disk is full");
        assertThat(folder).isEmptyDirectory();
    }

    private static void add(Plan.Rows rows, String name, long epoch) {
        var record = new VolumeRecord(epoch, "s1", null);
        rows.add(
                Trace.of(Trace.Source.BACKUP, new Image(name, 1, 0, record, Keys.NONE), 1),
                new Verdict(Verdict.Kind.PROVEN, record, Copies.named("s1", "", epoch, epoch), ""));
    }
}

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
        Plan.write(
                file,
                rows -> rows.add(
                        new Image("v", 1, 0, new VolumeRecord(epoch, "s1", null), Keys.NONE),
                        Copies.named("s1", "", 0),
                        ""));
        assertThat(new Plan(file).match("v")).isEqualTo(Copies.named("s1", "", epoch));
    }

    @Test
    void aPlanThatIsCutShortLeavesNoFile(@TempDir Path folder) {
        Path file = folder.resolve("plan.csv");
        assertThatThrownBy(() -> Plan.write(file, rows -> {
                    for (int i = 0; i < 5_000; i++) {
                        rows.add(
                                new Image("v" + i, i, 0, new VolumeRecord(1, "s1", "s2"), Keys.NONE),
                                Copies.named("s1", "", 0),
                                "");
                    }
                    assertThat(file).as("what a kill would leave").doesNotExist();
                    throw new IllegalStateException("the disk is full");
                }))
                .hasMessage("the disk is full");
        assertThat(folder).isEmptyDirectory();
    }
}

package dev.tidepool.cli.command.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidepool.cell.Keys;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.recovery.Image;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PlanTest {
    @Test
    void aPlanThatIsCutShortLeavesNoFile(@TempDir Path folder) {
        Path file = folder.resolve("plan.csv");
        assertThatThrownBy(() -> Plan.write(file, rows -> {
                    for (int i = 0; i < 5_000; i++) {
                        rows.accept(new Image("v" + i, i, 0, new VolumeRecord(1, "s1", "s2"), Keys.NONE), "");
                    }
                    assertThat(file).as("what a kill would leave").doesNotExist();
                    throw new IllegalStateException("the disk is full");
                }))
                .hasMessage("the disk is full");
        assertThat(folder).isEmptyDirectory();
    }
}

package dev.tidepool.cli.command.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cli.admin.BackupFile;
import dev.tidepool.cli.admin.NewEra;
import dev.tidepool.roster.ShutOuts;
import java.time.Instant;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class CopiesOptionsTest {
    @Test
    void theNodesClocksMustHaveReachedThisMachines() {
        Instant before = Instant.now();
        assertThat(new CopiesOptions().past(null).time()).isAfterOrEqualTo(before);
        assertThat(new CopiesOptions()
                        .past(new BackupFile.Heading(0, Instant.EPOCH, new TreeMap<>(), ShutOuts.none(), 0))
                        .time())
                .isAfterOrEqualTo(before);
    }

    @ParameterizedTest
    @ValueSource(strings = {"--trust-node-clocks", "--ignore-backup-date"})
    void unlessTheOperatorVouchesForThem(String option) {
        assertThat(CommandLine.populateCommand(new CopiesOptions(), option).past(null))
                .isEqualTo(NewEra.Past.UNKNOWN);
    }
}

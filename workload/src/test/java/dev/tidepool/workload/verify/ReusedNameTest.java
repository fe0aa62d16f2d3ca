package dev.tidepool.workload.verify;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.workload.format.HistoryRow;
import dev.tidepool.workload.format.Op;
import dev.tidepool.workload.format.Outcome;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Long histories of one name, in which three operations of ten create or delete. */
class ReusedNameTest {
    @ParameterizedTest
    @CsvSource({"20000,4,0", "2000,10,0.02", "500,4,0.2"})
    void aRightHistoryPassesAndOneWrongValueIsFound(int length, int overlap, double unknownShare) {
        List<HistoryRow> rows =
                new RandomHistory(length, overlap, 1, 0, unknownShare, 0.2, 0.3).draw(new SplittableRandom(1));
        assertThat(Verifier.ONE_CLOCK.verifyAnswers(RandomHistory.volumes(), rows))
                .isEmpty();

        int get = length / 2;
        while (rows.get(get).op() != Op.GET || rows.get(get).outcome() != Outcome.OK) {
            get++;
        }
        rows.set(get, RandomHistory.withValue(rows.get(get), "never written"));
        assertThat(Verifier.ONE_CLOCK.verifyAnswers(RandomHistory.volumes(), rows))
                .extracting(Finding::kind)
                .containsExactly(Finding.Kind.NAME_NOT_LINEARIZABLE);
        assertThat(new Verifier(0, 0).verifyAnswers(RandomHistory.volumes(), rows))
                .isNotEmpty();
    }
}

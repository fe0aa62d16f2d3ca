package dev.tidepool.workload.verify;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.workload.format.HistoryRow;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The verifier's shortcuts must not change a verdict. Run with -Dhistories=N for a longer comparison. */
class AgreementTest {
    private static final int HISTORIES = Integer.getInteger("histories", 60_000);

    @Test
    void agreesWithBruteForceOnSmallHistories() {
        long broken = IntStream.range(0, HISTORIES)
                .parallel()
                .filter(seed -> !agreedVerdict(seed))
                .count();

        assertThat(broken).isBetween(HISTORIES / 5L, HISTORIES * 4L / 5);
    }

    @Test
    void agreesWithBruteForceOnNamesThatAreDeletedAndCreated() {
        long broken = IntStream.range(0, HISTORIES / 3)
                .parallel()
                .filter(seed -> !agreedVerdict(seed, 0.15 * (1 + seed % 4)))
                .count();

        assertThat(broken).isBetween(HISTORIES / 15L, HISTORIES * 4L / 15);
    }

    @Test
    void agreesOnHistoriesThatOnceShowedAFault() {
        assertThat(agreedVerdict(370_246)).isTrue();
        assertThat(agreedVerdict(82_043)).isTrue();
    }

    private static boolean agreedVerdict(int seed) {
        return agreedVerdict(seed, 0);
    }

    private static boolean agreedVerdict(int seed, double reuseShare) {
        var random = new SplittableRandom(seed);
        var shape = new RandomHistory(
                random.nextInt(2, 17),
                random.nextInt(5),
                random.nextInt(4) / 3 + 1,
                random.nextInt(4),
                0.2 * random.nextInt(5),
                0.15 * random.nextInt(5),
                reuseShare);
        List<HistoryRow> rows = shape.draw(random);
        for (int changes = random.nextInt(6); changes > 0; changes--) {
            RandomHistory.disturb(rows, random);
        }
        boolean expected = BruteForce.isLinearizable(rows);
        List<Finding> findings = Verifier.ONE_CLOCK.verifyAnswers(RandomHistory.volumes(), rows);

        assertThat(findings.isEmpty())
                .as(() -> "seed " + seed + ": " + findings
                        + rows.stream().map(row -> "\n" + new Entry(row, 0, 0)).toList())
                .isEqualTo(expected);
        assertThat(findings).noneMatch(finding -> finding.kind() == Finding.Kind.UNDECIDED);
        return expected;
    }
}

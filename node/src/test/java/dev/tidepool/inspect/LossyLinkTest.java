package dev.tidepool.inspect;

import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.repair.Pool;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LossyLinkTest {
    private final Pool pool = new Pool(1, 9, 3, 1, 10);

    @ParameterizedTest
    @CsvSource({"0.1, true", "0.3, false"})
    void onlyTheNodeWithTheBadLinkIsNamedAndOnlyWhileItIsBad(double lostEachWay, boolean healthy) {
        pool.network.lossAt(pool.id(4), lostEachWay);
        pool.clock.runFor(60 * SECOND);
        assertThat(titles()).containsExactly("The link is lossy: n4.");
        assertThat(InspectTest.status(pool, pool.id(0)).healthy()).isEqualTo(healthy);

        pool.network.lossAt(pool.id(4), 0);
        pool.clock.runFor(12 * SECOND);
        assertThat(titles()).isEmpty();
    }

    @Test
    void aNodeThatIsOnlyFarAwayIsNot() {
        pool.network.distance(pool.id(4), SECOND / 5);
        pool.clock.runFor(60 * SECOND);
        assertThat(titles()).isEmpty();
    }

    private List<String> titles() {
        return InspectTest.status(pool, pool.id(0)).advice().stream()
                .map(Advice::title)
                .toList();
    }
}

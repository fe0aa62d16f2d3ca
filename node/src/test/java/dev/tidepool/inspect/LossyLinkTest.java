package dev.tidepool.inspect;

import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.repair.Pool;
import dev.tidepool.testing.KnownBug;
import dev.tidepool.testing.Medium;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Medium
@ParameterizedClass
@ValueSource(longs = {1, 2, 3, 4, 5, 6})
class LossyLinkTest {
    private final Pool pool;

    LossyLinkTest(long seed) {
        pool = new Pool(seed, 9, 3, 1, 10);
    }

    @ParameterizedTest
    @CsvSource({"0.1", "0.3"})
    void onlyTheNodeWithTheBadLinkIsNamedAndOnlyWhileItIsBad(double lostEachWay) {
        pool.network.lossAround(node -> node == pool.id(4), lostEachWay);
        pool.clock.runFor(60 * SECOND);
        List<String> atFirstLook = titles();
        pool.within(10 * SECOND, () -> !InspectTest.status(pool, pool.id(0)).healthy());
        assertThat(titles()).containsExactly("The link is lossy: n4.");

        pool.network.lossAround(node -> node == pool.id(4), 0);
        pool.clock.runFor(12 * SECOND);
        assertThat(titles()).isEmpty();
        KnownBug.expect(
                "lossy-link-flickers",
                "the first look",
                () -> assertThat(atFirstLook).as("the first look").containsExactly("The link is lossy: n4."));
    }

    /** It loses 12% of its round trips, and the limit is 10. The case above shows the same on one seed in forty. */
    @Test
    void aLinkJustOverTheLimitIsNamedAtEveryLook() {
        pool.network.lossAround(node -> node == pool.id(4), 0.06);
        pool.clock.runFor(60 * SECOND);
        KnownBug.expect("lossy-link-flickers", "a look", () -> {
            for (int look = 0; look < 20; look++) {
                assertThat(titles()).as("a look").containsExactly("The link is lossy: n4.");
                pool.clock.runFor(5 * SECOND);
            }
        });
    }

    @Test
    void aRacksBadUplinkShowsInAllItsNodes() {
        pool.network.lossAround(pool.idsIn(1)::contains, 0.2);
        pool.clock.runFor(60 * SECOND);
        List<String> named = titles();
        assertThat(named).singleElement().asString().matches("The link is lossy: n[147](, n[47])+\\.");
        KnownBug.expect(
                "lossy-link-flickers",
                "the rack",
                () -> assertThat(named).as("the rack").containsExactly("The link is lossy: n1, n4, n7."));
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

package dev.tidepool.inspect;

import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.env.Timeouts;
import dev.tidepool.inspect.Impact.Count;
import dev.tidepool.repair.Pool;
import dev.tidepool.testing.Seeds;
import dev.tidepool.testing.Slow;
import dev.tidepool.topology.NodeInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A survey tells of one moment, and says which. */
class SurveyTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    @Slow
    void afterAPowerCutNothingIsEverLostOrStuckAgain(int seed) {
        var pool = new Pool(seed, 12, 4, 1, 40);
        var random = new Random(Seeds.shifted(seed));
        List<Integer> nodes = pool.infos.stream().map(NodeInfo::id).toList();
        nodes.forEach(pool::losePower);
        pool.start(nodes.get(0));
        nodes.stream()
                .skip(1)
                .forEach(node -> pool.clock.after(random.nextLong(seed * SECOND), () -> pool.start(node)));

        var seen = new ArrayList<Sighting>();
        var begunOnceAllCommitted = new ArrayList<Sighting>();
        Inspector inspector = inspection(pool, nodes.get(0)).inspector();
        for (int look = 0; look < 400; look++) {
            boolean allCommitted = seen.stream().anyMatch(each -> each.impact().get(Count.STUCK_ALREADY) == 0);
            Consumer<Sighting> note = seen::add;
            inspector.survey(List.of(), allCommitted ? note.andThen(begunOnceAllCommitted::add) : note);
            pool.clock.runFor(30 * MS);
        }
        assertThat(seen).hasSizeGreaterThan(300);
        assertThat(seen.stream().map(each -> each.impact().get(Count.NEEDS_RECOVERY)))
                .containsOnly(0L);
        assertThat(begunOnceAllCommitted.stream().map(each -> each.impact().get(Count.STUCK_ALREADY)))
                .as("cells that commit go on doing so, as nodes only return")
                .containsOnly(0L);
    }

    @Test
    void aKeptSurveySaysHowOldItIs() {
        var pool = new Pool(1, 7, 7, 1, 5);
        pool.kill(pool.id(6));
        long first = ask(pool).ageMs();
        assertThat(first).isGreaterThanOrEqualTo(Timeouts.USUAL_NS / MS);
        pool.clock.runFor(SECOND);
        assertThat(ask(pool).ageMs()).isBetween(first + 1_000, first + 1_100);
    }

    /** The pause comes in each step of a survey in turn, and then while its result is kept. */
    @ParameterizedTest
    @ValueSource(longs = {0, 1, 3, 6, 500})
    void aNodeThatHungShowsNothingFromBefore(long afterMs) {
        var pool = new Pool(1, 12, 4, 1, 5);
        InspectService inspection = inspection(pool, pool.id(0));
        var seen = new ArrayList<Sighting>();
        inspection.survey(seen::add);
        pool.clock.runFor(afterMs * MS);
        pool.at(pool.id(0)).host().pause();
        seen.clear();
        pool.idsIn(1).forEach(pool::kill);
        pool.clock.runFor(30 * SECOND);
        inspection.survey(seen::add);
        pool.at(pool.id(0)).host().resume();
        pool.clock.runFor(30 * SECOND);

        assertThat(seen).isNotEmpty().allSatisfy(sighting -> {
            assertThat(sighting.vitals()).hasSize(9);
            assertThat(sighting.ageMs()).isLessThan(15_000);
        });
    }

    private static Sighting ask(Pool pool) {
        return pool.await(done -> inspection(pool, pool.id(1))
                .inspector()
                .surveyFrom(pool.id(0), seen -> done.accept(Objects.requireNonNull(seen))));
    }

    private static InspectService inspection(Pool pool, int node) {
        return pool.at(node).node().inspection();
    }
}

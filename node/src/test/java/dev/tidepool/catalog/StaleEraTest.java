package dev.tidepool.catalog;

import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cell.Action;
import org.junit.jupiter.api.Test;

/** Creations by a party whose roster lacks the last restore. */
class StaleEraTest {
    private static final long ERA = 1_800_000_000_000_000L;
    private static final int SHARDS = 4;

    private final World world = World.founded(1, 9, SHARDS);

    @Test
    void aVolumeOfAnyShardBeginsInTheLatestEra() {
        world.created("deleted");
        world.answer(world.volumes(), "deleted", new Action.Delete());
        assertThat(begin(ERA)).isZero();
        assertThat(begin(ERA - 9)).as("a late copy of an earlier one").isZero();

        assertThat(world.created("deleted").record().epoch()).isEqualTo(ERA);
        assertThat(world.createAll(World.some(40)))
                .map(creation -> creation.route().record().epoch())
                .containsOnly(ERA);
    }

    @Test
    void aSilentShardIsCounted() {
        world.shard(0)
                .nodes()
                .subList(0, 4)
                .forEach(node -> world.member(node).host().kill());
        assertThat(begin(ERA)).isPositive();
    }

    private int begin(long firstEpoch) {
        return world.<Integer>await(
                done -> world.volumes().catalog().beginEra(SHARDS, firstEpoch, SECOND, done::accept));
    }
}

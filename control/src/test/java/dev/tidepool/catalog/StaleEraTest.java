package dev.tidepool.catalog;

import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.Amendment;
import dev.tidepool.cell.Location;
import dev.tidepool.rpc.Priority;
import java.util.List;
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
    void aCreatorThatHasNotReadTheEraGetsNoName() {
        begin(ERA);
        var cell = new Location(77, 0, world.shard(0).nodes());

        assertThat(amend(new Amendment.Claim("lost", 0, 1, cell)).answer()).isNull();
        assertThat(world.entry("lost").location()).isNull();
        assertThat(world.created("lost").record().epoch())
                .as("the name is not spoiled")
                .isEqualTo(ERA);
    }

    @Test
    void norDoesItsRefusedRecoveryFreeTheName() {
        long old = world.created("sealed").cell();
        begin(ERA);
        var cell = new Location(77, 0, world.shard(0).nodes());
        var claim = new Amendment.Claim("sealed", world.entry("sealed").version(), ERA - 1, cell);
        assertThat(amend(new Amendment.Bury("sealed", old, ERA - 2, 0), claim).answer())
                .isNull();
        assertThat(world.entry("sealed").names(old)).isTrue();
    }

    private CatalogReply<Entries> amend(Amendment... amendments) {
        return world.await(done -> world.volumes().catalog().amend(List.of(amendments), Priority.CLIENT, SECOND, done));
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

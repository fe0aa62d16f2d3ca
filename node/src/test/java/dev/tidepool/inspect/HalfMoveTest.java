package dev.tidepool.inspect;

import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.catalog.Catalog;
import dev.tidepool.repair.HalfMove;
import dev.tidepool.repair.Pool;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What an operator is told of a move that is decided and not installed. */
class HalfMoveTest {
    private final Pool pool = new Pool(1, 24, 6, 1, 1);
    private final HalfMove move =
            new HalfMove(pool, pool.newest(pool.routes.get(0).cell()));
    private final int bystander = pool.running.keySet().stream()
            .filter(node -> !move.former.contains(node) && !move.newcomers.contains(node))
            .findFirst()
            .orElseThrow();

    @Test
    void statusIsNotHealthyUntilTheMoveEnds() {
        pool.clock.runFor(20 * SECOND);
        StatusReport during = InspectTest.status(pool, bystander);
        assertThat(during.healthy()).isFalse();
        assertThat(during.cannotSee()).anyMatch(spot -> spot.contains("cannot hand them to their new members"));

        pool.network.heal();
        pool.clock.runFor(20 * SECOND);
        assertThat(InspectTest.status(pool, bystander).healthy()).isTrue();
    }

    @Test
    void explainAsksTheFormerMembers() {
        publishNewLocation();

        assertThat(InspectTest.explain(pool, bystander, "v0").finding()).isEqualTo(Explanation.Finding.CAN_COMMIT);
    }

    @Test
    void explainAdvisesNoRecoveryWhileTheFormerMembersAreSilent() {
        publishNewLocation();
        pool.network.cut(move.former::contains, List.of(bystander)::contains);

        Explanation explanation = InspectTest.explain(pool, bystander, "v0");

        assertThat(explanation.finding()).isEqualTo(Explanation.Finding.CANNOT_COMMIT);
        assertThat(explanation.members()).allMatch(member -> member.detail().contains("waits for a former member"));
        assertThat(explanation.toString()).doesNotContain("recover");
    }

    /** As a former member of 0.5.0 does. */
    private void publishNewLocation() {
        Catalog catalog = pool.at(bystander).node().catalog();
        catalog.publish("v0", move.decided.location(), result -> {});
        pool.clock.runFor(3 * SECOND);
    }
}

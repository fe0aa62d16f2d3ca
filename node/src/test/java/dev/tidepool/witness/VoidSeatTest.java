package dev.tidepool.witness;

import static dev.tidepool.consensus.Standing.CURRENT;
import static dev.tidepool.consensus.Standing.SUSPECT;
import static dev.tidepool.consensus.Standing.UNWITNESSED;
import static dev.tidepool.consensus.Standing.VOID;
import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.CellState;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Why a node whose seat is void cannot stand in as a seventh answer, even with all its rows. See journal/void-seat.md. */
class VoidSeatTest extends RejoinStories {
    private static final List<String> MEMBERS = List.of("A", "B", "C", "D", "E", "F", "G");

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theSevenRunningDisksLookTheSameWhetherOrNotAWriteWasConfirmed(boolean confirmed) {
        beginUnanchored(1);
        Runnable putOriginalBack = pool.replaceWithClone(node("G"));
        pool.clock.runFor(5 * SECOND);
        pool.network.cut(nodes("AB")::contains, to -> to > 0);
        pool.network.cut(from -> from < 0, nodes("DEF")::contains);
        pool.clock.runFor(2 * SECOND);
        CellState before = pool.newest(cell);
        if (confirmed) {
            image(nodes("ABC"));
            pool.drive(before, new Action.Promote("s0", 1));
        }
        nodes("ABC").forEach(pool::losePower);
        pool.network.cut(from -> from < 0, to -> true);
        pool.clock.runFor(10 * MS); // Or the write's last packets would reach the original.
        putOriginalBack.run();
        pool.clock.runFor(30 * SECOND);
        pool.network.heal();
        images.forEach((node, image) -> pool.storage(node).disk().restore(image));
        start("ABC");
        pool.clock.runFor(70 * SECOND);

        assertThat(MEMBERS)
                .map(this::standing)
                .containsExactly(SUSPECT, SUSPECT, UNWITNESSED, CURRENT, CURRENT, CURRENT, VOID);
        for (String member : MEMBERS) {
            assertThat(replicas(member).state(cell)).isEqualTo(before);
            assertThat(replicas(member).pledge(before).vote()).isNull();
        }
        assertThat(commits(0)).isFalse();
    }
}

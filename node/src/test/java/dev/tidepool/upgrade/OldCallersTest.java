package dev.tidepool.upgrade;

import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.inspect.Roll;
import dev.tidepool.inspect.Sighting;
import dev.tidepool.inspect.StatusReport;
import dev.tidepool.inspect.UpgradeStatus;
import dev.tidepool.repair.Pool;
import dev.tidepool.roster.Protocol;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.rpc.Nothing;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.testing.Medium;
import dev.tidepool.testing.SimHost;
import dev.tidepool.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OldCallersTest {
    private static final String OLD = "a program with the cluster file at 127.0.1.7";

    private final Pool pool = Pool.heldAt(Protocol.OLDEST, 1, 9, 3, 1);
    private final List<Integer> ids = pool.at(pool.id(0)).node().roster().view().nodeIds();
    private final SimHost oldClient = pool.network.start(-7);

    @Test
    @Medium
    void theLevelNeverRisesUnasked() {
        pool.change(new RosterChange().holdUpgrade(false));
        callEvery45Seconds(2);
        assertThat(status().oldCallers()).containsExactly(OLD);

        pool.clock.runFor(600 * SECOND);
        assertThat(status().protocol()).isEqualTo(Protocol.OLDEST);
        assertThat(status().advice()).anyMatch(line -> line.contains("tidepool upgrade finish"));
    }

    @Test
    void onceItHasRisenACallerOfTheLastReleaseIsRefusedAndNamed() {
        pool.change(new RosterChange().finishUpgrade());
        pool.clock.runFor(15 * SECOND);
        assertThat(report().healthy()).isTrue();

        assertThat(askAs(Protocol.V6)).containsExactly("refusal");
        pool.clock.runFor(5 * SECOND);
        assertThat(status().finished()).isTrue();
        assertThat(status().advice()).singleElement().asString().contains(OLD, "cannot fail over");
        assertThat(report().healthy()).isFalse();
    }

    @Test
    void aFinishThatWasFollowedByAHoldRaisesNothing() {
        pool.kill(ids.get(1));
        pool.change(new RosterChange().finishUpgrade());
        pool.change(new RosterChange().holdUpgrade(true));
        pool.start(ids.get(1));
        pool.clock.runFor(200 * SECOND);

        assertThat(status().protocol()).isEqualTo(Protocol.OLDEST);
    }

    @ParameterizedTest
    @ValueSource(ints = {Protocol.V5, Protocol.V6})
    void aCallerBelowTheOldestLevelIsRefusedAndNamed(int level) {
        assertThat(askAs(level)).containsExactly(level < Protocol.OLDEST ? "refusal" : "answer");
        assertThat(status().oldCallers()).containsExactly(OLD);
    }

    private List<String> askAs(int level) {
        oldClient.poseAs(level);
        var heard = new ArrayList<String>();
        new Rpc(oldClient, oldClient, new SplittableRandom(1))
                .askOrElse(
                        ids.get(5),
                        VersionReply.METHOD,
                        Priority.CLIENT,
                        Nothing.NOTHING,
                        SECOND,
                        reply -> heard.add(reply == null ? "silence" : "answer"),
                        () -> heard.add("refusal"));
        pool.clock.runFor(2 * SECOND);
        return heard;
    }

    /** In the envelope of level 4, and not to the node that raises the level. */
    private void callEvery45Seconds(int times) {
        for (int i = 0; i < times; i++) {
            pool.clock.runFor(44 * SECOND);
            oldClient.send(
                    ids.get(5),
                    new WireWriter()
                            .int8(VersionReply.METHOD.code())
                            .varint(2)
                            .int64(1)
                            .toArray());
            pool.clock.runFor(SECOND);
        }
    }

    /** Through a message, as for `status --from`. */
    private StatusReport report() {
        Sighting sighting = pool.await(
                done -> pool.at(ids.get(0)).node().inspection().inspector().surveyFrom(ids.get(2), done));
        Roll roll = Roll.of(pool.at(ids.get(0)).node().roster().view());
        return StatusReport.of(null, roll, sighting, List.of(), 0);
    }

    private UpgradeStatus status() {
        return report().upgrade();
    }
}

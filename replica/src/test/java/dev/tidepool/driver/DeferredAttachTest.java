package dev.tidepool.driver;

import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.Transaction;
import dev.tidepool.cell.Verdict;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.member.Bars;
import dev.tidepool.wire.Bytes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** One client has a promote and an attach for the same volume, and members defer the attach. */
@ParameterizedClass
@EnumSource(OneCell.Path.class)
class DeferredAttachTest {
    private static final Request ATTACH = request(new Action.Attach("east", 1, "north"));
    private static final Request SWITCHOVER = request(new Action.Switchover("east", 1));
    private static final Request PROMOTE = request(new Action.Promote("east", 1));

    @Parameter
    private OneCell.Path path;

    static Stream<Request> changes() {
        return Stream.of(ATTACH, SWITCHOVER).flatMap(each -> Stream.of(each, each.withKey(new Request.Key(7, 1))));
    }

    @ParameterizedTest
    @MethodSource("changes")
    void thePromotePassesAndTheAttachIsThenRefused(Request change) {
        var scene = new Scene(1, 7);
        scene.submit(change, PROMOTE);
        scene.runFor(100 * MS);
        assertThat(scene.verdictOf(PROMOTE)).isEqualTo(Verdict.OK);

        scene.stopDeferring();
        assertThat(scene.verdictOf(change)).isEqualTo(Verdict.REFUSED);
        assertThat(scene.record()).isEqualTo(new VolumeRecord(2, "east", null));
    }

    @Test
    void anAttachOutlivesARefusedPromoteAndLaterWritesStayBehindIt() {
        var scene = new Scene(1, 7);
        Request put = request(Transaction.put("east", 2, Bytes.utf8("k"), Bytes.utf8("v")));
        Request early = request(new Action.Promote("east", 9));
        scene.submit(ATTACH, put, early);
        scene.runFor(100 * MS);
        assertThat(scene.outcomes).containsOnlyKeys(early);
        if (path == OneCell.Path.PROPOSER) {
            assertThat(scene.verdictOf(early)).isEqualTo(Verdict.REFUSED);
        } else {
            // Behind other writes it is tried with no read, and a late copy of that try could be granted.
            assertThat(scene.outcomes.get(early).reason()).isEqualTo(Outcome.Reason.EARLY);
        }

        scene.stopDeferring();
        assertThat(scene.verdictOf(ATTACH)).isEqualTo(Verdict.OK);
        assertThat(scene.verdictOf(put)).isEqualTo(Verdict.OK);
        assertThat(scene.record()).isEqualTo(new VolumeRecord(2, "east", "north"));
    }

    @Test
    void anAttachThatFollowsAPromoteDoesNotHoldItUp() {
        var scene = new Scene(1, 7);
        Request next = request(new Action.Attach("east", 2, "north"));
        scene.submit(PROMOTE, next);
        scene.runFor(100 * MS);
        assertThat(scene.verdictOf(PROMOTE)).isEqualTo(Verdict.OK);

        scene.stopDeferring();
        assertThat(scene.verdictOf(next)).isEqualTo(Verdict.OK);
        assertThat(scene.record()).isEqualTo(new VolumeRecord(3, "east", "north"));
    }

    @Test
    void aPromoteStaysBehindAnAttachThatNobodyDefers() {
        var scene = new Scene(1, 0);
        Request next = request(new Action.Promote("north", 2));
        scene.submit(ATTACH, next);
        scene.runFor(100 * MS);
        assertThat(scene.verdictOf(next)).isEqualTo(Verdict.OK);
    }

    /** The votes of the others may be late, so that the attach is decided while the promote tries to pass. */
    @ParameterizedTest
    @MethodSource("changes")
    void exactlyOneIsGrantedWhileAMinorityDefers(Request change) {
        var winners = new ArrayList<Request>();
        for (int seed = 0; seed < 300; seed++) {
            var scene = new Scene(seed, 1 + seed % 3);
            scene.cell.network.delay(MS / 10, 20 * MS);
            scene.cell.network.loss(0.1);
            scene.submit(change);
            scene.runFor(seed % 50 * MS);
            scene.submit(PROMOTE);
            scene.runFor(OneCell.TIMEOUT_NS);

            Request winner = scene.record().secondary() == null ? PROMOTE : change;
            for (Request each : List.of(change, PROMOTE)) {
                assertThat(scene.verdictOf(each))
                        .as("seed %d", seed)
                        .isEqualTo(each.equals(winner) ? Verdict.OK : Verdict.REFUSED);
            }
            winners.add(winner);
        }
        assertThat(winners).contains(change);
        assertThat(winners.contains(PROMOTE) || path == OneCell.Path.ANCHOR)
                .as("the promote won a race")
                .isTrue();
    }

    private static Request request(Action action) {
        return Request.of(action, OneCell.TIMEOUT_NS);
    }

    private final class Scene {
        final OneCell cell;
        final Map<Request, Outcome> outcomes = new HashMap<>();
        private final List<Bars> bars = new ArrayList<>();
        private final OneCell.Client client;

        Scene(long seed, int deferring) {
            cell = new OneCell(seed, path, (replicas, disk, dispatcher) -> bars.add(replicas.bars()));
            bars.subList(0, deferring).forEach(each -> each.deferUntil(() -> false));
            client = cell.client();
        }

        void submit(Request... requests) {
            for (Request request : requests) {
                client.submit(request, outcome -> outcomes.put(request, outcome));
            }
        }

        void runFor(long timeNs) {
            cell.clock.runFor(timeNs);
        }

        void stopDeferring() {
            bars.forEach(each -> each.deferUntil(() -> true));
            runFor(SECOND);
        }

        Verdict verdictOf(Request request) {
            if (outcomes.get(request) instanceof Outcome.Answered answered) {
                return answered.result().verdict();
            }
            throw new AssertionError(request.action() + " has no answer, but " + outcomes.get(request));
        }

        VolumeRecord record() {
            return ((Outcome.Answered) client.run(Transaction.READ)).state().record();
        }
    }
}

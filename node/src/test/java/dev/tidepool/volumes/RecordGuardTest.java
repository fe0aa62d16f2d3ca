package dev.tidepool.volumes;

import static dev.tidepool.driver.Outcome.Reason.ROLLED_BACK;
import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.Transaction;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.creation.Creation;
import dev.tidepool.creation.Creator;
import dev.tidepool.creation.NewVolume;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.inspect.StatusReport;
import dev.tidepool.repair.Pool;
import dev.tidepool.rpc.Priority;
import dev.tidepool.testing.Medium;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class RecordGuardTest {
    private static final VolumeRecord GRANTED = new VolumeRecord(2, "s1", null);
    private static final Request KEYED_PROMOTE =
            Request.of(new Action.Promote("s1", 1), 3 * SECOND).withKey(new Request.Key(9, 1));

    private final Pool pool = new Pool(1, 7, 7, 1, 1);
    private final List<Integer> nodes = pool.members(0);
    private final GuardedClient client = new GuardedClient(pool, -2, null);
    private final GuardedClient other = new GuardedClient(pool, -3, null);

    @Test
    void answersThatOvertakeEachOtherAreAllPassedOn() {
        var outcomes = new ArrayList<Outcome>();
        for (int i = 0; i < 2_000; i++) {
            GuardedClient asker = i % 3 == 0 ? other : client;
            long epoch =
                    Objects.requireNonNull(asker.volumes.newestRecord("v0")).epoch();
            Action action = i % 7 == 0 ? new Action.Promote("s0", epoch) : Transaction.READ;
            asker.volumes.submit("v0", Request.of(action, 3 * SECOND), outcomes::add);
            pool.clock.runFor(SECOND / 5_000);
        }
        pool.clock.runFor(5 * SECOND);

        assertThat(recordOf(client.run(Transaction.READ)).epoch()).isGreaterThan(20);
        assertThat(outcomes).hasSize(2_000).noneMatch(outcome -> outcome.reason() == ROLLED_BACK);
    }

    @Test
    void aRetriedGrantGetsItsFirstAnswerEvenFromAMemberThatIsBehind() {
        client.run(KEYED_PROMOTE);
        pool.clock.runFor(SECOND);
        int behind = nodes.get(0);
        pool.network.cut(party -> party != behind, party -> party == behind);
        client.run(new Action.Promote("s1", 2));
        client.restart();
        pool.network.heal();
        nodes.subList(1, 7).forEach(node -> pool.at(node).host().pause());
        pool.clock.after(
                SECOND / 10,
                () -> nodes.subList(1, 7).forEach(node -> pool.at(node).host().resume()));

        assertThat(recordOf(client.run(KEYED_PROMOTE))).isEqualTo(GRANTED);
        assertThat(client.logged).isEmpty();
    }

    @Test
    void aNameThatIsDeletedAndCreatedAgainIsNoRollback() {
        client.run(KEYED_PROMOTE);
        recreate();
        client.restart();

        assertThat(recordOf(client.run(Transaction.READ))).isEqualTo(new VolumeRecord(4, "s3", "s1"));
    }

    @Test
    void aDeletedVolumeThatComesBackIsOneEvenAfterARestart() {
        Runnable rollBack = takeImages();
        recreate();
        client.run(Transaction.READ);
        rollBack.run();

        assertThat(client.run(Transaction.READ).reason()).isEqualTo(ROLLED_BACK);
        client.restart();
        assertThat(client.run(Transaction.READ).reason()).isEqualTo(ROLLED_BACK);
    }

    @Test
    void aServerIsNotToldThatItHasNoCopyOrThatItsEpochIsToCome() {
        Runnable rollBack = takeImages();
        client.run(new Action.Attach("s0", 1, "s2"));
        var s2 = new GuardedClient(pool, -4, "s2");
        rollBack.run();

        Request promote = Request.of(new Action.Promote("s2", 2), 3 * SECOND);
        for (Request request : List.of(promote, promote.withKey(new Request.Key(8, 1)))) {
            for (GuardedClient asker : List.of(s2, client)) {
                asker.restart();
                assertThat(asker.run(request))
                        .isInstanceOf(Outcome.Unknown.class)
                        .returns(ROLLED_BACK, Outcome::reason);
            }
        }
    }

    @Test
    @Medium
    void theAlarmLastsUntilAnOperatorHasRaisedTheEpochAndThenEnds() {
        Runnable rollBack = takeImages();
        client.run(KEYED_PROMOTE);
        client.run(new Action.Promote("s1", 2));
        rollBack.run();
        client.restart();
        client.run(Transaction.READ);
        pool.clock.runFor(600 * SECOND);

        StatusReport status = client.status();
        assertThat(status.healthy()).isFalse();
        assertThat(status.advice().get(0).text())
                .contains(
                        "at 127.0.1.2 saw v0 in epoch 3 with primary s1, but the cluster now has epoch 1 with primary s0");
        assertThat(client.logged).hasSize(1);

        for (int epoch = 1; epoch <= 3; epoch++) {
            pool.answer(0, new Action.Promote("s1", epoch));
        }
        assertThat(recordOf(client.run(Transaction.READ))).isEqualTo(new VolumeRecord(4, "s1", null));
        pool.clock.runFor(190 * SECOND);
        assertThat(client.status().rollbacks()).isEmpty();
    }

    @Test
    void aClientThatIsToldToForgetTakesTheClustersWord() {
        Runnable rollBack = takeImages();
        client.run(KEYED_PROMOTE);
        pool.clock.runFor(30 * SECOND); // Or the client would still hold the decision, and teach it to the nodes again.
        rollBack.run();
        client.volumes.forget();

        assertThat(recordOf(client.run(Transaction.READ)).epoch()).isEqualTo(1);
    }

    @Test
    void aReportCannotAddLinesOrEscapesToTheStatus() {
        var forged = new Rollback("v0\n\u001b[2J", GRANTED, GRANTED);
        pool.client.ask(nodes, Rollback.METHOD, Priority.CLIENT, forged, SECOND, reply -> {});
        pool.clock.runFor(2 * SECOND);

        assertThat(client.status().rollbacks()).isEmpty();
    }

    private void recreate() {
        other.run(new Action.Delete());
        var creator =
                new Creator(pool.client, pool.at(nodes.get(0)).node().roster().view());
        pool.<Creation>await(done -> creator.create(new NewVolume("v0", "s3", "s1"), done));
    }

    /** Returns what puts every node back on the image of its disk. */
    private Runnable takeImages() {
        var images =
                nodes.stream().map(node -> pool.storage(node).disk().snapshot()).toList();
        return () -> {
            nodes.forEach(pool::losePower);
            nodes.forEach(node -> pool.storage(node).disk().restore(images.get(nodes.indexOf(node))));
            nodes.forEach(pool::start);
            pool.clock.runFor(10 * SECOND);
        };
    }

    private static VolumeRecord recordOf(Outcome outcome) {
        assertThat(outcome.reason()).isNull();
        return ((Outcome.Answered) outcome).result().record();
    }
}

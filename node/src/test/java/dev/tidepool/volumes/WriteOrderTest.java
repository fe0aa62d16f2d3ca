package dev.tidepool.volumes;

import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.catalog.Contacts;
import dev.tidepool.cell.Action;
import dev.tidepool.cell.Transaction;
import dev.tidepool.cell.Verdict;
import dev.tidepool.creation.Creation;
import dev.tidepool.creation.Creator;
import dev.tidepool.creation.NewVolume;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.repair.Pool;
import dev.tidepool.roster.RosterView;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.testing.SimHost;
import dev.tidepool.wire.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One client's overlapping writes to v0, which is on s0 and s1. */
class WriteOrderTest {
    private static final int CLIENT = -2;
    private static final Bytes KEY = Bytes.utf8("k");

    private final Pool pool = new Pool(1, 14, 7, 1, 1);
    private final RosterView roster = pool.at(pool.id(0)).node().roster().view();
    private final SimHost host = pool.network.start(CLIENT);
    private final Volumes client = new Volumes(
            new Rpc(host, host, new SplittableRandom(1)), Contacts.among(roster::nodeIds, roster::node, null));
    private final List<Outcome> outcomes = new ArrayList<>();

    @Test
    void writesThatWaitForALookUpKeepTheirOrder() {
        for (int i = 0; i < 40; i++) {
            if (i % 4 == 0) {
                pool.clock.runFor(SECOND);
                client.forget();
            }
            submit(Transaction.cas(KEY, i == 0 ? Bytes.EMPTY : Bytes.utf8("" + i), Bytes.utf8("" + (i + 1))), SECOND);
        }
        assertAllGranted(40);
    }

    @Test
    void aWriteDoesNotPassAnAttachWhoseServerIsBeingSought() {
        submit(Transaction.READ, SECOND);
        pool.clock.runFor(SECOND);
        submit(new Action.Attach("s0", 1, "s2"), SECOND);
        submit(Transaction.put("s0", 2, KEY, KEY), SECOND);
        assertAllGranted(3);
    }

    @Test
    void aPromoteTakesEarlierWritesAlongAndLaterOnesFollowIt() {
        submit(Transaction.put("s0", 1, KEY, KEY), SECOND);
        submit(new Action.Promote("s0", 1), SECOND);
        submit(Transaction.put("s0", 2, KEY, KEY), SECOND);
        assertAllGranted(3);
    }

    @Test
    void aWriteBehindAnAttachEndsAtItsOwnTimeoutAndAPromoteDoesNotWait() {
        submit(Transaction.READ, SECOND);
        pool.clock.runFor(SECOND);
        pool.network.isolate(party -> party == CLIENT);
        submit(new Action.Attach("s0", 1, "s2"), 10 * SECOND);
        submit(Transaction.put("s0", 2, KEY, KEY), 50 * MS);
        pool.clock.runFor(51 * MS);
        assertThat(outcomes).hasSize(2).last().isInstanceOf(Outcome.NotApplied.class);

        pool.network.heal();
        submit(new Action.Promote("s0", 1), SECOND);
        pool.clock.runFor(50 * MS);
        assertThat(client.route("v0")).extracting(route -> route.record()).hasFieldOrPropertyWithValue("epoch", 2L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void writesKeepTheirOrderOnTheWayToTheNamesNextVolume(boolean endWithAPromote) {
        for (int life = 0; life < 20; life++) {
            submit(Transaction.READ, SECOND);
            pool.clock.runFor(SECOND);
            delete();
            long epoch = Objects.requireNonNull(pool.await(this::create).route())
                    .record()
                    .epoch();
            outcomes.clear();
            for (int i = 0; i < 12; i++) {
                submit(i == 11 && endWithAPromote ? new Action.Promote("s0", epoch) : step(i, epoch), SECOND);
                pool.clock.runFor(MS / 5);
            }
            assertAllGranted(12);
        }
    }

    @Test
    void noWriteMissesAVolumeThatAnEarlierOneHasFound() {
        for (int life = 0; life < 60; life++) {
            delete();
            client.forget();
            pool.network.lossAround(party -> party == CLIENT, 0.3);
            var answered = new TreeMap<Integer, Boolean>();
            create(done -> {});
            for (int i = 0; i < 12; i++) {
                int place = i;
                client.submit(
                        "v0",
                        Request.of(Transaction.cas(KEY, Bytes.EMPTY, KEY), 60 * SECOND),
                        outcome -> answered.put(place, outcome instanceof Outcome.Answered));
                pool.clock.runFor(MS);
            }
            pool.network.lossAround(party -> false, 0);
            pool.clock.runFor(3 * SECOND);
            assertThat(List.copyOf(answered.values())).hasSize(12).isSorted();
        }
    }

    /** It is granted only right after the one before it, and in this epoch. */
    private static Action step(int number, long epoch) {
        return number % 2 == 0
                ? Transaction.put("s0", epoch, KEY, Bytes.utf8("" + number))
                : Transaction.cas(KEY, Bytes.utf8("" + (number - 1)), Bytes.utf8("" + number));
    }

    private void delete() {
        pool.<Outcome>await(
                done -> pool.at(pool.id(0)).node().submit("v0", Request.of(new Action.Delete(), SECOND), done));
    }

    private void create(Consumer<Creation> done) {
        new Creator(pool.client, roster).create(new NewVolume("v0", "s0", "s1"), done);
    }

    private void submit(Action action, long timeoutNs) {
        client.submit("v0", Request.of(action, timeoutNs), outcomes::add);
    }

    private void assertAllGranted(int count) {
        pool.clock.runFor(SECOND);
        assertThat(outcomes)
                .hasSize(count)
                .map(outcome -> ((Outcome.Answered) outcome).result().verdict())
                .containsOnly(Verdict.OK);
    }
}

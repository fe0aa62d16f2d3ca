package dev.tidepool.inventory;

import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.catalog.ShardMap;
import dev.tidepool.cell.Action;
import dev.tidepool.cell.Transaction;
import dev.tidepool.creation.Creator;
import dev.tidepool.creation.NewVolume;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.inventory.ServerChange.Status;
import dev.tidepool.repair.Pool;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.roster.RosterView;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.testing.Medium;
import dev.tidepool.testing.SimHost;
import dev.tidepool.volumes.Volumes;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Bars of s2 while volumes keep changing. */
@Medium
class BusyBarTest {
    private final Pool pool = new Pool(1, 9, 3, 1, 1);
    private final RosterView roster =
            pool.at(pool.members(0).get(0)).node().roster().view();
    private final Volumes volumes = new Volumes(pool.client, new ShardMap(roster, null));
    private final Creator creator = new Creator(pool.client, roster);
    private int changes;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aBarSucceedsWhileNamesAreDeletedAndCreatedAgain(boolean oneIsDead) {
        for (int i = 0; i < 16; i++) {
            keepReusing("r" + i);
        }
        assertBarsSucceed(oneIsDead, 2 * MS);
    }

    @Test
    void andWhileADeadNodesVolumeTakesMoreWritesThanItKeepsReceipts() {
        for (int i = 0; i < 200; i++) {
            keepWriting(volumes);
        }
        assertBarsSucceed(true, 2 * MS);
    }

    /** The volume drops the receipts of each read before the closing that follows it arrives. */
    @Test
    void alsoIfItTakesThatManyInEachRoundTrip() {
        for (int i = 0; i < 200; i++) {
            keepWriting(volumes);
        }
        DirectInventory inventory = inventoryAt(20 * MS);
        assertBarSucceeds(inventory);
        killAMember();
        assertBarSucceeds(inventory);
    }

    @Test
    void andFromFarAwayWhileRivalsWriteToOneVolume() {
        var rival = new Volumes(pool.client, new ShardMap(roster, null));
        for (int i = 0; i < 50; i++) {
            keepWriting(volumes);
            keepWriting(rival);
        }
        assertBarsSucceed(false, 20 * MS);
    }

    /** The creator is paused at each point of its work, and goes on at each point of the bar's. */
    @Test
    void aCreationOnTheServerThatWinsItsNameMeanwhileIsHandedOver() {
        DirectInventory inventory = inventoryOn(pool.client);
        SimHost host = pool.network.start(-9);
        var late = new Creator(new Rpc(host, host, new SplittableRandom(1)), roster);
        for (int pauseMs = 0; pauseMs < 12; pauseMs++) {
            for (int resumeMs = 0; resumeMs < 20; resumeMs++) {
                String name = pauseMs + "-" + resumeMs;
                late.create(new NewVolume(name, "s2", "s1"), created -> {});
                pool.clock.runFor(pauseMs * MS);
                host.pause();
                pool.clock.after(resumeMs * MS, host::resume);
                assertBarSucceeds(inventory);
                pool.clock.runFor(100 * MS);

                Outcome read = pool.await(done -> volumes.submit(name, Request.of(Transaction.READ, SECOND), done));
                if (!Listing.isGone(read)) {
                    assertThat(((Outcome.Answered) read).result().record().primary())
                            .as(name)
                            .isEqualTo("s1");
                }
                pool.<ServerChange>await(done -> inventory.unbar("s2", done));
            }
        }
    }

    private void keepWriting(Volumes writer) {
        write(writer, "v0", () -> keepWriting(writer));
    }

    private void keepReusing(String name) {
        Request delete = Request.of(new Action.Delete(), 10 * SECOND);
        creator.create(
                new NewVolume(name, "s0", "s1"),
                created -> write(volumes, name, () -> submit(volumes, name, delete, () -> keepReusing(name))));
    }

    private void write(Volumes writer, String name, Runnable then) {
        long nowUs = (pool.clock.nowNs() + pool.clock.wallOffsetNs()) / 1_000;
        var key = new Request.Key(pool.client.random().nextLong() | 1, nowUs);
        submit(writer, name, new Request(Transaction.REFUSAL, Priority.CLIENT, 10 * SECOND, key), then);
    }

    private void submit(Volumes writer, String name, Request request, Runnable then) {
        writer.submit(name, request, outcome -> {
            changes += outcome instanceof Outcome.Answered ? 1 : 0;
            then.run();
        });
    }

    private void assertBarsSucceed(boolean oneIsDead, long distanceNs) {
        if (oneIsDead) {
            killAMember();
        }
        DirectInventory inventory = inventoryAt(distanceNs);
        for (int i = 0; i < 5; i++) {
            pool.clock.runFor(50 * MS);
            int before = changes;
            assertBarSucceeds(inventory);
            assertThat(changes).isGreaterThan(before);
        }
    }

    private void assertBarSucceeds(DirectInventory inventory) {
        ServerChange barred = pool.await(done -> inventory.bar("s2", done));
        assertThat(barred.status()).as(barred.message()).isEqualTo(Status.OK);
    }

    private void killAMember() {
        pool.change(new RosterChange().stopRepair(true));
        pool.kill(pool.members(0).get(6));
    }

    private DirectInventory inventoryAt(long distanceNs) {
        SimHost host = pool.network.start(-9);
        pool.network.distance(-9, distanceNs);
        return inventoryOn(new Rpc(host, host, new SplittableRandom(1)));
    }

    private DirectInventory inventoryOn(Rpc rpc) {
        return new DirectInventory(rpc, new ShardMap(roster, null), roster::nodes, roster.nodeIds(), node -> {});
    }
}

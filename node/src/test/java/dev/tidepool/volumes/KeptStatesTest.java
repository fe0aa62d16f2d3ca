package dev.tidepool.volumes;

import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.catalog.Contacts;
import dev.tidepool.cell.Action;
import dev.tidepool.cell.Transaction;
import dev.tidepool.cell.Verdict;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.ProtocolMode;
import dev.tidepool.driver.Request;
import dev.tidepool.driver.Route;
import dev.tidepool.repair.Pool;
import dev.tidepool.wire.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Only a party that proposes keeps whole states. */
class KeptStatesTest {
    private static final int VOLUMES = 20;
    private static final int WRITES = 5;

    private final Pool pool = new Pool(1, 10, 4, 1, VOLUMES);
    private final Volumes client = new Volumes(
            pool.client,
            Contacts.among(() -> List.copyOf(pool.running.keySet()), node -> null, null),
            ProtocolMode.DEFAULT,
            Volumes.DEFAULT_CACHED_ROUTES);
    private final List<Outcome> outcomes = new ArrayList<>();

    @Test
    void idleRoutesGiveUpTheirStatesWhileOthersAreWrittenTo() {
        client.keepStatesWithin(10_000);
        pool.routes.forEach(client::hold);
        pool.routes.forEach(route -> write(route.name(), 0));
        pool.clock.runFor(10 * SECOND);

        assertThat(outcomes)
                .hasSize(VOLUMES * WRITES)
                .map(outcome -> ((Outcome.Answered) outcome).result().verdict())
                .containsOnly(Verdict.OK);
        assertThat(client.export())
                .hasSize(VOLUMES)
                .allMatch(route -> route.record() != null)
                .filteredOn(route -> route.state() != null)
                .hasSize(2);
    }

    /** Each epoch leaves a receipt with a record of its own, of some hundred bytes. */
    @Test
    void theRecordsOfOldEpochsCount() {
        client.keepStatesWithin(50_000);
        for (Route route : pool.routes) {
            client.hold(route);
            for (int i = 0; i < 64; i++) {
                VolumeRecord record = Objects.requireNonNull(client.newestRecord(route.name()));
                run(route.name(), new Action.Switchover(record.primary(), record.epoch()));
            }
        }
        assertThat(client.export()).filteredOn(route -> route.state() != null).hasSizeBetween(1, 4);
    }

    /** A value of one byte takes over 40 in memory. */
    @Test
    void soDoManySmallValues() {
        client.cacheAtMost(1_000_000);
        List<Bytes> keys =
                IntStream.range(0, 64).mapToObj(i -> Bytes.utf8("k" + i)).toList();
        for (Route route : pool.routes) {
            client.hold(route);
            for (Bytes key : keys) {
                run(
                        route.name(),
                        new Transaction(List.of(), keys, List.of(new Transaction.Write(key, Bytes.utf8("v")))));
            }
        }
        assertThat(client.export()).filteredOn(route -> route.state() != null).hasSizeBetween(1, 6);
    }

    private void run(String name, Action action) {
        outcomes.clear();
        client.submit(name, Request.of(action, 5 * SECOND), outcomes::add);
        pool.within(5 * SECOND, () -> !outcomes.isEmpty());
        assertThat(((Outcome.Answered) outcomes.get(0)).result().verdict()).isEqualTo(Verdict.OK);
    }

    private void write(String name, int done) {
        var next = Transaction.cas(Bytes.utf8("k"), valueAfter(done), valueAfter(done + 1));
        client.submit(name, Request.of(next, 5 * SECOND), outcome -> {
            outcomes.add(outcome);
            if (done + 1 < WRITES) {
                write(name, done + 1);
            }
        });
    }

    private static Bytes valueAfter(int writes) {
        return writes == 0 ? Bytes.EMPTY : Bytes.utf8(String.valueOf(writes).repeat(3_000));
    }
}

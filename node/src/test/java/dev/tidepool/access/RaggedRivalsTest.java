package dev.tidepool.access;

import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.Transaction;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.testing.Medium;
import dev.tidepool.wire.Bytes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The nodes cannot reach each other, and each caller reaches four members of its own. All times are simulated. */
class RaggedRivalsTest {
    private static final Bytes KEY = Bytes.utf8("k");
    private static final Action WRITE = new Transaction(List.of(), List.of(), List.of(new Transaction.Write(KEY, KEY)));

    /** A promise that counted the silence before its ferry as distance held the writer up for 3 s. */
    @ParameterizedTest
    @CsvSource({"0, 2000", "0.05, 5000"})
    @Medium
    void aPromoteHoldsUpNoWriterOrReaderForLong(double loss, int limitMs) {
        for (int seed = 1; seed <= 20; seed++) {
            var cluster = new Guarded(seed);
            var random = new Random(cluster.pool.random.nextLong());
            Guarded.Party primary = cluster.server("s0");
            primary.answer(WRITE);
            cluster.cutNodesFromEachOther();
            cluster.pool.network.loss(loss);
            var parties = List.of(cluster.server("s0"), primary, cluster.reader());
            var actions = List.of(new Action.Promote("s0", 1), WRITE, Transaction.READ);
            var outcomes = new ArrayList<Outcome>();
            for (int i = 0; i < parties.size(); i++) {
                var members = new ArrayList<>(cluster.members);
                Collections.shuffle(members, random);
                parties.get(i).reachOnly(members.subList(0, 4));
                parties.get(i).volumes.submit("v0", Request.of(actions.get(i), 10 * SECOND), outcomes::add);
            }
            cluster.pool.clock.runFor(limitMs * MS);

            assertThat(outcomes).as("seed " + seed).hasSize(3).allMatch(Outcome.Answered.class::isInstance);
        }
    }
}

package dev.tidepool.driver;

import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.Transaction;
import dev.tidepool.cell.Verdict;
import dev.tidepool.consensus.Ballot;
import dev.tidepool.consensus.Consensus;
import dev.tidepool.consensus.Prepare;
import dev.tidepool.member.Pledge;
import dev.tidepool.store.Table;
import dev.tidepool.wire.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No answer may contradict what the caller's own promote has done. */
class OwnPromoteTest {
    private static final Action PROMOTE = new Action.Promote("west", 1);
    private static final Action ATTACH = new Action.Attach("west", 2, "north");

    private final List<Outcome> outcomes = new ArrayList<>();

    @Test
    void aPromoteThatWasGrantedUnseenIsNotRefusedForTheSakeOfItsRepeat() {
        var cell = new OneCell(1);
        OneCell.Client first = cell.client();
        cell.network.cut(from -> true, to -> to == first.id);
        first.submit(PROMOTE, outcomes::add);
        cell.clock.runFor(20 * MS);

        OneCell.Client second = cell.client();
        assertGranted(second.run(PROMOTE));
        assertGranted(second.run(ATTACH));
        cell.clock.runFor(SECOND);
        cell.network.heal();
        cell.clock.runFor(5 * SECOND);
        assertThat(outcomes).singleElement().satisfies(OwnPromoteTest::assertGranted);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void anAttachIsNotJudgedByAStateFromBeforeThePromoteAheadOfIt(long seed) {
        var cell = new OneCell(seed, OneCell.Path.LEADER);
        OneCell.Client primary = cell.client();
        primary.run(Transaction.put("east", 1, Bytes.utf8("k"), Bytes.utf8("x".repeat(1_000))));
        cell.clock.runFor(SECOND);
        // Its promises force a second round, which begins after the attach has come.
        var rival = new Prepare(OneCell.CELL, 1, new Ballot(100_000, 2), 1, null, null, false);
        for (int node = 1; node <= 7; node++) {
            primary.ask(node, Consensus.PREPARE, rival);
        }

        cell.network.delay(MS, MS);
        OneCell.Client client = cell.client();
        client.submit(PROMOTE, outcomes::add);
        client.submit(ATTACH, outcomes::add);
        BooleanSupplier voted = () -> Pledge.decode(cell.disks.get(1).get(Table.PLEDGES, OneCell.CELL))
                        .vote()
                != null;
        assertThat(cell.clock.runUntil(voted, SECOND)).isTrue();
        // The caller misses the answer, and members that lose each other miss the decision.
        client.submit(Transaction.READ, read -> {});
        client.reachOnly();
        cell.clock.runFor(5 * MS);
        cell.network.heal();
        cell.clock.runFor(SECOND);
        assertThat(outcomes).hasSize(2).allSatisfy(OwnPromoteTest::assertGranted);
    }

    private static void assertGranted(Outcome outcome) {
        assertThat(((Outcome.Answered) outcome).result().verdict()).isEqualTo(Verdict.OK);
    }
}

package dev.tidepool.driver;

import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Condition;
import dev.tidepool.cell.Transaction;
import dev.tidepool.cell.Verdict;
import dev.tidepool.rpc.Priority;
import dev.tidepool.store.Table;
import dev.tidepool.wire.Bytes;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class OversizedTest {
    private final OneCell cell = new OneCell(1);
    private final OneCell.Client client = cell.client();
    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void aWriteThatCanNeverFitLeavesOnlyASmallVote() {
        Action put = Transaction.put("east", 1, Bytes.utf8("k"), Bytes.wrap(new byte[120_000]));
        var request = new Request(put, Priority.CLIENT, SECOND, new Request.Key(7, 1));
        var largest = new int[1];
        var verdicts = new Verdict[1];
        client.submit(
                request,
                outcome -> verdicts[0] = ((Outcome.Answered) outcome).result().verdict());
        cell.clock.runUntil(
                () -> {
                    byte[] pledge = cell.disks.get(7).get(Table.PLEDGES, OneCell.CELL);
                    largest[0] = Math.max(largest[0], pledge == null ? 0 : pledge.length);
                    return verdicts[0] != null;
                },
                SECOND);
        assertThat(verdicts[0]).isEqualTo(Verdict.TOO_LARGE);
        assertThat(largest[0]).isBetween(1_000, 9_000);
    }

    @Test
    void aTrimmedActionDoesWhatTheWholeOneWould() {
        CellState state = ((Outcome.Answered) cell.proposer().run(Transaction.READ)).state();
        int trimmed = 0;
        for (int i = 0; i < 5_000; i++) {
            List<Condition> conditions = Stream.<Condition>generate(() -> new Condition.Holds(key(), value()))
                    .limit(random.nextInt(3))
                    .toList();
            var action = new Transaction(
                    conditions,
                    List.of(key()),
                    Stream.generate(() -> new Transaction.Write(key(), value()))
                            .limit(1 + random.nextInt(4))
                            .toList());
            Action small = Oversized.trim(action, state.maxKeyBytes());
            trimmed += small.equals(action) ? 0 : 1;
            assertThat(small.applyTo(state)).isEqualTo(action.applyTo(state));
            state = action.applyTo(state).state();
        }
        assertThat(trimmed).isGreaterThan(1_000);
    }

    private Bytes key() {
        return Bytes.utf8(List.of("", "a", "b").get(random.nextInt(3)));
    }

    private Bytes value() {
        return Bytes.wrap(
                new byte[List.of(0, 0, 10, 4_000, 4_100, 8_188, 8_192, 20_000).get(random.nextInt(8))]);
    }
}

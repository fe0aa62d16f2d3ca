package dev.tidepool.driver;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.Transaction;
import dev.tidepool.driver.Crowd.Ended;
import dev.tidepool.testing.Slow;
import dev.tidepool.wire.Bytes;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Floods of all seven leaders at once, which pay for their own messages too. No member is idle enough to stand in. */
@Slow
class LeadersFloodTest {
    private static final int SECONDS = 4;
    private static final int FLOODED_CELLS = 3_000;

    private int values;
    private int promoted = FLOODED_CELLS;

    @ParameterizedTest
    @CsvSource({"300, true", "3000, true", "3000, false"})
    void callersStayWithTheAnchorsAndTheNodesStayUseful(int clients, boolean writes) {
        var crowd = new Crowd(1, clients, (lost, priority) -> {}, true);
        int ofOneNode = writes ? Crowd.WRITES_PER_SECOND : Crowd.CAPACITY_PER_SECOND;
        List<Ended> flood = crowd.stream(
                0,
                1_000 * SECONDS,
                SECONDS * 10 * ofOneNode,
                crowd::anyClient,
                () -> crowd.random.nextInt(FLOODED_CELLS),
                () -> writes
                        ? Transaction.put("east", 1, Bytes.utf8("k"), Bytes.utf8("v" + values++))
                        : Transaction.READ);
        List<Ended> promotes = crowd.stream(
                0, 1_000 * SECONDS, 200, crowd::anyClient, () -> promoted++, () -> new Action.Promote("west", 1));
        crowd.run();

        assertThat(Crowd.goodput(flood, SECONDS)).isGreaterThan(4L * ofOneNode);
        assertThat(flood).allMatch(each -> each.answered() || each.outcome().reason() == Outcome.Reason.OVERLOADED);
        assertThat(Crowd.percentileMs(promotes, 100)).isLessThan(500);
    }
}

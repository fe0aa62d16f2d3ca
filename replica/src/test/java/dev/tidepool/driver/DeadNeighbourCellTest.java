package dev.tidepool.driver;

import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cell.Location;
import dev.tidepool.cell.Transaction;
import java.util.List;
import org.junit.jupiter.api.Test;

class DeadNeighbourCellTest {
    @Test
    void aCellThatHasLeftTheDeadNodesIsFoundWhileAnotherIsStillAskedFor() {
        var cell = new OneCell(1);
        OneCell.Client client = cell.client();
        cell.moveTo(3, 4, 5, 6, 7, 8, 9);
        cell.kill(1, 2, 3, 4);
        var dead = new Route("dead", new Location(OneCell.CELL + 1, 0, List.of(1, 2, 3, 4, 10, 11, 12)), null);
        for (int second = 0; second < 30; second++) {
            cell.clock.after(second * SECOND, () -> client.submit(dead, Transaction.READ, outcome -> {}));
        }
        cell.clock.runFor(SECOND / 2);

        assertThat(client.run(Transaction.READ)).isInstanceOf(Outcome.Answered.class);
    }
}

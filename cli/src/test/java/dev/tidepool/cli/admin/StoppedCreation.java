package dev.tidepool.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Seat;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.consensus.Consensus;
import dev.tidepool.consensus.Install;
import dev.tidepool.consensus.Offer;
import java.time.Duration;
import java.util.List;

/** Leaves a cell that never claims its name. */
public final class StoppedCreation {
    private static final Duration PATIENCE = Duration.ofMinutes(1);

    private StoppedCreation() {}

    public static void leave(Operator operator, List<String> nodes, long cell, String name, String primary) {
        Connection connection = operator.connection;
        List<Integer> members = connection.meetAll(operator.members().named(nodes));
        List<Seat> seats =
                connection
                        .askEach(members, Consensus.OFFER, new Offer(List.of(cell), List.of()), PATIENCE)
                        .values()
                        .stream()
                        .map(granted -> granted.seats().get(0).orElseThrow())
                        .toList();
        var install = new Install(List.of(CellState.first(cell, seats, name, new VolumeRecord(1, primary, null))));
        assertThat(connection.askEach(members, Consensus.INSTALL, install, PATIENCE))
                .hasSize(Seat.PER_CELL);
    }
}

package dev.tidepool.repair.batch;

import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Membership;
import dev.tidepool.cell.Seat;
import dev.tidepool.cell.Transaction;
import dev.tidepool.consensus.Accept;
import dev.tidepool.consensus.Ballot;
import dev.tidepool.consensus.Vote;
import dev.tidepool.repair.Pool;
import dev.tidepool.wire.Bytes;
import dev.tidepool.wire.WireReader;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SeatChangeTest {
    private final Pool pool = new Pool(1, 8, 8, 1, 1);
    private final CellState first = pool.newest(pool.routes.get(0).cell());
    private final CellState before = after(first, replacing(first, 0, 1));
    private final Membership next = replacing(before, 3, 2);
    private final Accept accept =
            new Accept(before.cell(), before.slot() + 1, new Vote(new Ballot(2, 4), SeatChange.valueFor(next)), null);
    private final Step.AskChange ask = Step.AskChange.of(before.membership(), accept);
    private final Step.InstallChange install = Step.InstallChange.of(before.membership(), after(before, next));

    @Test
    void aNodeWithTheStateWorksOutTheVoteAndTheNextState() {
        assertThat(List.<Step>of(ask, install))
                .allMatch(step -> Step.read(new WireReader(step.encode())).equals(step));
        assertThat(ask.rebuild(before)).isEqualTo(accept);
        assertThat(install.rebuild(before)).isEqualTo(after(before, next));
        assertThat(install.rebuild(after(before, next))).isEqualTo(after(before, next));
    }

    @Test
    void aNodeWithAnyOtherStateWorksOutNothing() {
        CellState otherSeat = after(first, replacing(first, 0, 3));
        CellState hasTheNewcomer = after(first, replacing(first, 0, 2));
        CellState rivals = after(before, replacing(before, 3, 3));

        assertThat(List.of(first, otherSeat, hasTheNewcomer, rivals))
                .allMatch(own -> ask.rebuild(own) == null && install.rebuild(own) == null);
    }

    @Test
    void aMemberThatIsBehindIsSentTheWholeState() {
        int behind = pool.drivers(0).get(3);
        pool.kill(pool.drivers(0).get(4));
        pool.network.cut(party -> party < 0, node -> node == behind);
        for (int writes = 0; writes < 60 && pool.newest(first.cell()).generation() == 0; writes++) {
            pool.answer(0, Transaction.put("s0", 1, Bytes.utf8("k"), Bytes.utf8("v" + pool.clock.nowNs())));
            pool.clock.runFor(SECOND / 10);
        }
        pool.clock.runFor(SECOND / 10);

        assertThat(pool.at(behind).node().replicas().generation(first.cell())).isOne();
    }

    private static Membership replacing(CellState state, int position, int node) {
        var seats = new ArrayList<>(state.membership().seats());
        seats.set(position, new Seat(node, 1, 1));
        return new Membership(state.generation() + 1, seats);
    }

    private static CellState after(CellState state, Membership next) {
        return SeatChange.valueFor(next).applyTo(state);
    }
}

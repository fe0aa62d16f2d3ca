package dev.tidepool.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cell.Seat;
import dev.tidepool.wire.WireReader;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class BootsTest {
    private static final int INCARNATION = -7;
    private static final long SLOT = 3;

    private final Random random = new Random(1);
    private final Boot first = Boot.NONE.next(random);
    private final Boot second = first.next(random);
    private final Boot suspect = new Boot(second.count(), true);

    private static Boots.Claim claim(int node, Boot boot) {
        return new Boots.Claim(node, INCARNATION, boot);
    }

    private static AcceptorState reply(int node, Boots.Claim... known) {
        var seat = new Seat(node, INCARNATION, 1);
        return new AcceptorState(
                SLOT, null, seat, false, Ballot.NONE, null, false, null, false, new Boots(List.of(known)));
    }

    @Test
    void replyFromBeforeABootThatAnotherNamesIsDropped() {
        AcceptorState knowing = reply(2, claim(1, second));

        assertThat(Boots.countable(List.of(reply(1), knowing), SLOT, 0)).containsExactly(knowing);
        assertThat(Boots.countable(List.of(knowing, reply(1, claim(1, first))), SLOT, 0))
                .containsExactly(knowing);
    }

    @Test
    void latestBootCountsBesideMembersThatHaveNotHeardOfIt() {
        List<AcceptorState> replies = List.of(reply(1, claim(1, second)), reply(2, claim(1, first)), reply(3));

        assertThat(Boots.countable(replies, SLOT, 0)).isEqualTo(replies);
    }

    @Test
    void bootSaysNothingOfASeatOfAnotherIncarnation() {
        List<AcceptorState> replies = List.of(reply(1), reply(2, new Boots.Claim(1, INCARNATION + 1, first)));

        assertThat(Boots.countable(replies, SLOT, 0)).isEqualTo(replies);
    }

    @Test
    void rejoinedSeatThatIsBehindDoesNotCountInFull() {
        List<AcceptorState> counted =
                Boots.countable(List.of(reply(1, claim(1, first)), reply(2, claim(2, suspect)), reply(3)), SLOT + 1, 0);

        assertThat(counted).extracting(AcceptorState::suspect).containsExactly(true, true, false);
        assertThat(counted).extracting(AcceptorState::unwitnessed).containsExactly(true, false, false);
    }

    @Test
    void twoCopiesOfADiskDrawDifferentBoots() {
        assertThat(first.next(random)).isNotEqualTo(second).matches(other -> other.isAfter(first));
    }

    @Test
    void counterThatReadsNoBootsAllowsForEachRunThatMayBeAwake() {
        assertThat(reply(3).boots().doubt()).isEqualTo(Standing.CURRENT);
        assertThat(reply(3, claim(1, first), claim(2, first)).boots().doubt()).isEqualTo(Standing.UNWITNESSED);
        assertThat(reply(3, claim(1, suspect)).boots().doubt()).isEqualTo(Standing.SUSPECT);
        assertThat(reply(3, claim(1, suspect), claim(2, first)).boots().doubt()).isEqualTo(Standing.SUSPECT);
    }

    @Test
    void bootsSurviveTheWire() {
        AcceptorState sent = reply(3, claim(1, suspect), claim(2, second));

        assertThat(new WireReader(sent.encode()).whole(AcceptorState::read)).isEqualTo(sent);
    }
}

package dev.tidepool.legacy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.consensus.Ballot;
import org.junit.jupiter.api.Test;

class TakeoverClaimsTest {
    private final TakeoverClaims claims = new TakeoverClaims();

    @Test
    void theLatestClaimsAreFoundByCellAndEpoch() {
        assertThat(slotOf(0, 0)).isZero();
        for (int cell = 0; cell < 20_000; cell++) {
            claims.add(cell, 1, new TakeoverClaim(cell + 1L, Ballot.NONE));
        }
        claims.add(19_999, 1, new TakeoverClaim(7, Ballot.NONE));
        claims.add(19_999, 3, new TakeoverClaim(9, Ballot.NONE));

        assertThat(slotOf(19_999, 1)).isEqualTo(7);
        assertThat(slotOf(19_999, 2)).isZero();
        assertThat(slotOf(19_999, 3)).isEqualTo(9);
        assertThat(slotOf(3_618, 1)).isEqualTo(3_619);
        assertThat(slotOf(3_617, 1)).isZero();
    }

    private long slotOf(long cell, long epoch) {
        return claims.find(new TakeoverClaim.Question(cell, epoch)).slot();
    }
}

package dev.tidepool.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.consensus.Ballot;
import java.lang.reflect.Field;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class KernelRandomTest {
    @Test
    void copiesOfOneMemoryShareTheirPausesButNoIdOrBallot() throws ReflectiveOperationException {
        KernelRandom original = resumed();
        KernelRandom copy = resumed();
        assertThat(copy.nextLong(1_000_000_000)).isEqualTo(original.nextLong(1_000_000_000));
        assertThat(copy.nextLong()).isNotEqualTo(original.nextLong());
        assertThat(Ballot.draw(1, false, copy)).isNotEqualTo(Ballot.draw(1, false, original));
    }

    private static KernelRandom resumed() throws ReflectiveOperationException {
        var random = new KernelRandom();
        Field jitter = KernelRandom.class.getDeclaredField("jitter");
        jitter.setAccessible(true);
        jitter.set(random, new SplittableRandom(1));
        return random;
    }
}

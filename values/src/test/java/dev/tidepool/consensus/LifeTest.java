package dev.tidepool.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidepool.wire.WireReader;
import java.util.List;
import org.junit.jupiter.api.Test;

class LifeTest {
    private static final List<Life> IN_ORDER = List.of(
            Life.FIRST,
            new Life(0, 0, 0, 1),
            new Life(0, 0, 0, Long.MAX_VALUE),
            new Life(0, 0, 1L << 32, 0),
            new Life(0, 0, 1L << 32, 7),
            new Life(0, 0, 9L << 32, 1),
            new Life(1, -5, 0, 0),
            new Life(1, -5, 1L << 32, 3),
            new Life(1, 4, 0, 0),
            new Life(2, -9, 0, 0));

    @Test
    void aFillOutranksEveryBootAndABootEveryRun() {
        for (int i = 0; i < IN_ORDER.size(); i++) {
            for (int j = 0; j < IN_ORDER.size(); j++) {
                assertThat(IN_ORDER.get(i).isAfter(IN_ORDER.get(j))).isEqualTo(i > j);
                assertThat(IN_ORDER.get(i).equals(IN_ORDER.get(j))).isEqualTo(i == j);
            }
        }
    }

    @Test
    void eachIsReadAsWrittenAndTheFirstTakesOneByte() {
        IN_ORDER.forEach(life ->
                assertThat(new WireReader(life.encode()).whole(Life::read)).isEqualTo(life));
        assertThat(Life.FIRST.encode()).hasSize(1);
    }

    @Test
    void aPartThatIsAnnouncedMustBeRaised() {
        assertThatThrownBy(() -> new WireReader(new byte[] {4, 0}).whole(Life::read))
                .hasMessageContaining("no node has this life");
    }
}

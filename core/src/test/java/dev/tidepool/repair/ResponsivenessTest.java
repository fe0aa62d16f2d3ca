package dev.tidepool.repair;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class ResponsivenessTest {
    private static final int SLOW = 1;
    private static final int OTHER = 2;

    private final Responsiveness responsiveness = new Responsiveness();

    @Test
    void aNodeThatMissesItsOffersIsAskedOneAtATimeUntilItAnswers() {
        for (int swap = 0; swap < 100; swap++) {
            responsiveness.begin(List.of(SLOW, OTHER));
        }
        for (int swap = 0; swap < 100; swap++) {
            responsiveness.missed(SLOW);
            responsiveness.answered(OTHER);
            responsiveness.end(List.of(SLOW, OTHER));
        }
        assertThat(room(SLOW)).isOne();
        assertThat(room(OTHER)).isEqualTo(1_000);

        for (int swap = 0; swap < 18; swap++) {
            responsiveness.answered(SLOW);
        }
        assertThat(room(SLOW)).isEqualTo(10);

        responsiveness.returned(SLOW);
        assertThat(room(SLOW)).isEqualTo(1_000);
    }

    @Test
    void onlyAPlanThatIsAGainInPartGoesOnWithoutANode() {
        List<Integer> nodes = List.of(1, 2, 3, 4, 5, 6, 7);
        var mend = new Plan(nodes, List.of(SLOW, OTHER), true);
        assertThat(mend.askingOnly(node -> node != SLOW)).isEqualTo(new Plan(nodes, List.of(OTHER), true));
        assertThat(mend.askingOnly(node -> false)).isNull();
        assertThat(new Plan(nodes, List.of(SLOW, OTHER), false).askingOnly(node -> node != SLOW))
                .isNull();
    }

    /** How many swaps may ask the node at once, up to 1,000. */
    private int room(int node) {
        int swaps = 0;
        for (; swaps < 1_000 && responsiveness.hasRoom(node); swaps++) {
            responsiveness.begin(List.of(node));
        }
        responsiveness.end(Collections.nCopies(swaps, node));
        return swaps;
    }
}

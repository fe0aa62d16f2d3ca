package dev.tidepool.supervisor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatNoException;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@SuppressWarnings("NullAway.Init")
class PortMarkTest {
    @TempDir
    Path folder;

    @Test
    void portOfAGuestThatMayComeBackLeadsToNoOtherVolumeOfThatName() throws IOException {
        PortMark first = relay(1, "v");
        first.enter(7, 2);
        first.leave(false);

        assertThatIllegalArgumentException().isThrownBy(() -> relay(1, "v").requireFreeFor(7, 9));
        assertThatIllegalArgumentException().isThrownBy(() -> relay(1, "v").requireFreeFor(7, 0));
        assertThatIllegalArgumentException().isThrownBy(() -> relay(1, "v").requireFreeFor(8, 2));
        assertThatNoException().isThrownBy(() -> relay(1, "v").requireFreeFor(7, 2));
        assertThatNoException().isThrownBy(() -> relay(2, "v").requireFreeFor(7, 9));
        assertThatNoException().isThrownBy(() -> relay(1, "w").requireFreeFor(7, 9));
    }

    @Test
    void portIsFreeOnceEveryGuestHasSaidGoodbye() throws IOException {
        PortMark mark = relay(1, "v");
        mark.enter(7, 2);
        mark.enter(7, 2);
        mark.leave(true);
        assertThat(folder).isNotEmptyDirectory();
        mark.leave(true);
        assertThat(folder).isEmptyDirectory();
    }

    @Test
    void goodbyeDoesNotSpeakForTheGuestOfAnEarlierRelay() throws IOException {
        relay(1, "v").enter(7, 2);
        PortMark next = relay(1, "v");
        next.enter(7, 2);
        next.leave(true);
        assertThat(folder).isNotEmptyDirectory();
    }

    @Test
    void volumeThatIsRestoredInAnotherClusterKeepsItsPort() throws IOException {
        relay(1, "v").enter(7, 2);
        relay(1, "v").inherit(7, 8, 2);
        assertThatNoException().isThrownBy(() -> relay(1, "v").requireFreeFor(8, 2));
        assertThatIllegalArgumentException().isThrownBy(() -> relay(1, "v").requireFreeFor(8, 9));
    }

    private PortMark relay(int port, String volume) {
        return new PortMark(folder, port, volume);
    }
}

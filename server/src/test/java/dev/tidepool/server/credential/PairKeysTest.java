package dev.tidepool.server.credential;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.env.Claims;
import dev.tidepool.env.Role;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PairKeysTest {
    @Test
    void credentialAsksOnlyInItsOwnNameAndRole() {
        assertThat(askersFor(Role.SERVER)).containsExactly("a");
        assertThat(askersFor(Role.READER)).containsExactly(PairKeys.HOST + "a");
        assertThat(askersFor(Role.BACKUP)).isEmpty();
    }

    private static Stream<String> askersFor(Role role) {
        return Stream.of("a", "b", "", PairKeys.HOST, PairKeys.HOST + "a", PairKeys.HOST + "b")
                .filter(asker -> new PairKeys.Pair(asker, "b").isOpenTo(Claims.of(role, "a", 0, 60)));
    }
}

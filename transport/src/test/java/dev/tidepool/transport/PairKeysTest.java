package dev.tidepool.transport;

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

    @Test
    void hostNamesNoExpiryButItsOwn() {
        Claims claims = Claims.of(Role.READER, "a", 0, 60);
        assertThat(new PairKeys.Pair(PairKeys.host("a", 60), "b").isOpenTo(claims))
                .isTrue();
        assertThat(new PairKeys.Pair(PairKeys.host("a", 120), "b").isOpenTo(claims))
                .isFalse();
    }

    @Test
    void norAnyPrefixButItsOwn() {
        Claims claims = Claims.of(Role.READER, "a", 0, 60).within("acme/");
        assertThat(Stream.of("", "acme", "acme/", "globex/"))
                .filteredOn(prefix -> new PairKeys.Pair(PairKeys.host("a", 60, prefix), "b").isOpenTo(claims))
                .containsExactly("acme/");
        assertThat(new PairKeys.Pair("b", PairKeys.host("a", 60, "acme/")).hasEnded(expiry -> expiry == 60))
                .isTrue();
    }

    @Test
    void hostThatNamesNoExpiryGetsNoKeys() {
        assertThat(new PairKeys.Pair("b", PairKeys.HOST + "a").hasEnded(expiry -> false))
                .isTrue();
        assertThat(new PairKeys.Pair("b", PairKeys.HOST).hasEnded(expiry -> true))
                .as("it has the cluster file")
                .isFalse();
    }

    private static Stream<String> askersFor(Role role) {
        return Stream.of("a", "b", "", PairKeys.HOST, PairKeys.HOST + "a", PairKeys.HOST + "b")
                .filter(asker -> new PairKeys.Pair(asker, "b").isOpenTo(Claims.of(role, "a", 0, 60)));
    }
}

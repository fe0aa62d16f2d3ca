package dev.tidepool.cli.command.upkeep;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cli.admin.Holders;
import dev.tidepool.cli.admin.Holders.Holder;
import dev.tidepool.inspect.TokenUse;
import dev.tidepool.transport.KeyRing;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class KeyObstaclesTest {
    private final KeyObstacles obstacles =
            new KeyObstacles(KeyRing.generate().withNewKey(2).activating(2), List.of("n1", "n2"));

    @Test
    void aNodeThatDoesNotTellOfItsTokensMayHaveSeenOldOnes() {
        obstacles.checkTokens(Map.of("n1", new TokenUse(List.of())), 60);
        assertThat(obstacles.list()).containsExactly("silent, or without the active key: n2");
    }

    @Test
    void aServerThatHasGoneQuietCountsUnlessItHasShownANewCredential() {
        var seen = List.of(server("s1", 1, 72), server("s2", 1, 90), server("s2", 2, 72));
        obstacles.checkCredentials(new Holders(seen, List.of(), List.of()), 60);
        assertThat(obstacles.list()).containsExactly("using a credential under an old key: server s1");
    }

    private static Holder server(String name, int key, long quietS) {
        return new Holder("server", name, key, "2099-01-01T00:00:00Z", quietS, null);
    }
}

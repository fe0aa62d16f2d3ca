package dev.tidepool.cli.command.upkeep;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cli.admin.Holders;
import dev.tidepool.cli.admin.Holders.Holder;
import dev.tidepool.inspect.Fact;
import dev.tidepool.inspect.Facts;
import dev.tidepool.inspect.TokenUse;
import dev.tidepool.testing.KnownBug;
import dev.tidepool.transport.KeyRing;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class KeyObstaclesTest {
    private final KeyObstacles obstacles =
            new KeyObstacles(KeyRing.generate().withNewKey(2).activating(2), List.of("n1", "n2"));

    @Test
    void aNodeThatDoesNotTellOfItsTokensMayHaveSeenOldOnes() {
        obstacles.checkTokens(Map.of("n1", new TokenUse(List.of())), 60, 60);
        assertThat(obstacles.list()).containsExactly("silent, or without the active key: n2");
    }

    @Test
    void aServerThatHasGoneQuietCountsUnlessItHasShownANewCredential() {
        var seen = List.of(server("s1", 1, 72), server("s2", 1, 90), server("s2", 2, 72));
        obstacles.checkCredentials(new Holders(seen, List.of(), List.of()), 60);
        assertThat(obstacles.list()).containsExactly("using a credential under an old key: server s1");
    }

    @Test
    void soDoesOneThatHasBeenCutOffForFiveMinutes() {
        obstacles.checkCredentials(new Holders(List.of(server("s1", 1, 300)), List.of(), List.of()), 60);
        KnownBug.expect(
                "retire-misses-cut-off-agent",
                "it is taken for gone",
                () -> assertThat(obstacles.list()).as("it is taken for gone").isNotEmpty());
        assertThat(obstacles.list()).singleElement().asString().endsWith("server s1");
    }

    @Test
    void nodesThatStartedLatelyMayHaveForgottenAServer() {
        checkAfterRunning(300, 300, "s1");
        checkAfterRunning(70, 299);
        assertThat(obstacles.list()).isEmpty();
        checkAfterRunning(70, 299, "s1");
        assertThat(obstacles.list())
                .containsExactly("started in the last 300 s, and may have forgotten a quiet server: n1, n2");
    }

    @Test
    void soMayOneAlone() {
        checkAfterRunning(70, 300, "s1");
        KnownBug.expect(
                "retire-forgets-agent-after-restart",
                "one start is no obstacle",
                () -> assertThat(obstacles.list())
                        .as("one start is no obstacle")
                        .isNotEmpty());
        assertThat(obstacles.list()).singleElement().asString().endsWith("a quiet server: n1");
    }

    @Test
    void aNodeThatJoinedDuringTheQuestionsWasNotAsked() {
        obstacles.checkRoster(true, List.of("n1", "n2", "n3"));
        assertThat(obstacles.list()).containsExactly("joined just now: n3");
    }

    private void checkAfterRunning(int firstS, int secondS, String... unheard) {
        var facts = new TreeMap<>(Map.of("n1", uptime(firstS), "n2", uptime(secondS)));
        obstacles.checkMemory(new Holders(List.of(), List.of(unheard), List.of()), facts, 60, 0);
    }

    private static Facts uptime(int seconds) {
        return Facts.NONE.with(Fact.UPTIME_MS, seconds * 1_000);
    }

    private static Holder server(String name, int key, long quietS) {
        return new Holder("server", name, key, "2099-01-01T00:00:00Z", quietS, null);
    }
}

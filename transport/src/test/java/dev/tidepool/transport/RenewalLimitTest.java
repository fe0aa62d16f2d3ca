package dev.tidepool.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.env.Role;
import dev.tidepool.roster.Protocol;
import dev.tidepool.wire.Bytes;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Whoever has a credential of 90 days asks for its renewal every day. */
class RenewalLimitTest {
    private static final long DAY = 86_400;
    private static final Duration LIFE = Duration.ofDays(90);

    private final ClusterFile cluster =
            ClusterFile.generate(1, true, List.of(new ClusterFile.Seed("n", "127.0.0.1:1")));
    private final Credential issued = Credential.issue(cluster, Role.SERVER, "west", 0, Instant.EPOCH.plus(LIFE))
            .renewableFor(LIFE, cluster);

    @Test
    void itEndsSoonAfterAYearPastItsFirstExpiry() {
        assertThat(renewedUntil(3_000, Protocol.V7).claims().expirySeconds() / DAY)
                .isBetween(90L + 365, 90L + 365 + 46);
    }

    @Test
    void itsPermitStaysAsNodesOfTheLastReleaseReadItWhileTheyMayRun() {
        Credential renewed = renewedUntil(100, Protocol.V6);
        assertThat(renewed).isNotEqualTo(issued).isEqualTo(renewed.renewableFor(LIFE, cluster));
    }

    @Test
    void itsHolderCanNeitherDropNorMoveTheDate() {
        Credential renewed = renewedUntil(100, Protocol.V7);
        byte[] signature = renewed.permit().signature().toArray();
        byte[] later = signature.clone();
        later[later.length - 5]++;
        for (byte[] edited : List.of(Arrays.copyOf(signature, signature.length - Long.BYTES), later)) {
            var permit = new RenewalPermit(LIFE.toSeconds(), Bytes.wrap(edited));
            assertThat(offer(renewed, permit, Protocol.V7, 100)).isNull();
        }
    }

    private Credential renewedUntil(int lastDay, int level) {
        Credential own = issued;
        for (int day = 0; day <= lastDay && day * DAY < own.claims().expirySeconds(); day++) {
            own = Objects.requireNonNull(offer(own, own.permit(), level, day)).appliedTo(own);
        }
        return own;
    }

    private Renewal.@Nullable Offer offer(Credential own, RenewalPermit permit, int level, int day) {
        var proof = new Renewal.Proof(own.keyId(), own.secret(), permit);
        return Renewal.offer(cluster, "west", own.claims(), proof, level, day * DAY, life -> day * DAY + life);
    }
}

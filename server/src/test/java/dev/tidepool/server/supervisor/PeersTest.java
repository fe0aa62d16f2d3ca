package dev.tidepool.server.supervisor;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.access.Revocations;
import dev.tidepool.env.Role;
import dev.tidepool.server.credential.PairKeys;
import dev.tidepool.wire.Bytes;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** How a server learns from real nodes that a host's key has ended. */
@SuppressWarnings("NullAway.Init")
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PeersTest {
    private static final long REVIEW_NS = TimeUnit.MILLISECONDS.toNanos(Gates.REVIEW_MS);

    @TempDir
    Path folder;

    private final AtomicLong nowNs = new AtomicLong();
    private SupervisedCluster cluster;
    private Peers east;

    @BeforeEach
    void start() throws IOException {
        cluster = new SupervisedCluster(folder);
        east = new Peers("east", cluster.clientOf(Role.SERVER, "east"), nowNs::get);
    }

    @AfterEach
    void stop() throws Exception {
        cluster.close();
    }

    @Test
    void revocationWithdrawsAHostsKey() throws InterruptedException {
        String host = PairKeys.host("a", cluster.expirySeconds);
        askUntil(host, () -> !east.sharedWith(host).isEmpty());
        Bytes key = east.sharedWith(host).get(0);
        assertThat(east.hasWithdrawn(host, key)).isFalse();
        cluster.nodes.change(Revocations.revoke(List.of("a"), 1));
        askUntil(host, () -> east.hasWithdrawn(host, key));
    }

    @Test
    void hostHasNoKeyAfterItsExpiryOrIfItNamesNone() throws InterruptedException {
        for (String host : List.of(PairKeys.host("a", 60), PairKeys.HOST + "a")) {
            askUntil(host, () -> east.isDenied(host));
        }
    }

    @Test
    void nodeThatHasOnlyItsOwnClockCallsNoHostExpired() throws Exception {
        String living = PairKeys.host("a", cluster.expirySeconds);
        String expired = PairKeys.host("b", Instant.now().getEpochSecond() / 60 * 60);
        askUntil(living, () -> !east.sharedWith(living).isEmpty());
        cluster.nodes.nodes.forEach(cluster.nodes::stop);
        cluster.nodes.start(cluster.nodes.nodes.get(0));
        for (String later : List.of("c", "d", "e")) {
            String host = PairKeys.host(later, cluster.expirySeconds);
            askUntil(expired, () -> !east.sharedWith(host).isEmpty());
        }
        assertThat(east.isDenied(expired)).isFalse();
    }

    @Test
    void silenceKeepsAHostsKeyOnlyWhileItIsInUse() throws InterruptedException {
        String host = PairKeys.host("a", cluster.expirySeconds);
        askUntil(host, () -> !east.sharedWith(host).isEmpty());
        cluster.nodes.nodes.forEach(cluster.nodes::stop);
        nowNs.addAndGet(REVIEW_NS + 1);
        askUntil(host, () -> !east.sharedWith(host).isEmpty());
        askUntil(host, () -> {
            nowNs.addAndGet(Peers.LAPSE_NS + 1);
            return !east.hasWithdrawn(host, Bytes.EMPTY); // Only for a party whose keys are forgotten.
        });
        assertThat(east.sharedWith(host)).isEmpty();
    }

    private void askUntil(String host, BooleanSupplier known) throws InterruptedException {
        while (!known.getAsBoolean()) {
            east.doubt(host);
            Thread.sleep(PrimaryFinder.PAUSE_MS);
        }
    }
}

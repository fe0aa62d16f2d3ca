package dev.tidepool.supervisor;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.access.Revocations;
import dev.tidepool.client.TidepoolClient;
import dev.tidepool.env.Role;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.transport.ClusterFile;
import dev.tidepool.transport.KeyRing;
import dev.tidepool.transport.PairKeys;
import dev.tidepool.wire.Bytes;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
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
    private TidepoolClient server;
    private Peers east;

    @BeforeEach
    void start() throws IOException {
        cluster = new SupervisedCluster(folder);
        server = cluster.clientOf(Role.SERVER, "east");
        east = new Peers("east", server, nowNs::get);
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
    void nodesThatMissedARevocationOrARemovalLetNobodyBack() throws Exception {
        String host = PairKeys.host("a", cluster.expirySeconds);
        askUntil(host, () -> !east.sharedWith(host).isEmpty());
        Bytes key = east.sharedWith(host).get(0);
        cutOffFromOtherNodes(cluster.nodes.nodes.subList(4, 7));
        cluster.nodes.change(Revocations.revoke(List.of("a"), 1));
        cluster.nodes.change(new RosterChange().removeServer("spare"));
        askUntil(host, () -> east.hasWithdrawn(host, key));
        for (int look = 0; look < 20; look++) {
            east.doubt(host);
            Thread.sleep(Copy.BEAT_MS);
            assertThat(east.hasWithdrawn(host, key)).isTrue();
            assertThat(server.storage().isAdmitted("spare").join().orElse(false))
                    .isFalse();
        }
    }

    @Test
    void noKeyOfAHostOutlastsItsClusterKey() throws Exception {
        String host = PairKeys.host("a", cluster.expirySeconds);
        TidepoolClient reader = cluster.clientOf(Role.READER, "a");
        KeyRing rotated = activateNewKeyOnFirst(7);
        var hosts = new Peers(host, reader, nowNs::get);
        while (hosts.sharedWith("east").isEmpty()) {
            Thread.sleep(PrimaryFinder.PAUSE_MS);
        }
        assertThat(hosts.sharedWith("east"))
                .doesNotContainAnyElementsOf(new PairKeys.Pair(host, "east")
                        .keys(rotated.retiringOthers(), name -> 0)
                        .keys());
    }

    @Test
    void hostHasNoKeyAfterItsExpiryOrIfItNamesNone() throws InterruptedException {
        for (String host : List.of(PairKeys.host("a", 60), PairKeys.HOST + "a")) {
            askUntil(host, () -> east.hasWithdrawn(host, Bytes.EMPTY) && hasNoKeys(host));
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
        assertThat(hasNoKeys(expired)).isFalse();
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

    /** The two sides seal under keys that the other lacks, and both take the callers' key. */
    private void cutOffFromOtherNodes(List<NodeInfo> some) throws Exception {
        ClusterFile file = cluster.nodes.cluster;
        Path theirs = folder.resolve("theirs");
        file.withKeys(file.keys().withNewKey(3).activating(3)).write(theirs);
        some.forEach(cluster.nodes::stop);
        activateNewKeyOnFirst(7 - some.size());
        for (NodeInfo node : some) {
            cluster.nodes.start(node, theirs);
        }
    }

    private KeyRing activateNewKeyOnFirst(int nodes) throws Exception {
        KeyRing ring = cluster.nodes.cluster.keys().withNewKey(2).activating(2);
        cluster.nodes.cluster.withKeys(ring).write(cluster.nodes.file);
        while (IntStream.range(0, nodes)
                .anyMatch(node -> !cluster.nodes.process(node).keys().equals(ring))) {
            Thread.sleep(PrimaryFinder.PAUSE_MS);
        }
        return ring;
    }

    private void askUntil(String host, BooleanSupplier known) throws InterruptedException {
        while (!known.getAsBoolean()) {
            east.doubt(host);
            Thread.sleep(PrimaryFinder.PAUSE_MS);
        }
    }

    private boolean hasNoKeys(String host) {
        return server.storage()
                .pairKeys("east", host, null)
                .join()
                .filter(List::isEmpty)
                .isPresent();
    }
}

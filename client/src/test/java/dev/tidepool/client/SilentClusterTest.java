package dev.tidepool.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.tidepool.cell.Transaction;
import dev.tidepool.creation.Creation;
import dev.tidepool.creation.NewVolume;
import dev.tidepool.driver.Effort;
import dev.tidepool.driver.Request;
import dev.tidepool.env.Scheduler;
import dev.tidepool.env.Timeouts;
import dev.tidepool.provision.Provisioner;
import dev.tidepool.transport.ClusterFile;
import dev.tidepool.wire.Bytes;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What a client does when no node ever answers. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SilentClusterTest {
    private DatagramSocket silent;
    private ClusterFile cluster;

    @BeforeEach
    void start() throws IOException {
        silent = new DatagramSocket(0, InetAddress.getLoopbackAddress());
        cluster = ClusterFile.generate(
                1, false, List.of(new ClusterFile.Seed("n", "127.0.0.1:" + silent.getLocalPort())));
    }

    @AfterEach
    void stop() {
        silent.close();
    }

    @Test
    void timesOutAsNotAppliedEvenWhileACallbackBlocks() throws Exception {
        try (var client =
                TidepoolClient.builder().timeout(Duration.ofMillis(50)).open(cluster)) {
            var blocked = new CountDownLatch(1);
            var release = new CompletableFuture<Void>();
            client.submit("v", Request.of(Transaction.READ, Scheduler.MS), reply -> {
                blocked.countDown();
                release.join();
            });
            blocked.await();
            assertThat(client.blocking().promote("v", "west", 1))
                    .isInstanceOfSatisfying(
                            Reply.NotApplied.class,
                            reply -> assertThat(reply.reason()).isEqualTo(Reply.Reason.NO_MAJORITY));
            release.complete(null);
        }
    }

    @Test
    void aBurstWhoseTimeRunsOutBeforeTheLoopGetsToItIsRefusedWithAHint() throws Exception {
        try (var client =
                TidepoolClient.builder().timeout(Duration.ofMillis(50)).open(cluster)) {
            var release = new CompletableFuture<Void>();
            client.home.run(release::join);
            var replies = new ArrayList<CompletableFuture<Reply>>();
            for (int i = 0; i < 1_000; i++) {
                replies.add(client.read("v" + i));
            }
            Thread.sleep(60);
            release.complete(null);

            assertThat(replies.subList(100, 1_000))
                    .allSatisfy(reply -> assertThat(reply.join())
                            .isInstanceOfSatisfying(Reply.NotApplied.class, refused -> {
                                assertThat(refused.reason()).isEqualTo(Reply.Reason.OVERLOADED);
                                assertThat(refused.retryAfter()).isPositive();
                            }));
        }
    }

    /** The limit on its first step would end it too, seconds later, as failed. */
    @Test
    void aCreationThatNoNodeHasHeardFailsAtTheTimeout() throws Exception {
        try (var client =
                TidepoolClient.builder().timeout(Duration.ofMillis(50)).open(cluster)) {
            assertThat(client.create(new NewVolume("v", "east", "west")).get()).isEqualTo(Provisioner.UNSENT);
        }
    }

    @Test
    void badInputThrowsInTheCallersThread() throws IOException {
        try (var client = TidepoolClient.builder().open(cluster)) {
            Bytes huge = Bytes.wrap(new byte[Request.MAX_ACTION_BYTES]);
            assertThatIllegalArgumentException()
                    .isThrownBy(() -> client.blocking().read(""));
            assertThatIllegalArgumentException()
                    .isThrownBy(() -> client.blocking().cas("v", huge, huge, huge));
            assertThatIllegalArgumentException().isThrownBy(() -> client.create(null));
            assertThatIllegalArgumentException().isThrownBy(() -> client.create(new NewVolume("v", null, "west")));
            assertThatIllegalArgumentException()
                    .isThrownBy(() -> client.inventory().servers(null));
        }
    }

    @Test
    void aPoolThatIsShutDownAfterCloseHasRunEveryCallback() throws Exception {
        ExecutorService pool = Executors.newSingleThreadExecutor();
        Thread own = pool.submit(Thread::currentThread).get();
        Executor slowToTake = task -> {
            LockSupport.parkNanos(Scheduler.MS);
            pool.execute(task);
        };
        var ranOn = new ConcurrentLinkedQueue<Thread>();
        try (var client = TidepoolClient.builder().callbacksOn(slowToTake).open(cluster)) {
            for (int i = 0; i < 30; i++) {
                client.submit(
                        "v" + i,
                        Request.of(Transaction.READ, Timeouts.LONGEST_NS),
                        reply -> ranOn.add(Thread.currentThread()));
            }
        }
        pool.shutdown();
        assertThat(pool.awaitTermination(1, TimeUnit.MINUTES)).isTrue();
        assertThat(ranOn).hasSize(30).containsOnly(own);
    }

    @Test
    void closeReturnsThoughTheExecutorWaitsForThat() throws Exception {
        var closed = new CompletableFuture<Void>();
        var full = new AtomicBoolean();
        Executor blocking = task -> {
            if (full.getAndSet(true)) {
                closed.join();
            }
            Crew.SHARED.execute(task);
        };
        var client = TidepoolClient.builder().callbacksOn(blocking).open(cluster);
        CompletableFuture<Reply> read = client.read("v");
        client.close();
        closed.complete(null);
        assertThat(read.get()).isInstanceOf(Reply.Unknown.class);
    }

    @Test
    void floodIsRefusedWithAHintButLeavesRoomForPromotesAndCloseEndsAll() throws IOException {
        var client = TidepoolClient.builder()
                .timeout(Duration.ofHours(1))
                .callbacksOn(Runnable::run)
                .open(cluster);
        var open = new ArrayList<CompletableFuture<Reply>>();
        for (int i = 0; i < Pending.MAX_OPERATIONS; i++) {
            open.add(client.read("v" + i));
        }
        assertThat(client.read("v").join())
                .isInstanceOfSatisfying(
                        Reply.NotApplied.class,
                        full -> assertThat(full.retryAfter()).isPositive());
        CompletableFuture<Reply> promote = client.promote("v", "west", 1);
        assertThat(promote).isNotDone();

        client.close();
        assertThat(promote.join()).isEqualTo(new Reply.Unknown(Reply.Reason.CLIENT_CLOSED, Effort.NONE));
        assertThat(open).allMatch(CompletableFuture::isDone);
        assertThat(client.read("v").join()).isInstanceOf(Reply.NotApplied.class);
        assertThat(client.create(new NewVolume("v", "east", null)).join().status())
                .isEqualTo(Creation.Status.FAILED);
    }
}

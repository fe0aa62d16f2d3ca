package dev.tidepool.bench.peer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.bench.plan.Arrival;
import dev.tidepool.bench.report.Results;
import dev.tidepool.csv.Volumes;
import dev.tidepool.workload.format.HistoryRow;
import dev.tidepool.workload.format.Outcome;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The driver must catch a store that is wrong, and must not hide one that is slow or silent. */
class LedgerTest {
    private static final int VOLUMES = 50;

    private final Volumes volumes = new Volumes(List.of());
    private final Results results = new Results(line -> {});
    private final FakeStore store = new FakeStore();
    private final List<Arrival> storm = IntStream.range(0, VOLUMES)
            .mapToObj(volume -> new Arrival(0, volume, "west"))
            .toList();

    LedgerTest() {
        IntStream.range(0, VOLUMES).forEach(volume -> volumes.add("v" + volume, "east", "west"));
    }

    @Test
    void anHonestStorePassesTwoStormsOnTheSameVolumes() {
        Ledger ledger = ledger(Duration.ofMinutes(1));
        playAndJudge(ledger);
        assertThat(playAndJudge(ledger))
                .hasSize(VOLUMES)
                .allMatch(row -> row.outcome() == Outcome.OK && row.gotEpoch() == 3);
        assertThat(results.hasProblems()).isFalse();
    }

    @Test
    void aLostWriteIsCaught() {
        store.forgets = true;
        playAndJudge(ledger(Duration.ofMinutes(1)));
        assertThat(results.hasProblems()).isTrue();
    }

    @Test
    void aStoreThatGrantsAStaleEpochIsCaught() {
        store.compares = false;
        playAndJudge(ledger(Duration.ofMinutes(1)));
        assertThat(results.hasProblems()).isTrue();
    }

    @Test
    void aWriteWhoseReplyWasLostIsGrantedOnItsRetryAndWaitsFromWhenItWasDue() {
        store.losesFirstReply = true;
        assertThat(playAndJudge(ledger(Duration.ofMinutes(1))))
                .allMatch(row -> row.outcome() == Outcome.OK && row.attempts() == 2 && row.waitUs() >= 20_000);
        assertThat(results.hasProblems()).isFalse();
    }

    @Test
    void silenceIsAnInfiniteWait() {
        store.silent = true;
        Ledger ledger = ledger(Duration.ofMillis(20));
        assertThat(ledger.play(ledger.promotes(storm)))
                .hasSize(VOLUMES)
                .allMatch(row -> row.waitUs() == HistoryRow.INFINITE_US);
    }

    private Ledger ledger(Duration patience) {
        return new Ledger(new Driver(store, volumes, patience), volumes);
    }

    private List<HistoryRow> playAndJudge(Ledger ledger) {
        List<Call> calls = ledger.promotes(storm);
        List<HistoryRow> rows = ledger.play(calls);
        assertThat(ledger.audit(calls)).isTrue();
        ledger.judge(results.scorecard("fake", 1));
        return rows;
    }

    private final class FakeStore implements Peer, Link {
        private final Map<Integer, Roles> records = new ConcurrentHashMap<>();
        boolean forgets;
        boolean compares = true;
        boolean losesFirstReply;
        boolean silent;

        @Override
        public CompletableFuture<Roles> swap(int volume, Roles next) {
            Roles before = read(volume).join();
            if (silent) {
                return new CompletableFuture<>();
            }
            if (compares && before.epoch() != next.epoch() - 1) {
                return read(volume);
            }
            records.put(volume, forgets ? before : next);
            return losesFirstReply
                    ? CompletableFuture.failedFuture(new IOException("lost"))
                    : CompletableFuture.completedFuture(next);
        }

        @Override
        public CompletableFuture<Roles> read(int volume) {
            return CompletableFuture.completedFuture(records.getOrDefault(volume, Roles.initial(volumes, volume)));
        }

        @Override
        public CompletableFuture<?> create(Volumes created, int from, int to) {
            throw new UnsupportedOperationException();
        }

        @Override
        public boolean isBroken() {
            return false;
        }

        @Override
        public Optional<Link> route(int volume) {
            return Optional.of(this);
        }

        @Override
        public int leader() {
            return 0;
        }

        @Override
        public boolean isSettled() {
            return true;
        }

        @Override
        public void close() {}
    }
}

package dev.tidepool.retry;

import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Condition;
import dev.tidepool.cell.Result;
import dev.tidepool.cell.Transaction;
import dev.tidepool.cell.Verdict;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.creation.Creation;
import dev.tidepool.creation.NewVolume;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.node.Node;
import dev.tidepool.repair.Pool;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.testing.Seeds;
import dev.tidepool.testing.Slow;
import dev.tidepool.wire.Bytes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Tries of keyed writes race through two nodes, amid other writes, bars, restarts, deletions and wrong clocks. */
@Slow
class RandomRetriesTest {
    private static final Bytes KEY = Bytes.utf8("k");
    private static final int STEPS = 250;

    static IntStream seeds() {
        return IntStream.rangeClosed(1, Integer.getInteger("retrySeeds", 20));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aKeyIsGrantedOnceOrRefusedWithTheCurrentRecord(int seed) {
        var run = new Run(seed);
        for (int step = 0; step < STEPS; step++) {
            run.step();
        }
        assertThat(run.grants).hasSizeGreaterThan(10);
        assertThat(run.refused).hasSizeGreaterThan(10);
    }

    private static final class Run {
        final Pool pool;
        final Node node;
        final List<KeyedRequests> gateways;
        final SplittableRandom random;
        final List<Request> sent = new ArrayList<>();
        final Map<Request, Result> grants = new HashMap<>();
        final Set<Request> refused = new HashSet<>();
        long lastId;

        Run(int seed) {
            pool = new Pool(seed, 14, 7, 1, 1);
            pool.clock.runFor(60 * SECOND);
            node = pool.at(pool.id(0)).node();
            gateways = List.of(
                    new KeyedRequests(new Gateway(node)),
                    new KeyedRequests(new Gateway(pool.at(pool.id(13)).node())));
            random = new SplittableRandom(Seeds.shifted(seed));
        }

        void step() {
            CellState state = ((Outcome.Answered) run(Transaction.READ)).state();
            VolumeRecord now = state.record();
            int kind = random.nextInt(100);
            if (kind < 8) {
                for (int i = random.nextInt(90); i > 0; i--) {
                    Request put = withKey(Transaction.put(now.primary(), now.epoch(), KEY, KEY), 0);
                    pool.<Outcome>await(done -> gateways.get(0).write("v0", put, done));
                }
            } else if (kind < 16) {
                pool.change(new RosterChange().barServer(anyServer(), random.nextInt(3) == 0));
            } else if (kind < 18) {
                restart(state.membership().nodes());
            } else if (kind < 19) {
                deleteAndCreate(now);
            } else {
                race(now);
            }
        }

        void restart(List<Integer> members) {
            List<Integer> others = members.stream()
                    .filter(id -> id != pool.id(0) && id != pool.id(13))
                    .toList();
            others.forEach(pool::kill);
            others.forEach(pool::start);
            pool.clock.runFor(30 * SECOND);
        }

        void deleteAndCreate(VolumeRecord last) {
            run(new Action.Delete());
            pool.clock.runFor(SECOND);
            race(last);
            var next = new VolumeRecord(last.epoch() + 2, "s0", "s1");
            send(List.of(newRequest(next), newRequest(next)), last);
            pool.change(new RosterChange().barServer("s0", false).barServer("s1", false));
            var volume = new NewVolume("v0", "s0", "s1");
            Creation creation = pool.await(done -> new Gateway(node).create(volume, null, 10 * SECOND, done));
            assertThat(creation.status()).isEqualTo(Creation.Status.CREATED);
        }

        void race(VolumeRecord now) {
            var tries = new ArrayList<Request>();
            for (int i = random.nextInt(1, 4); i > 0; i--) {
                boolean first = sent.isEmpty() || random.nextInt(5) < 2;
                tries.add(first ? newRequest(now) : sent.get(Math.max(0, sent.size() - 1 - random.nextInt(20))));
            }
            send(tries, now);
        }

        void send(List<Request> tries, VolumeRecord before) {
            var ended = new ArrayList<Map.Entry<Request, Outcome>>();
            for (Request request : tries) {
                gateways.get(random.nextInt(2)).write("v0", request, outcome -> ended.add(Map.entry(request, outcome)));
            }
            while (ended.size() < tries.size()) {
                pool.clock.runFor(10 * MS);
            }
            ended.forEach(each -> judge(each.getKey(), each.getValue(), before));
        }

        void judge(Request request, Outcome outcome, VolumeRecord before) {
            if (outcome instanceof Outcome.Answered answered) {
                Result result = answered.result();
                if (result.verdict() == Verdict.OK) {
                    assertThat(grants.computeIfAbsent(request, any -> result))
                            .as("the first grant of %s", request)
                            .isEqualTo(result);
                } else {
                    refused.add(request);
                    assertThat(result.record().epoch())
                            .as("the epoch in a refusal of %s", request)
                            .isGreaterThanOrEqualTo(before.epoch());
                }
            } else if (outcome instanceof Outcome.NotApplied && outcome.reason() == Outcome.Reason.GONE) {
                refused.add(request);
            }
            assertThat(grants.containsKey(request) && refused.contains(request))
                    .as("%s was both granted and refused", request)
                    .isFalse();
        }

        Request newRequest(VolumeRecord now) {
            String server = switch (random.nextInt(6)) {
                case 0 -> anyServer();
                case 1 -> Objects.requireNonNullElse(now.secondary(), now.primary());
                default -> now.primary();
            };
            long epoch = Math.max(1, now.epoch() + (random.nextInt(3) == 0 ? random.nextInt(-3, 2) : 0));
            Action action = switch (random.nextInt(7)) {
                case 0, 1 -> new Action.Promote(server, epoch);
                case 2 -> new Action.Switchover(server, epoch);
                case 3 -> exchange(server, epoch);
                default -> new Action.Attach(server, epoch, anyServer());
            };
            long aheadUs = switch (random.nextInt(6)) {
                case 0 -> -30_000_000;
                case 1 -> action instanceof Action.Promote ? 30_000_000 : 1_900_000;
                default -> 0;
            };
            Request request = withKey(action, aheadUs);
            sent.add(random.nextBoolean() ? request : request.forServer(server));
            return sent.get(sent.size() - 1);
        }

        /** It reads the value that it replaces, so a second effect would show in its answer. */
        Action exchange(String server, long epoch) {
            Condition primary = new Condition.PrimaryIs(server);
            return new Transaction(
                    random.nextBoolean() ? List.of(primary) : List.of(primary, new Condition.EpochIs(epoch)),
                    List.of(KEY),
                    List.of(new Transaction.Write(KEY, Bytes.utf8("of " + lastId))));
        }

        Request withKey(Action action, long aheadUs) {
            return Request.of(action, 10 * SECOND)
                    .withKey(new Request.Key(++lastId, node.clock().nowUs() + aheadUs));
        }

        Outcome run(Action action) {
            return pool.await(done -> node.submit("v0", Request.of(action, 10 * SECOND), done));
        }

        String anyServer() {
            return "s" + random.nextInt(4);
        }
    }
}

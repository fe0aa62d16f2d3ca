package dev.tidepool.cli.replay;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.Transaction;
import dev.tidepool.cell.Verdict;
import dev.tidepool.cli.console.CommandFailure;
import dev.tidepool.cli.console.Exit;
import dev.tidepool.client.ClientInternals;
import dev.tidepool.client.Reply;
import dev.tidepool.client.TidepoolClient;
import dev.tidepool.creation.Creation;
import dev.tidepool.creation.NewVolume;
import dev.tidepool.driver.Effort;
import dev.tidepool.driver.Request;
import dev.tidepool.driver.Route;
import dev.tidepool.transport.EventLoop;
import dev.tidepool.wire.Bytes;
import dev.tidepool.workload.format.Event;
import dev.tidepool.workload.format.Fault;
import dev.tidepool.workload.format.HistoryRow;
import dev.tidepool.workload.format.Op;
import dev.tidepool.workload.format.Operation;
import dev.tidepool.workload.format.Outcome;
import dev.tidepool.workload.format.Workload;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Starts each event when it is due. The calling thread only keeps time; operations run on their servers' loops. */
final class Player {
    private static final long PROGRESS_EVERY_MS = 200;
    private static final long CREATE_AGAIN_NS = TimeUnit.MILLISECONDS.toNanos(100);

    /** A server's retry budget. Further refused operations wait their turn, so they cannot keep a flood going. */
    private static final int MAX_RETRYING_PER_SERVER = 16;

    private final Workload workload;
    private final StorageServers servers;
    private final Duration retryFor;
    private final ShownEpochs epochs;
    private final List<Play> plays;
    private final CountDownLatch unfinished;

    /** By server, each touched only on that server's loop. */
    private final int[] retrying;

    private final List<ArrayDeque<Play>> awaitingBudget;

    Player(Workload workload, StorageServers servers) {
        this(workload, servers, Replay.TIMEOUT);
    }

    Player(Workload workload, StorageServers servers, Duration retryFor) {
        this.retryFor = retryFor;
        this.workload = workload;
        this.servers = servers;
        epochs = new ShownEpochs(workload.volumes().size());
        plays = workload.operations().stream().map(Play::new).toList();
        unfinished = new CountDownLatch(plays.size());
        retrying = new int[workload.fleet().servers().size()];
        awaitingBudget = Stream.generate(() -> new ArrayDeque<Play>(0))
                .limit(retrying.length)
                .toList();
    }

    /** Returns a row for each operation, once all have ended. {@code faults} must not block. */
    List<HistoryRow> play(ReplayClock clock, Consumer<Fault> faults, LongConsumer operationsEnded)
            throws InterruptedException {
        Iterator<Play> next = plays.iterator();
        var reporter = Executors.newSingleThreadScheduledExecutor();
        try {
            var unused = reporter.scheduleWithFixedDelay(
                    () -> operationsEnded.accept(plays.size() - unfinished.getCount()),
                    0,
                    PROGRESS_EVERY_MS,
                    TimeUnit.MILLISECONDS);
            for (Event event : workload.events()) {
                clock.sleepUntil(event.atUs());
                if (event instanceof Fault fault) {
                    faults.accept(fault);
                } else {
                    next.next().dispatch(clock);
                }
            }
            while (!unfinished.await(PROGRESS_EVERY_MS, TimeUnit.MILLISECONDS)) {
                if (servers.hasFailed()) {
                    throw new CommandFailure(Exit.BROKEN, "a client loop has failed; its error is above");
                }
            }
            operationsEnded.accept(plays.size());
        } finally {
            reporter.shutdownNow();
        }
        return plays.stream().map(play -> Objects.requireNonNull(play.row)).toList();
    }

    private static Action actionOf(Operation asked, long epoch) {
        return switch (asked.op()) {
            case PROMOTE -> new Action.Promote(asked.server(), epoch);
            case ATTACH -> new Action.Attach(asked.server(), epoch, asked.value());
            case READ -> Transaction.READ;
            case CHECK -> Transaction.check(asked.server(), epoch);
            case GET -> Transaction.get(Bytes.utf8(asked.key()));
            case PUT -> Transaction.put(asked.server(), epoch, Bytes.utf8(asked.key()), Bytes.utf8(asked.value()));
            case CAS -> Transaction.cas(Bytes.utf8(asked.key()), Bytes.utf8(asked.expect()), Bytes.utf8(asked.value()));
            case DELETE -> new Action.Delete();
            case CREATE -> throw new IllegalArgumentException("no cell is asked to create its volume");
        };
    }

    /** A write with no room for it changed nothing, but its condition held, so it failed and was not refused. */
    private static Outcome outcomeOf(Reply reply) {
        if (reply instanceof Reply.Refused refused) {
            return refused.why() == Verdict.REFUSED ? Outcome.REFUSED : Outcome.FAILED;
        }
        if (reply instanceof Reply.NotApplied refused) {
            return refused.reason() == Reply.Reason.NO_SUCH_VOLUME ? Outcome.REFUSED : Outcome.FAILED;
        }
        return reply instanceof Reply.Ok ? Outcome.OK : Outcome.UNKNOWN;
    }

    private static Outcome outcomeOf(Creation creation) {
        return switch (creation.status()) {
            case CREATED -> Outcome.OK;
            case EXISTS -> Outcome.REFUSED;
            case FAILED, BAD_INPUT -> Outcome.FAILED;
            case UNKNOWN -> Outcome.UNKNOWN;
        };
    }

    /** One operation, with its look-ups done before the clock starts. */
    private final class Play {
        private final Operation asked;
        private final int volume;
        private final int server;
        private final TidepoolClient client;
        private long epoch;
        private long startUs;
        private boolean retried;

        /** A workload may also delete, and have any server change any volume's keys, as only an operator may. */
        private boolean privileged;

        private Effort spent = Effort.NONE;
        private @Nullable HistoryRow row;

        Play(Operation asked) {
            this.asked = asked;
            volume = workload.volumes().indexOf(asked.volume());
            server = workload.fleet().serverIndex(asked.server());
            client = servers.clientOf(server);
        }

        /** Servers share loops only here, so a promote does not wait behind the flood of others. */
        void dispatch(ReplayClock clock) {
            EventLoop loop = servers.loopOf(server);
            Runnable send = () -> send(clock);
            try {
                if (asked.op() == Op.PROMOTE) {
                    loop.executeFirst(send);
                } else {
                    loop.execute(send);
                }
            } catch (RejectedExecutionException tooFarBehind) {
                start(clock);
                giveUp(clock);
            }
        }

        private void start(ReplayClock clock) {
            ShownEpochs.Reading shown = epochs.read(volume, clock);
            epoch = asked.epoch() == Operation.NO_EPOCH ? shown.epoch() : asked.epoch();
            startUs = shown.atUs();
        }

        private void send(ReplayClock clock) {
            start(clock);
            submit(clock);
        }

        private long leftNs(ReplayClock clock) {
            return retryFor.toNanos() + TimeUnit.MICROSECONDS.toNanos(asked.atUs() - clock.nowUs());
        }

        private void submit(ReplayClock clock) {
            long leftNs = leftNs(clock);
            if (leftNs <= 0) {
                giveUp(clock);
            } else if (asked.op() == Op.CREATE) {
                var wanted =
                        new NewVolume(asked.volume(), asked.server(), asked.namesSecondary() ? asked.value() : null);
                var unused =
                        servers.privilegedClientOf(server).create(wanted).thenAccept(creation -> end(creation, clock));
            } else {
                var request = Request.of(actionOf(asked, epoch), Math.min(leftNs, Replay.TIMEOUT.toNanos()));
                TidepoolClient asker = privileged ? servers.privilegedClientOf(server) : client;
                ClientInternals.submit(asker, asked.volume(), request, reply -> end(reply, clock));
            }
        }

        private void giveUp(ReplayClock clock) {
            finish(clock.nowUs(), Outcome.FAILED, null, clock);
        }

        private void end(Creation creation, ReplayClock clock) {
            spent = spent.plus(new Effort(1, 0, 0));
            Route route = creation.route();
            if (creation.status() == Creation.Status.FAILED) {
                servers.loopOf(server).after(CREATE_AGAIN_NS, () -> retry(clock));
            } else if (route != null && route.record() != null) {
                answer(Outcome.OK, new Reply.Ok(route.record(), List.of(), spent), clock);
            } else {
                finish(clock.nowUs(), outcomeOf(creation), null, clock);
            }
        }

        private void answer(Outcome outcome, Reply.Answered answer, ReplayClock clock) {
            finish(epochs.show(volume, answer.record().epoch(), clock), outcome, answer, clock);
        }

        private void end(Reply reply, ReplayClock clock) {
            spent = spent.plus(reply.effort());
            Outcome outcome = outcomeOf(reply);
            if (!privileged
                    && reply instanceof Reply.NotApplied refused
                    && refused.reason() == Reply.Reason.FORBIDDEN) {
                privileged = true;
                submit(clock);
            } else if (mayRetry(reply, clock)) {
                servers.loopOf(server).after(reply.retryAfter().toNanos(), () -> retry(clock));
            } else if (outcome.isAnswer() && reply instanceof Reply.Answered answer) {
                answer(outcome, answer, clock);
            } else {
                finish(clock.nowUs(), outcome, null, clock);
            }
        }

        /** The client may refuse an operation long before its time is up, and leaves it to its caller to ask again. */
        private boolean mayRetry(Reply reply, ReplayClock clock) {
            return reply instanceof Reply.NotApplied refused
                    && refused.reason() == Reply.Reason.OVERLOADED
                    && reply.retryAfter().toNanos() < leftNs(clock);
        }

        private void retry(ReplayClock clock) {
            if (!retried && retrying[server] == MAX_RETRYING_PER_SERVER) {
                awaitingBudget.get(server).add(this);
                return;
            }
            retrying[server] += retried ? 0 : 1;
            retried = true;
            submit(clock);
        }

        /** The place in the budget goes straight to the next in line, if any. */
        private void leaveBudget(ReplayClock clock) {
            Play next = awaitingBudget.get(server).poll();
            if (next == null) {
                retrying[server]--;
            } else {
                next.retried = true;
                servers.loopOf(server).soon(() -> next.submit(clock));
            }
        }

        private void finish(long endUs, Outcome outcome, Reply.@Nullable Answered answer, ReplayClock clock) {
            if (retried) {
                leaveBudget(clock);
            }
            row = new HistoryRow(
                    asked.op(),
                    asked.volume(),
                    asked.server(),
                    epoch,
                    asked.key(),
                    asked.expect(),
                    asked.value(),
                    asked.atUs(),
                    startUs,
                    endUs,
                    outcome,
                    answer == null ? Operation.NO_EPOCH : answer.record().epoch(),
                    answer == null ? "" : answer.record().primary(),
                    answer == null ? "" : Objects.toString(answer.record().secondary(), ""),
                    answer == null || answer.values().isEmpty()
                            ? ""
                            : answer.values().get(0).toString(),
                    spent.attempts(),
                    spent.redirects(),
                    spent.hints());
            unfinished.countDown();
        }
    }
}

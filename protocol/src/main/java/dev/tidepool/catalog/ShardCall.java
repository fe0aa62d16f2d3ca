package dev.tidepool.catalog;

import dev.tidepool.catalog.CatalogMethods.Routed;
import dev.tidepool.cell.Seat;
import dev.tidepool.driver.Effort;
import dev.tidepool.env.RetryPauses;
import dev.tidepool.env.Scheduler;
import dev.tidepool.rpc.Denial;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.Pacing;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.rpc.RpcTimes;
import dev.tidepool.wire.Writable;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One question to a shard: follows redirects, and tries one more node at each pause until any of them answers. */
final class ShardCall<Q extends Writable, R extends Writable> implements Rpc.Listener<Routed<R>> {

    private static final long HELP_EVERY_NS = Scheduler.SECOND;

    private final Rpc rpc;
    private final Contacts contacts;
    private final ShardCarrier carrier;
    private final Question<Q, R> question;
    private final Consumer<CatalogReply<R>> done;
    private final Rpc.Exchange<Q, Routed<R>> exchange;
    private final long startNs;
    private final long deadlineNs;
    private final ArrayDeque<Integer> next = new ArrayDeque<>();
    private final Map<Integer, Long> quietUntilNs = new HashMap<>();
    private final Map<Integer, Long> askedNs = new HashMap<>();
    private List<Integer> members = List.of();
    private Scheduler.Timer timer = () -> {};
    private BooleanSupplier needed = () -> true;
    private int repeats;
    private int repeatsBeforeRedirect;
    private int hints;
    private int denials;
    private long lastHintNs;
    private long helpedAtNs;

    /** {@code hedgeNs} is the first pause. Later ones double at every other try. */
    record Question<Q extends Writable, R extends Writable>(
            Method<Q, Routed<R>> method, Q request, int shardKey, Priority priority, long hedgeNs) {}

    ShardCall(
            Rpc rpc,
            Contacts contacts,
            ShardCarrier carrier,
            Question<Q, R> question,
            long timeoutNs,
            Consumer<CatalogReply<R>> done) {
        this.rpc = rpc;
        this.contacts = contacts;
        this.carrier = carrier;
        this.question = question;
        this.done = done;
        this.exchange = rpc.open(question.method(), question.priority(), this);
        this.startNs = rpc.scheduler().nowNs();
        this.deadlineNs = startNs + timeoutNs;
        this.helpedAtNs = startNs;
    }

    /** It ends with no answer at the first pause after which the test fails. */
    ShardCall<Q, R> onlyWhile(BooleanSupplier isNeeded) {
        needed = isNeeded;
        return this;
    }

    void askNext() {
        long nowNs = rpc.scheduler().nowNs();
        if (next.isEmpty()) {
            next.addAll(members);
            next.addAll(contacts.toAsk(question.shardKey(), rpc.random()));
            if (question.priority() == Priority.BACKGROUND) {
                putSwampedLast();
            }
        }
        // A key may only not have reached the nodes yet, and anyone can forge the word that it is unknown.
        Denial refusal = next.isEmpty() && repeats > 0 ? rpc.refusals().since(startNs) : null;
        if (refusal != null && refusal != Denial.UNKNOWN_KEY) {
            finish(null);
            return;
        }
        long queuedNs = 0;
        while (!next.isEmpty()) {
            int node = next.remove();
            if (quietUntilNs.getOrDefault(node, nowNs) - nowNs <= 0) {
                contacts.met(node);
                askedNs.put(node, nowNs);
                exchange.send(List.of(node), question.request());
                queuedNs = question.priority() == Priority.CLIENT
                                && !rpc.congestion().guessesFromAStall(node)
                        ? rpc.congestion().guessNs(node)
                        : 0;
                break;
            }
        }
        if (queuedNs > RpcTimes.AVOIDABLE_QUEUE_NS) {
            List<Integer> others = contacts.toAsk(question.shardKey(), rpc.random());
            queuedNs = rpc.congestion().worthWaitingNs(queuedNs, others, others, 1, Priority.CLIENT);
        }
        long pauseNs =
                RetryPauses.doubledNs(question.hedgeNs(), (repeats - repeatsBeforeRedirect) / 2, Pacing.LONGEST_NS);
        pauseNs = Math.max(pauseNs, 2 * queuedNs);
        pauseNs += rpc.random().nextLong(pauseNs / 2);
        long leftNs = deadlineNs - nowNs;
        pauseNs = Pacing.leavingAChanceNs(pauseNs, leftNs);
        timer.cancel();
        timer = pauseNs < leftNs
                ? rpc.scheduler().after(pauseNs, this::repeat)
                : rpc.scheduler().after(Math.max(0, leftNs), () -> finish(null));
    }

    /** Any member can answer, and a swamped one may be needed for its votes. */
    private void putSwampedLast() {
        List<Integer> swamped =
                next.stream().filter(rpc.congestion()::isSwamped).toList();
        next.removeAll(swamped);
        next.addAll(swamped);
    }

    private void repeat() {
        repeats++;
        if (needed.getAsBoolean()) {
            askNext();
        } else {
            finish(null);
        }
    }

    @Override
    public void answered(int node, Routed<R> reply) {
        if (members.isEmpty()) {
            // Timed from the start, an outage would pass for a long way.
            rpc.firstReplyTook(rpc.scheduler().nowNs() - askedNs.getOrDefault(node, startNs));
        }
        if (reply.answer() != null) {
            finish(reply.answer());
            return;
        }
        if (members.contains(node)) {
            helpIfStuck(); // Former and new members that do not hear each other each point to the others.
        }
        if (!members.containsAll(reply.members())) {
            // Only the first redirect is followed at once, or two nodes with stale rosters could bounce it for ever.
            boolean first = members.isEmpty();
            members = reply.members();
            next.clear();
            if (first) {
                repeatsBeforeRedirect = repeats;
                askNext();
            }
        }
    }

    @Override
    public void busy(int node, long retryAfterNs) {
        quietUntilNs.put(node, rpc.scheduler().nowNs() + retryAfterNs);
        lastHintNs = retryAfterNs;
        hints++;
    }

    @Override
    public void unable(int node, long retryAfterNs) {
        quietUntilNs.put(node, rpc.scheduler().nowNs() + retryAfterNs);
        helpIfStuck();
    }

    private void helpIfStuck() {
        long nowNs = rpc.scheduler().nowNs();
        if (nowNs - helpedAtNs >= HELP_EVERY_NS) {
            helpedAtNs = nowNs;
            carrier.help(question.shardKey());
        }
    }

    @Override
    public void denied(int node, Denial why) {
        if (++denials == Seat.MAJORITY) {
            finish(null);
        }
    }

    private void finish(@Nullable R answer) {
        timer.cancel();
        exchange.close();
        done.accept(new CatalogReply<>(answer, new Effort(repeats, 0, hints), lastHintNs));
    }
}

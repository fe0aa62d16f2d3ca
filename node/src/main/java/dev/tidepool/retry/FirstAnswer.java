package dev.tidepool.retry;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.Result;
import dev.tidepool.cell.Verdict;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.env.Scheduler;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One try of a keyed write, whose refusal must be that of the key's other tries. A server with no copy gets no receipt,
 * so the members note its refusal instead. See journal/bugs/agent-refusal-not-kept.md.
 */
final class FirstAnswer {
    private static final long NS_PER_US = 1_000;

    /** A dead member is asked for this long, whatever the caller's timeout. */
    private static final long POLL_NS = 2 * Scheduler.SECOND;

    private final KeyedRequests.Means means;
    private final Scheduler scheduler;
    private final Request request;
    private final Request.Key key;
    private final BiConsumer<Request, Consumer<Outcome>> run;
    private final Consumer<Outcome> done;
    private final long deadlineNs;

    FirstAnswer(
            KeyedRequests.Means means,
            Request request,
            BiConsumer<Request, Consumer<Outcome>> run,
            Consumer<Outcome> done) {
        this.means = means;
        this.scheduler = means.rpc().scheduler();
        this.request = request;
        this.key = Objects.requireNonNull(request.key());
        this.run = run;
        this.done = done;
        this.deadlineNs = scheduler.nowNs() + request.timeoutNs();
    }

    void start() {
        long aheadUs = key.stamp() - means.clock().nowUs();
        boolean early = aheadUs > 0 && aheadUs <= KeyedWrite.MAX_AHEAD_US;
        long dueNs = scheduler.nowNs() + (early ? aheadUs * NS_PER_US : 0);
        run.accept(request, outcome -> {
            if (early && (serverToAskAbout(outcome) != null || isUnfenced(outcome))) {
                againAt(dueNs, outcome);
            } else {
                agree(outcome);
            }
        });
    }

    /** A later member, or the name's next volume, tells a retry from a first try only by the key being older than itself. */
    private void againAt(long dueNs, Outcome early) {
        if (dueNs - deadlineNs < 0) {
            scheduler.after(
                    Math.max(0, dueNs - scheduler.nowNs()), () -> run.accept(request.within(leftNs()), this::agree));
        } else {
            Outcome.Reason reason = isUnfenced(early) ? Outcome.Reason.GONE : Outcome.Reason.NO_MAJORITY;
            done.accept(new Outcome.Unknown(reason, early.effort()));
        }
    }

    private boolean isUnfenced(Outcome outcome) {
        return request.server() != null
                && outcome instanceof Outcome.NotApplied
                && outcome.reason() == Outcome.Reason.GONE;
    }

    private void agree(Outcome outcome) {
        String server = serverToAskAbout(outcome);
        if (server == null || !(outcome instanceof Outcome.Answered own)) {
            done.accept(outcome);
            return;
        }
        var offer =
                new KeyNote.Offer(own.state().cell(), server, key.id(), key.stamp(), new KeyNote(own.result(), false));
        Consumer<@Nullable KeyNote> heard = note -> {
            if (note != null) {
                done.accept(by(note, own));
            } else if (leftNs() > 0) {
                agree(own);
            } else {
                done.accept(new Outcome.Unknown(Outcome.Reason.NO_MAJORITY, own.effort()));
            }
        };
        new NotePoll(means.rpc(), offer, heard)
                .start(own.state().membership().nodes(), request.priority(), Math.min(leftNs(), POLL_NS));
    }

    private Outcome by(KeyNote note, Outcome.Answered own) {
        Result first = note.refusal();
        return first == null || (note.restamped() && mayMissGrant(own))
                ? new Outcome.Unknown(Outcome.Reason.FORGOTTEN, own.effort())
                : new Outcome.Answered(first, own.state(), own.effort());
    }

    /** On whose shelf the members may have more to say of this outcome, or null if it stands by itself. */
    private @Nullable String serverToAskAbout(Outcome outcome) {
        if (!(outcome instanceof Outcome.Answered answered) || answered.result().verdict() != Verdict.REFUSED) {
            return null;
        }
        String server = request.server();
        if (server != null && mayHaveLackedCopy(server, answered.result().record())) {
            return server;
        }
        return request.action() instanceof Action.Promote promote && mayMissGrant(answered) ? promote.server() : null;
    }

    /** Whether some epoch from the request's to this record's may have had no copy on the server. A primary had one before. */
    private boolean mayHaveLackedCopy(String server, VolumeRecord record) {
        int epochsHeld = record.primary().equals(server) ? 2 : record.hasCopyOn(server) ? 1 : 0;
        return request.action().lastEpoch() <= record.epoch() - epochsHeld;
    }

    private boolean mayMissGrant(Outcome.Answered refusal) {
        return request.action() instanceof Action.Promote promote && KeyedPromote.mayMissGrant(promote, refusal);
    }

    private long leftNs() {
        return Math.max(0, deadlineNs - scheduler.nowNs());
    }
}

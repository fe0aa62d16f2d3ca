package dev.tidepool.retry;

import dev.tidepool.catalog.Entries;
import dev.tidepool.cell.Action;
import dev.tidepool.cell.Result;
import dev.tidepool.cell.Verdict;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.env.Scheduler;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One try of a keyed write, whose refusal must be that of the key's other tries. Where receipts cannot see to that,
 * the members do, by a {@link RefusalNote} or a {@link KeyMark}. See journal/bugs/agent-refusal-not-kept.md.
 */
final class FirstAnswer {
    private static final long NS_PER_US = 1_000;

    /** A silent catalog must not keep the caller for long from reading the volume instead. */
    private static final long CATALOG_PATIENCE_NS = 2 * Scheduler.SECOND;

    private final KeyedRequests.Means means;
    private final Scheduler scheduler;
    private final String name;
    private final Request request;
    private final Request.Key key;
    private final BiConsumer<Request, Consumer<Outcome>> run;
    private final Consumer<Outcome> done;
    private final long deadlineNs;

    FirstAnswer(
            KeyedRequests.Means means,
            String name,
            Request request,
            BiConsumer<Request, Consumer<Outcome>> run,
            Consumer<Outcome> done) {
        this.means = means;
        this.scheduler = means.rpc().scheduler();
        this.name = name;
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
            if (early && (needsNote(outcome) || isUnfenced(outcome))) {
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
                    Math.max(0, dueNs - scheduler.nowNs()),
                    () -> run.accept(request.within(leftNs()), again -> agree(KeyedRequests.unhinted(again))));
        } else {
            giveUp(isUnfenced(early) ? Outcome.Reason.GONE : Outcome.Reason.NO_MAJORITY, early);
        }
    }

    private boolean isUnfenced(Outcome outcome) {
        return request.server() != null && KeyedRequests.isNoSuchVolume(outcome);
    }

    private void agree(Outcome outcome) {
        if (isUnfenced(outcome)) {
            denyUnlessRefusedBefore(outcome);
        } else if (!(outcome instanceof Outcome.Answered own)) {
            done.accept(outcome);
        } else if (mayYetBeGranted(request.action(), own)) {
            bind(own);
        } else if (request.action() instanceof Action.Promote promote && needsOwnStamp(promote, own)) {
            mark(KeyMark.NONE, own, () -> noteUnlessOfEarlierVolume(promote, own, false));
        } else {
            note(own);
        }
    }

    /** Whether the refusal holds only if no try had another stamp. Under the horizon, every try asks for dropped receipts. */
    private boolean needsOwnStamp(Action.Promote promote, Outcome.Answered own) {
        return KeyedPromote.mayMissGrant(promote, own)
                || (KeyedPromote.mayTurnIntoLoss(request, own)
                        && !own.state().receipts().mayHaveDropped(key.stamp()));
    }

    /** A note ends with its volume and is not in the tombstone's horizon, so the key must be later than the deletion. */
    private void denyUnlessRefusedBefore(Outcome noSuchVolume) {
        means.volumes().catalog().freeForNs(name, request.priority(), catalogPatienceNs(), freeNs -> {
            if (freeNs > 0 && key.stamp() > means.clock().nowUs() - freeNs / NS_PER_US) {
                done.accept(noSuchVolume);
            } else {
                giveUp(Outcome.Reason.GONE, noSuchVolume);
            }
        });
    }

    /** For a refusal whose reason can pass. */
    private void bind(Outcome.Answered own) {
        if (!(request.action() instanceof Action.Promote)) {
            mark(KeyMark.REFUSED, own, () -> note(own));
        } else if (own.result().verdict().refusesServer()) {
            // No horizon stops a promote, so only the mark will.
            KeyMark.storeRefusal(request.within(leftNs()), own.state().location(), means.rpc(), all -> {
                if (all != null && !all.refused()) {
                    giveUp(Outcome.Reason.FORGOTTEN, own);
                } else {
                    unlessRestamped(all, own, () -> note(own));
                }
            });
        } else {
            // Its epoch may come in any later volume of the name, where no mark stops it and no horizon may.
            giveUp(Outcome.Reason.FORGOTTEN, own);
        }
    }

    private void mark(KeyMark mark, Outcome.Answered own, Runnable then) {
        mark.addTo(
                request.within(leftNs()), own.state().location(), means.rpc(), all -> unlessRestamped(all, own, then));
    }

    /** A try under another stamp may have been granted, or may yet be, for all that the cell's receipts show. */
    private void unlessRestamped(@Nullable KeyMark all, Outcome.Answered own, Runnable then) {
        if (all == null || all.restamped()) {
            giveUp(all == null ? Outcome.Reason.NO_MAJORITY : Outcome.Reason.FORGOTTEN, own);
        } else {
            then.run();
        }
    }

    /**
     * An earlier volume of the name may have granted such a try, and its marks ended with it. That takes an epoch which
     * ended there, and so one that is more than two below this volume's first.
     */
    private void noteUnlessOfEarlierVolume(Action.Promote promote, Outcome.Answered own, boolean fresh) {
        if (own.result().record().epoch() - promote.epoch() <= 2) {
            note(own);
            return;
        }
        means.volumes().catalog().lookUp(List.of(name), fresh, request.priority(), catalogPatienceNs(), reply -> {
            Entries entries = reply.answer();
            if (entries == null) {
                giveUp(Outcome.Reason.FORGOTTEN, own);
                return;
            }
            boolean isOwn = entries.first().names(own.state().cell());
            if (isOwn && entries.first().epoch() - promote.epoch() <= 2) {
                note(own);
            } else if (isOwn || entries.fresh()) {
                giveUp(Outcome.Reason.FORGOTTEN, own);
            } else {
                noteUnlessOfEarlierVolume(promote, own, true);
            }
        });
    }

    private long catalogPatienceNs() {
        return Math.min(leftNs(), CATALOG_PATIENCE_NS);
    }

    private void note(Outcome.Answered own) {
        String server = request.server();
        if (server == null || !needsNote(own)) {
            done.accept(own);
            return;
        }
        new RefusalNote.Offer(own.state().cell(), server, key.id(), key.stamp(), own.result())
                .putTo(means.rpc(), own.state().membership().nodes(), request.priority(), leftNs(), note -> {
                    Result first = note == null ? null : note.refusal();
                    if (first == null) {
                        giveUp(note == null ? Outcome.Reason.NO_MAJORITY : Outcome.Reason.FORGOTTEN, own);
                    } else {
                        done.accept(new Outcome.Answered(first, own.state(), own.effort()));
                    }
                });
    }

    /** Whether some epoch from the request's to the refusal's may have had no copy on the server. A primary had one before. */
    private boolean needsNote(Outcome outcome) {
        String server = request.server();
        if (server == null
                || !(outcome instanceof Outcome.Answered answered)
                || answered.result().verdict() != Verdict.REFUSED) {
            return false;
        }
        VolumeRecord record = answered.result().record();
        int epochsHeld = record.primary().equals(server) ? 2 : record.hasCopyOn(server) ? 1 : 0;
        long epoch = request.action().lastEpoch();
        // Once its receipt is dropped, an early promote would be refused as a loser.
        return epoch <= record.epoch() - epochsHeld
                || (request.action() instanceof Action.Promote
                        && epoch > record.epoch()
                        && epoch < answered.state().record().epoch());
    }

    /** Whether this refuses the end of an epoch that was still to come, or for a server's sake, and it has not ended. */
    static boolean mayYetBeGranted(Action action, Outcome.Answered answered) {
        Result result = answered.result();
        return (action instanceof Action.Promote
                        || action instanceof Action.Attach
                        || action instanceof Action.Switchover)
                && action.lastEpoch() >= answered.state().record().epoch()
                && (action.lastEpoch() > result.record().epoch()
                        || result.verdict().refusesServer());
    }

    private void giveUp(Outcome.Reason reason, Outcome withheld) {
        done.accept(new Outcome.Unknown(reason, withheld.effort()));
    }

    private long leftNs() {
        return Math.max(0, deadlineNs - scheduler.nowNs());
    }
}

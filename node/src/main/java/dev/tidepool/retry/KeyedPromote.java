package dev.tidepool.retry;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Result;
import dev.tidepool.cell.Verdict;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.driver.Effort;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.driver.Route;
import dev.tidepool.driver.ServerRefusal;
import dev.tidepool.rpc.Rpc;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One try of a promote with a key. An epoch ends only once, so the stamp does not guard against a second effect, and
 * neither a clock nor a horizon may stop it. The stamp only tells whether a refusal holds for the earlier tries.
 */
public final class KeyedPromote {
    private static final Outcome NO_MAJORITY = new Outcome.Unknown(Outcome.Reason.NO_MAJORITY, Effort.NONE);

    private final Rpc rpc;
    private final BiConsumer<Request, Consumer<Outcome>> submit;
    private final Supplier<@Nullable Route> route;
    private final Request request;
    private final Action.Promote promote;
    private final long deadlineNs;

    public KeyedPromote(
            Rpc rpc, BiConsumer<Request, Consumer<Outcome>> submit, Supplier<@Nullable Route> route, Request request) {
        this.rpc = rpc;
        this.submit = submit;
        this.route = route;
        this.request = request;
        this.promote = (Action.Promote) request.action();
        this.deadlineNs = rpc.scheduler().nowNs() + request.timeoutNs();
    }

    /** The stamp is the key's own, unless that may be in the future. */
    public void start(long stamp, Consumer<Outcome> done) {
        Request.Key key = Objects.requireNonNull(request.key());
        boolean restamped = stamp != key.stamp();
        // Now, as this party may not live to see the end; and then again, as the route may be missing or stale.
        if (restamped) {
            markRestamped(request, mark -> {});
        }
        submit.accept(request.withKey(new Request.Key(key.id(), stamp)), outcome -> {
            if (outcome instanceof Outcome.Unknown && outcome.reason() == Outcome.Reason.FORGOTTEN) {
                markRestamped(request.within(leftNs()), mark -> runWithNoKey(mark, outcome, done));
            } else if (!restamped) {
                done.accept(outcome);
            } else {
                markRestamped(request, mark -> {});
                // Each try had another stamp, so the cell may have taken this one for the first.
                var forgotten = new Outcome.Unknown(Outcome.Reason.FORGOTTEN, outcome.effort());
                done.accept(holdsForAllStamps(outcome) ? outcome : ofAllTries(outcome, forgotten));
            }
        });
    }

    private void markRestamped(Request timed, Consumer<@Nullable KeyMark> then) {
        Route known = route.get();
        if (known == null) {
            then.accept(null);
        } else {
            KeyMark.RESTAMPED.addTo(timed, known.location(), rpc, then);
        }
    }

    private void runWithNoKey(@Nullable KeyMark mark, Outcome forgotten, Consumer<Outcome> done) {
        if (mark == null || mark.refused()) {
            done.accept(mark == null ? NO_MAJORITY : forgotten);
        } else {
            submit.accept(request.withKey(null).within(leftNs()), again -> {
                Outcome outcome = ofAllTries(again, forgotten);
                // A server's earlier refusal is in its note.
                if (request.server() == null
                        && outcome instanceof Outcome.Answered lost
                        && lost.result().verdict() != Verdict.OK) {
                    new ReceiptInquiry(
                                    report -> refuseBy(report, lost, done),
                                    heardAny -> done.accept(heardAny ? forgotten : NO_MAJORITY))
                            .start(rpc, lost.state(), request.within(Math.max(0, leftNs())));
                } else {
                    done.accept(outcome);
                }
            });
        }
    }

    /** Gives the refusal that an earlier try had, or this one if there was none. False if the report does not tell. */
    private boolean refuseBy(ReceiptReport report, Outcome.Answered lost, Consumer<Outcome> done) {
        CellState state = report.openStateOf(lost.state().cell());
        if (state == null) {
            return false;
        }
        Result receipt = report.result();
        boolean absent = Objects.requireNonNull(request.key()).stamp() > report.horizon()
                && lost.state().lacksOnlyReceiptsOf(state);
        Result first =
                receipt != null ? ServerRefusal.read(promote, receipt, state, null) : absent ? lost.result() : null;
        if (first != null) {
            done.accept(new Outcome.Answered(first, lost.state(), lost.effort()));
        }
        return first != null;
    }

    private long leftNs() {
        return deadlineNs - rpc.scheduler().nowNs();
    }

    /** Whether a try under another stamp may have been granted, for all that this refusal shows. */
    static boolean mayMissGrant(Action.Promote promote, Outcome.Answered refusal) {
        return refusal.result().verdict() != Verdict.OK
                && !hasAllGrants(promote, refusal)
                && !isLost(promote, refusal.result().record());
    }

    /** Whether a try that misses this refusal's receipt may be refused as a loser, with the next record. A server has a note. */
    static boolean mayTurnIntoLoss(Request request, Outcome.Answered answered) {
        return request.server() == null
                && answered.result().verdict() != Verdict.OK
                && answered.result().record().epoch() <= request.action().lastEpoch();
    }

    /** The epoch had not ended, or the cell has every receipt that it ever made. */
    private static boolean hasAllGrants(Action.Promote promote, Outcome.Answered answered) {
        return answered.result().record().epoch() <= promote.epoch()
                || answered.state().receipts().horizon() == 0;
    }

    private static boolean isLost(Action.Promote promote, VolumeRecord record) {
        return record.epoch() == promote.epoch() + 1 && !record.primary().equals(promote.server());
    }

    private boolean holdsForAllStamps(Outcome outcome) {
        if (outcome instanceof Outcome.Answered answered) {
            return hasAllGrants(promote, answered)
                    && !FirstAnswer.mayYetBeGranted(promote, answered)
                    && !mayTurnIntoLoss(request, answered);
        }
        return outcome instanceof Outcome.Unknown || outcome.reason() != Outcome.Reason.GONE;
    }

    /** A refusal that no receipt backs holds for the earlier tries only while the record shows who ended the epoch. */
    private Outcome ofAllTries(Outcome outcome, Outcome forgotten) {
        if (outcome instanceof Outcome.Answered answered) {
            boolean lost = isLost(promote, answered.result().record());
            return answered.result().verdict() == Verdict.OK || lost ? outcome : forgotten;
        }
        return KeyedRequests.isNoSuchVolume(outcome) ? forgotten : NO_MAJORITY;
    }
}

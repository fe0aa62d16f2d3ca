package dev.tidepool.retry;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.Verdict;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.driver.Effort;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.env.Scheduler;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * One try of a promote with a key. An epoch ends only once, so the stamp does not guard against a second effect, and
 * neither a clock nor a horizon may stop it. The stamp only tells whether a refusal holds for the earlier tries.
 */
final class KeyedPromote {
    private static final Outcome NO_MAJORITY = new Outcome.Unknown(Outcome.Reason.NO_MAJORITY, Effort.NONE);

    private final Scheduler scheduler;
    private final BiConsumer<Request, Consumer<Outcome>> submit;
    private final Request request;
    private final Action.Promote promote;

    KeyedPromote(Scheduler scheduler, BiConsumer<Request, Consumer<Outcome>> submit, Request request) {
        this.scheduler = scheduler;
        this.submit = submit;
        this.request = request;
        this.promote = (Action.Promote) request.action();
    }

    /** The stamp is the key's own, unless that may be in the future. */
    void start(long stamp, Consumer<Outcome> done) {
        long deadlineNs = scheduler.nowNs() + request.timeoutNs();
        Request.Key key = Objects.requireNonNull(request.key());
        submit.accept(request.withKey(new Request.Key(key.id(), stamp)), outcome -> {
            if (outcome instanceof Outcome.Unknown && outcome.reason() == Outcome.Reason.FORGOTTEN) {
                Request afresh = request.withKey(null).within(deadlineNs - scheduler.nowNs());
                submit.accept(afresh, again -> done.accept(ofAllTries(again, outcome)));
            } else if (stamp == key.stamp() || missesNoGrant(outcome)) {
                done.accept(outcome);
            } else {
                // Each try had another stamp, so the cell may have taken this one for the first.
                done.accept(ofAllTries(outcome, new Outcome.Unknown(Outcome.Reason.FORGOTTEN, outcome.effort())));
            }
        });
    }

    /** Whether a try under another stamp may have been granted, for all that this refusal shows. */
    static boolean mayMissGrant(Action.Promote promote, Outcome.Answered refusal) {
        return !hasAllGrants(promote, refusal)
                && !isLost(promote, refusal.result().record());
    }

    /** The epoch had not ended, or the cell has every receipt that it ever made. */
    private static boolean hasAllGrants(Action.Promote promote, Outcome.Answered answered) {
        return answered.result().record().epoch() <= promote.epoch()
                || answered.state().receipts().horizon() == 0;
    }

    private static boolean isLost(Action.Promote promote, VolumeRecord record) {
        return record.epoch() == promote.epoch() + 1 && !record.primary().equals(promote.server());
    }

    private boolean missesNoGrant(Outcome outcome) {
        if (outcome instanceof Outcome.Answered answered) {
            return hasAllGrants(promote, answered);
        }
        return outcome instanceof Outcome.Unknown || outcome.reason() != Outcome.Reason.GONE;
    }

    /** A refusal that no receipt backs holds for the earlier tries only while the record shows who ended the epoch. */
    private Outcome ofAllTries(Outcome outcome, Outcome forgotten) {
        if (outcome instanceof Outcome.Answered answered) {
            boolean lost = isLost(promote, answered.result().record());
            return answered.result().verdict() == Verdict.OK || lost ? outcome : forgotten;
        }
        boolean gone = outcome instanceof Outcome.NotApplied && outcome.reason() == Outcome.Reason.GONE;
        return gone ? forgotten : NO_MAJORITY;
    }
}

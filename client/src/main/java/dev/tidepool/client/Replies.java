package dev.tidepool.client;

import dev.tidepool.cell.Result;
import dev.tidepool.cell.Verdict;
import dev.tidepool.creation.Creation;
import dev.tidepool.driver.Outcome;
import java.time.Duration;

/** Turns the driver's outcomes, which hold a cell's internals, into what users see. */
final class Replies {
    private Replies() {}

    static Reply of(Outcome outcome) {
        if (outcome instanceof Outcome.Answered answered) {
            Result result = answered.result();
            return result.verdict() == Verdict.OK
                    ? new Reply.Ok(result.record(), result.values(), outcome.effort())
                    : new Reply.Refused(result.verdict(), result.record(), result.values(), outcome.effort());
        }
        if (outcome instanceof Outcome.NotApplied failed) {
            return new Reply.NotApplied(of(failed.reason()), Duration.ofNanos(failed.retryAfterNs()), outcome.effort());
        }
        return new Reply.Unknown(of(((Outcome.Unknown) outcome).reason()), outcome.effort());
    }

    /** For a creation that the client itself turned away or cut short. */
    static Creation asCreation(Reply unanswered) {
        return unanswered instanceof Reply.Unknown
                ? new Creation(Creation.Status.UNKNOWN, null, "the client was closed")
                : new Creation(Creation.Status.FAILED, null, "the client is closed, or has too much to do");
    }

    static Reply.Reason of(Outcome.Reason reason) {
        return switch (reason) {
            case NO_MAJORITY -> Reply.Reason.NO_MAJORITY;
            case OVERLOADED -> Reply.Reason.OVERLOADED;
            case NO_SUCH_SERVER -> Reply.Reason.NO_SUCH_SERVER;
            case FULL -> Reply.Reason.FULL;
            case GONE -> Reply.Reason.NO_SUCH_VOLUME;
            case FORGOTTEN, BARRED, EARLY -> Reply.Reason.FORGOTTEN;
            case FORBIDDEN -> Reply.Reason.FORBIDDEN;
            case CREDENTIAL_EXPIRED -> Reply.Reason.CREDENTIAL_EXPIRED;
            case CREDENTIAL_REVOKED -> Reply.Reason.CREDENTIAL_REVOKED;
            case KEY_UNKNOWN -> Reply.Reason.KEY_UNKNOWN;
            case ROLLED_BACK -> Reply.Reason.ROLLED_BACK;
        };
    }
}

package dev.tidepool.volumes;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.Condition;
import dev.tidepool.cell.Transaction;
import dev.tidepool.consensus.ServerLimits;
import dev.tidepool.driver.Outcome;
import dev.tidepool.env.Claims;
import dev.tidepool.env.Role;
import dev.tidepool.rpc.Denial;
import dev.tidepool.rpc.Rpc;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The client's side of its credential. Members enforce the rules; this only gives the caller a prompt and clear error. */
public final class CredentialGuard {
    private CredentialGuard() {}

    /** Whether the credential could never do this, whatever volumes it holds. */
    public static boolean forbids(@Nullable Claims own, Action action) {
        if (own == null || action.readOnly()) {
            return false;
        }
        if (own.role() == Role.PROVISIONER) {
            // A refusal changes nothing. It cancels a deletion that was given up.
            return !(action instanceof Action.Delete || action.equals(Transaction.REFUSAL));
        }
        if (action instanceof Transaction transaction) {
            return own.role() != Role.SERVER
                    || (action.sizeBytes() > ServerLimits.MAX_ACTION_BYTES
                            && action.encode().length > ServerLimits.MAX_ACTION_BYTES)
                    || transaction.conditions().stream()
                            .anyMatch(
                                    each -> each instanceof Condition.PrimaryIs fence && !own.isServer(fence.server()));
        }
        return !((action instanceof Action.Promote promote && own.isServer(promote.server()))
                || (action instanceof Action.Attach attach && own.isServer(attach.server()))
                || (action instanceof Action.Switchover swap && own.isServer(swap.server())));
    }

    /** Where no majority answered and nodes have refused the party's credential or key meanwhile, that is the reason. */
    static Consumer<Outcome> explaining(Rpc rpc, Consumer<Outcome> done) {
        long startNs = rpc.scheduler().nowNs();
        return outcome -> {
            Denial why = rpc.refusals().since(startNs);
            done.accept(why == null ? outcome : because(why, outcome));
        };
    }

    public static Outcome.Reason reasonFor(Denial why) {
        return switch (why) {
            case EXPIRED -> Outcome.Reason.CREDENTIAL_EXPIRED;
            case REVOKED -> Outcome.Reason.CREDENTIAL_REVOKED;
            case UNKNOWN_KEY -> Outcome.Reason.KEY_UNKNOWN;
            case FORBIDDEN, UNPROVEN, VETOED, DEFERRED -> Outcome.Reason.FORBIDDEN;
        };
    }

    private static Outcome because(Denial why, Outcome outcome) {
        Outcome.Reason reason = reasonFor(why);
        if (outcome instanceof Outcome.NotApplied failed && failed.reason() == Outcome.Reason.NO_MAJORITY) {
            return new Outcome.NotApplied(reason, 0, outcome.effort());
        }
        return outcome instanceof Outcome.Unknown unknown && unknown.reason() == Outcome.Reason.NO_MAJORITY
                ? new Outcome.Unknown(reason, 0, outcome.effort(), unknown.onlyOtherTries())
                : outcome;
    }
}

package dev.tidepool.server.gateway.api;

import dev.tidepool.driver.Outcome;
import dev.tidepool.env.Scheduler;
import dev.tidepool.env.Timeouts;
import dev.tidepool.node.TokenCheck;
import dev.tidepool.rpc.Priority;
import dev.tidepool.server.gateway.access.Caller;
import dev.tidepool.server.gateway.access.Tokens;
import dev.tidepool.server.gateway.http.Code;
import dev.tidepool.server.gateway.http.Exchange;
import java.time.Instant;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Holds back the work of a token until other nodes have shown that it is neither revoked nor expired. */
public record TokenGate(Backend backend) {

    /** Work that is given the time that is left for it. */
    interface Work {
        void run(long timeoutNs, Consumer<Answer> done);
    }

    /** Of a call that the doorman has let in. */
    public static TokenCheck.Token tokenOf(Exchange exchange) {
        String header = String.valueOf(exchange.header("authorization"));
        return new TokenCheck.Token(
                exchange.caller().holder(),
                Tokens.generationIn(header),
                Tokens.expiryIn(header).orElse(Instant.MAX).getEpochSecond());
    }

    /** Null if the check has only failed to get its answers. */
    public static @Nullable String refusalOf(TokenCheck.Token token, Outcome.NotApplied objection) {
        return switch (objection.reason()) {
            case CREDENTIAL_REVOKED -> Tokens.REVOKED;
            case CREDENTIAL_EXPIRED -> Tokens.expiredAt(token.expirySeconds());
            default -> null;
        };
    }

    /** As {@link #guard}, for a long wait. The token is checked again before a record is shown. */
    Consumer<Consumer<Answer>> guardWait(Exchange exchange, @Nullable String volume, long timeoutNs, Work watch) {
        Work checked = (leftNs, done) -> watch.run(leftNs, answer -> {
            if (answer.reply().hasRecord() || answer.reply().getChangesCount() > 0) {
                guard(exchange, volume, Priority.CLIENT, Timeouts.SLOW_NS, false, (unused, then) -> then.accept(answer))
                        .accept(done);
            } else {
                done.accept(answer);
            }
        });
        return guard(exchange, volume, Priority.CLIENT, timeoutNs, false, checked);
    }

    /** Only checks the token. */
    Consumer<Consumer<Answer>> check(Exchange exchange, long timeoutNs) {
        return guard(
                exchange,
                null,
                Priority.CLIENT,
                timeoutNs,
                false,
                (leftNs, done) -> done.accept(Answer.plain(Code.OK, "", "")));
    }

    /** The result is to be run on the backend's loop. {@code keyed} is for a write that has a request key. */
    Consumer<Consumer<Answer>> guard(
            Exchange exchange, @Nullable String volume, Priority priority, long timeoutNs, boolean keyed, Work work) {
        Caller caller = exchange.caller();
        TokenCheck.Token token = tokenOf(exchange);
        Scheduler scheduler = backend.rpc().scheduler();
        long deadlineNs = scheduler.nowNs() + timeoutNs; // The wait for the loop counts too.
        return done -> {
            long leftNs = Math.max(0, deadlineNs - scheduler.nowNs());
            // Every node saves an operator's revocation, so only an old or empty disk can lack one.
            boolean cleared = !caller.role().hasCredentials() && backend.rosterClears(token);
            // A watch that cannot hear its cell fails within this time, however long its caller would wait.
            backend.check(token, cleared, volume, priority, Math.min(leftNs, Timeouts.LONGEST_NS), objection -> {
                if (objection == null) {
                    work.run(Math.max(0, deadlineNs - scheduler.nowNs()), done);
                    return;
                }
                String refusal = refusalOf(token, objection);
                if (refusal != null) {
                    done.accept(Answer.plain(Code.UNAUTHENTICATED, "unauthenticated", refusal));
                } else if (cleared && keyed && objection.reason() == Outcome.Reason.NO_MAJORITY) {
                    // As without the check, since another try with that key may have taken effect.
                    done.accept(Answer.of(new Outcome.Unknown(objection.reason(), 0, objection.effort(), true)));
                } else {
                    done.accept(Answer.of(objection));
                }
            });
        };
    }
}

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
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Holds back the work of a token until other nodes have shown that it is not revoked. */
record TokenGate(Backend backend) {

    /** Work that is given the time that is left for it. */
    interface Work {
        void run(long timeoutNs, Consumer<Answer> done);
    }

    /** As {@link #guard}, for a long wait. The token is checked again before a record is shown. */
    Consumer<Consumer<Answer>> guardWatch(Exchange exchange, String volume, long timeoutNs, Work watch) {
        Work checked = (leftNs, done) -> watch.run(leftNs, answer -> {
            if (answer.reply().hasRecord()) {
                guard(exchange, volume, Priority.CLIENT, Timeouts.SLOW_NS, (unused, then) -> then.accept(answer))
                        .accept(done);
            } else {
                done.accept(answer);
            }
        });
        return guard(exchange, volume, Priority.CLIENT, timeoutNs, checked);
    }

    /** Only checks the token. */
    Consumer<Consumer<Answer>> check(Exchange exchange, long timeoutNs) {
        return guard(
                exchange,
                null,
                Priority.CLIENT,
                timeoutNs,
                (leftNs, done) -> done.accept(Answer.plain(Code.OK, "", "")));
    }

    /** The result is to be run on the backend's loop. */
    Consumer<Consumer<Answer>> guard(
            Exchange exchange, @Nullable String volume, Priority priority, long timeoutNs, Work work) {
        Caller caller = exchange.caller();
        var token = new TokenCheck.Token(
                caller.holder(), Tokens.generationIn(String.valueOf(exchange.header("authorization"))));
        return done -> {
            // Every node saves an operator's revocation, so only an old or empty disk can lack one.
            if (!caller.role().hasCredentials() && backend.rosterClears(token)) {
                work.run(timeoutNs, done);
                return;
            }
            Scheduler scheduler = backend.rpc().scheduler();
            long deadlineNs = scheduler.nowNs() + timeoutNs;
            // A watch that cannot hear its cell fails within this time, however long its caller would wait.
            backend.check(token, volume, priority, Math.min(timeoutNs, Timeouts.LONGEST_NS), objection -> {
                if (objection == null) {
                    work.run(Math.max(0, deadlineNs - scheduler.nowNs()), done);
                } else if (objection.reason() == Outcome.Reason.CREDENTIAL_REVOKED) {
                    done.accept(Answer.plain(Code.UNAUTHENTICATED, "unauthenticated", Tokens.REVOKED));
                } else {
                    done.accept(Answer.of(objection));
                }
            });
        };
    }
}

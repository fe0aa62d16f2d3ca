package dev.tidepool.rpc;

import dev.tidepool.env.Timeouts;
import dev.tidepool.wire.Writable;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Puts one question to a cell's members, and ends as soon as their replies are enough. */
public final class Canvass<Q extends Writable, R extends Writable> {

    private final Rpc rpc;
    private final Method<Q, R> method;
    private final Priority priority;
    private final Q question;
    private final List<R> replies = new ArrayList<>();
    private int awaited;
    private boolean ended;

    public Canvass(Rpc rpc, Method<Q, R> method, Priority priority, Q question) {
        this.rpc = rpc;
        this.method = method;
        this.priority = priority;
        this.question = question;
    }

    /** {@code done} runs once, later, with one reply from each node that was heard; or with null if they are not enough. */
    public void start(
            List<Integer> nodes, long timeoutNs, Predicate<List<R>> enough, Consumer<@Nullable List<R>> done) {
        long deadlineNs = rpc.scheduler().nowNs() + timeoutNs;
        awaited = nodes.size();
        Consumer<@Nullable R> heard = reply -> {
            if (ended) {
                return;
            }
            if (reply != null) {
                replies.add(reply);
            }
            boolean told = enough.test(replies);
            if (told || --awaited == 0) {
                ended = true;
                done.accept(told ? replies : null);
            }
        };
        nodes.forEach(node -> ask(node, deadlineNs, heard));
    }

    private void ask(int node, long deadlineNs, Consumer<@Nullable R> heard) {
        long leftNs = deadlineNs - rpc.scheduler().nowNs();
        Consumer<@Nullable R> orAgain = reply -> {
            // A dead member is asked for no longer than this after the end, whatever the timeout.
            if (reply == null && !ended && leftNs > Timeouts.USUAL_NS) {
                ask(node, deadlineNs, heard);
            } else {
                heard.accept(reply);
            }
        };
        rpc.ask(List.of(node), method, priority, question, Math.min(leftNs, Timeouts.USUAL_NS), orAgain);
    }
}

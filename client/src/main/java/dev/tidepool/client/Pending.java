package dev.tidepool.client;

import dev.tidepool.driver.Effort;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One client's unfinished work. It bounds that work, and ends each piece exactly once. Any thread may use it. */
final class Pending {
    /** Far above the volumes of one storage server, and a few megabytes at most. */
    static final int MAX_OPERATIONS = 16_384;

    /** Kept for promotes, so that no flood of other work can shut them out. */
    private static final int FAILOVER_RESERVE = 16_384;

    /** The loop takes so many tasks in one turn, so fewer are no queue. */
    private static final int FEW = 32;

    private static final Reply FULL =
            new Reply.NotApplied(Reply.Reason.OVERLOADED, Duration.ofMillis(100), new Effort(0, 0, 1));
    private static final Reply CLOSED = new Reply.NotApplied(Reply.Reason.CLIENT_CLOSED, Duration.ZERO, Effort.NONE);
    private static final Reply CUT_SHORT = new Reply.Unknown(Reply.Reason.CLIENT_CLOSED, Effort.NONE);

    private final ClientLoop loop;
    private final WritesInTransit writes = new WritesInTransit();

    /** The open tickets are linked to each other, and guarded by this object's lock. */
    private @Nullable Ticket newest;

    private int open;
    private boolean closed;

    /** Runs on the loop, and calls back once. */
    interface Work<T> {
        void run(long leftNs, Consumer<T> done);
    }

    /** For an operation that the queue has left too little time. */
    static Reply blamingTheQueue(Reply reply) {
        if (reply instanceof Reply.NotApplied late && late.reason() == Reply.Reason.NO_MAJORITY) {
            return FULL;
        }
        return reply instanceof Reply.Unknown late && late.reason() == Reply.Reason.NO_MAJORITY
                ? new Reply.Unknown(Reply.Reason.OVERLOADED, late.effort())
                : reply;
    }

    Pending(ClientLoop loop) {
        this.loop = loop;
    }

    /**
     * Runs {@code work} on the loop with a ticket, or else tells {@code unanswered} why not, now or later.
     *
     * @param written the volume, if the work is a write
     */
    void admit(
            boolean failover,
            @Nullable String written,
            long timeoutNs,
            Consumer<Reply> unanswered,
            Consumer<Ticket> work) {
        var ticket = new Ticket(unanswered, timeoutNs);
        Reply refusal = enter(ticket, failover);
        if (refusal != null) {
            unanswered.accept(refusal);
            return;
        }
        try {
            Runnable task = () -> {
                if (ticket.behindOthers && ticket.leftNs() == 0) {
                    ticket.end(FULL);
                } else {
                    work.accept(ticket);
                }
            };
            if (written == null) {
                loop.run(task, failover);
            } else {
                writes.handOver(written, task, all -> loop.run(all, failover));
            }
        } catch (RejectedExecutionException e) {
            ticket.end(FULL);
        }
    }

    /** Admits ordinary work whose result is not a reply. {@code callbacks} complete the future. */
    <T> CompletableFuture<T> future(Function<Reply, T> ifUnanswered, Executor callbacks, long timeoutNs, Work<T> work) {
        var result = new CompletableFuture<T>();
        admit(
                false,
                null,
                timeoutNs,
                reply -> callbacks.execute(() -> result.complete(ifUnanswered.apply(reply))),
                ticket -> work.run(ticket.leftNs(), value -> {
                    if (ticket.claim()) {
                        callbacks.execute(() -> result.complete(value));
                    }
                }));
        return result;
    }

    void close() {
        for (Ticket ticket = closeAndPeek(); ticket != null; ticket = closeAndPeek()) {
            ticket.end(CUT_SHORT);
        }
    }

    private synchronized @Nullable Ticket closeAndPeek() {
        closed = true;
        return newest;
    }

    /** Returns why the ticket is turned away, if it is. */
    private synchronized @Nullable Reply enter(Ticket ticket, boolean failover) {
        if (closed || open >= MAX_OPERATIONS + (failover ? FAILOVER_RESERVE : 0)) {
            return closed ? CLOSED : FULL;
        }
        if (newest != null) {
            newest.newer = ticket;
        }
        ticket.behindOthers = open >= FEW;
        ticket.older = newest;
        newest = ticket;
        open++;
        return null;
    }

    private synchronized boolean leave(Ticket ticket) {
        if (ticket.ended) {
            return false;
        }
        if (ticket.older != null) {
            ticket.older.newer = ticket.newer;
        }
        if (ticket.newer != null) {
            ticket.newer.older = ticket.older;
        } else {
            newest = ticket.older;
        }
        ticket.older = null;
        ticket.newer = null;
        ticket.ended = true;
        open--;
        return true;
    }

    /** The right to report on one piece of work. */
    final class Ticket {
        private final Consumer<Reply> listener;
        private final long calledNs = System.nanoTime();
        private final long timeoutNs;
        private @Nullable Ticket older;
        private @Nullable Ticket newer;
        private boolean behindOthers;
        private boolean ended;

        private Ticket(Consumer<Reply> listener, long timeoutNs) {
            this.listener = listener;
            this.timeoutNs = timeoutNs;
        }

        /** The timeout counts from the call, and not from when the loop gets to it. */
        long leftNs() {
            return Math.max(0, timeoutNs - (System.nanoTime() - calledNs));
        }

        /** To be asked as the work begins. If it then runs out of time, the members are not to blame. */
        boolean hasQueuedForLong() {
            return behindOthers && leftNs() < timeoutNs / 2;
        }

        /** Whether the caller is the first to end it, and so must report. */
        boolean claim() {
            return leave(this);
        }

        void end(Reply reply) {
            if (claim()) {
                listener.accept(reply);
            }
        }
    }
}

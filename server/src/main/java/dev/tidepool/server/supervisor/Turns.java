package dev.tidepool.server.supervisor;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Says when a request may go on to the driver, from a serve order until the next fence. None goes without a lease. Once
 * a connection that may write is served, every write of an earlier one has landed or never will. Thread-safe. See
 * testing/model/gate.pml.
 */
final class Turns {
    private final LongPredicate holds;
    private final Runnable beforeWrite;
    private @Nullable Long leaseMs;
    private long issued;
    private long newestServed;

    /** The one connection whose writes the driver has and has not answered. */
    private @Nullable Turn writer;

    private int unanswered;

    Turns(@Nullable Long leaseMs, LongPredicate holds, Runnable beforeWrite) {
        this.beforeWrite = beforeWrite;
        this.leaseMs = leaseMs;
        this.holds = holds;
    }

    /** Null means no limit. */
    synchronized void renew(@Nullable Long untilMs) {
        leaseMs = untilMs;
        notifyAll();
    }

    /** Call it before the host can send a request. {@code hangUp} frees whatever waits for that host. */
    synchronized Turn next(boolean mayWrite, Runnable hangUp) {
        return new Turn(mayWrite ? ++issued : 0, hangUp);
    }

    @SuppressWarnings("WaitNotInLoop") // Its callers have the loop.
    private void await() throws IOException {
        try {
            wait();
        } catch (InterruptedException e) {
            throw new InterruptedIOException();
        }
    }

    /** One connection's place in the order. A reader has none, so it can hold up no writer. */
    final class Turn {
        private final long number;
        private final Runnable hangUp;
        private boolean ended;

        private Turn(long number, Runnable hangUp) {
            this.number = number;
            this.hangUp = hangUp;
        }

        boolean mayWrite() {
            return number != 0;
        }

        /** Call it before a write is admitted. */
        void announceWrite() {
            beforeWrite.run();
        }

        /** Call it once a request has arrived. The lease then held during the request, however late it is answered. */
        void admit() throws IOException {
            synchronized (Turns.this) {
                newestServed = Math.max(newestServed, number);
                while (!ended) {
                    if (writer != null && writer.number < number) {
                        writer.hangUp.run(); // Its answers may be stuck behind one that its host does not take.
                    } else if (leaseMs == null || holds.test(leaseMs)) {
                        return;
                    }
                    await();
                }
                throw new IOException("the connection has ended");
            }
        }

        void requireNewest() throws IOException {
            synchronized (Turns.this) {
                if (ended || number < newestServed) {
                    throw new IOException("a later connection has been served");
                }
            }
        }

        /** Call it before the driver gets an admitted write's last byte. */
        void beginWrite() throws IOException {
            synchronized (Turns.this) {
                requireNewest();
                writer = this;
                unanswered++;
            }
        }

        void endWrite() {
            synchronized (Turns.this) {
                if (equals(writer) && --unanswered == 0) {
                    writer = null;
                    Turns.this.notifyAll();
                }
            }
        }

        /** No further request is admitted. */
        void end() {
            synchronized (Turns.this) {
                ended = true;
                Turns.this.notifyAll();
            }
            hangUp.run();
        }

        void awaitWrites() throws IOException {
            synchronized (Turns.this) {
                while (equals(writer)) {
                    await();
                }
            }
        }

        /** The driver has closed the connection, after which it lets none of its writes land behind another's. */
        void forgetWrites() {
            synchronized (Turns.this) {
                end();
                if (equals(writer)) {
                    writer = null;
                    unanswered = 0;
                }
            }
        }
    }
}

package dev.tidepool.supervisor;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Says when a request may go on to the driver, from a serve order until the next fence. No read of a pair is answered without the mirror's word. Once
 * a connection that may write is served, every write of an earlier one has landed or never will. Thread-safe. See
 * testing/model/gate.pml.
 */
final class Turns {
    private final Source source;
    private final Tenures tenures;
    private final long size;
    private boolean paired;
    private long issued;
    private @Nullable Turn newestServed;

    /** The one connection whose writes the driver has and has not answered. */
    private @Nullable Turn writer;

    private int unanswered;

    /** Whose write came last, and when. An earlier primary may have taken anybody's until these turns began. */
    private Tenure wroteLast = Tenure.NONE;

    private final long beganNs = System.nanoTime();
    private long wroteNs;

    /** Numbers of calls to the mirror. One is under way at a time, and serves all the reads that came before it. */
    private long wanted;

    private long called;
    private long confirmed;

    /** What the connections' threads need of the copy. */
    interface Source {
        /** It may block for a moment. */
        void beforeWrite();

        /** The driver has taken this long over a write. */
        void afterWrite(long tookNs);

        /** Runs the task, later, if the mirror says that it has not taken over. */
        void confirm(Runnable done);

        /** The same, on this thread. See {@link Words.End#ask}. */
        BooleanSupplier askForWord();

        /** It is null unless the driver lets a gate look at its blocks. */
        @Nullable
        Image image();

        /** Whether another program has truncated the blocks, which had this size. */
        boolean wasCut(long size);
    }

    /** The blocks as the driver sees them. */
    interface Image {
        /** Fills the array, if those blocks are in memory. */
        boolean readCached(long offset, byte[] into, long size);

        /** Where the next bytes may be that are not zeros, or -1. */
        long dataFrom(long offset);
    }

    Turns(boolean paired, long size, Source source, Tenures tenures) {
        this.tenures = tenures;
        this.size = size;
        this.source = source;
        this.paired = paired;
    }

    synchronized void setPaired(boolean now) {
        paired = now;
        notifyAll();
    }

    /** Call it before the host can send a request. {@code hangUp} frees whatever waits for that host. */
    synchronized Turn next(boolean mayWrite, Runnable hangUp) {
        return mayWrite ? new Turn(++issued, tenures.issue(), hangUp) : new Turn(0, Tenure.NONE, hangUp);
    }

    private synchronized boolean beginsCall() {
        boolean due = confirmed == called && called < wanted;
        called += due ? 1 : 0;
        return due;
    }

    private synchronized void takeConfirmation() {
        confirmed = called;
        notifyAll();
        callByBeat();
    }

    private void callByBeat() {
        if (beginsCall()) {
            source.confirm(this::takeConfirmation);
        }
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
        private volatile Tenure tenure;
        private boolean begun;
        private boolean ended;

        private Turn(long number, Tenure tenure, Runnable hangUp) {
            this.tenure = tenure;
            this.number = number;
            this.hangUp = hangUp;
        }

        boolean mayWrite() {
            return number != 0;
        }

        /** Takes the place of an earlier connection of the same guest, if any. */
        Tenure.Grant resume(Tenure shown) throws IOException {
            if (mayWrite() && !shown.equals(Tenure.NONE)) {
                if (!tenures.know(shown)) {
                    throw new IOException("a later primary has served this guest");
                }
                tenure = shown;
            }
            synchronized (Turns.this) {
                long sinceNs = System.nanoTime() - (tenure.precedes(wroteLast) ? wroteNs : beganNs);
                boolean doubted = tenure.precedes(wroteLast) || tenures.mayBeOverwritten(tenure);
                return new Tenure.Grant(
                        tenure, mayWrite() && tenures.isOver(tenure), doubted ? sinceNs : Long.MAX_VALUE);
            }
        }

        /** Call it before a write is admitted. */
        void announceWrite() {
            source.beforeWrite();
        }

        /** Call it once a read has arrived. Returns what its answer must wait for. */
        long announceRead() {
            synchronized (Turns.this) {
                long call = paired ? called + 1 : 0;
                wanted = Math.max(wanted, call);
                return call;
            }
        }

        /** Call it once an announced read is admitted. Run the result soon: it has a thread that {@code waits} take the word. */
        Runnable callMirror(boolean waits) {
            if (!waits || !beginsCall()) {
                callByBeat();
                return () -> {};
            }
            BooleanSupplier word = source.askForWord();
            return () -> {
                if (word.getAsBoolean()) {
                    takeConfirmation();
                } else {
                    source.confirm(Turns.this::takeConfirmation);
                }
            };
        }

        boolean readCached(long offset, byte[] into) {
            Image image = source.image();
            return image != null && image.readCached(offset, into, size) && !source.wasCut(size);
        }

        /** The image, if a gate may look at it and it has that range. */
        @Nullable
        Image imageWith(long offset, long length) {
            return offset >= 0 && offset <= size - length ? source.image() : null;
        }

        /** Ends the connection unless the driver's answer to a read is current. */
        void vouchFor(long call) throws IOException {
            if (!isConfirmed(call) || source.wasCut(size)) {
                end();
            }
        }

        /** Waits until the call is answered, or this turn has ended. */
        boolean isConfirmed(long call) throws IOException {
            synchronized (Turns.this) {
                while (confirmed < call && paired && !ended) {
                    await();
                }
                return !ended;
            }
        }

        /** Call it once a request has arrived. */
        void admit() throws IOException {
            if (!begun && mayWrite()) {
                begun = true;
                var unused = tenures.begin(tenure).join();
            }
            synchronized (Turns.this) {
                newestServed = newestServed == null || newestServed.precedes(this) ? this : newestServed;
                while (!ended) {
                    if (writer == null || !writer.precedes(this)) {
                        return;
                    }
                    writer.hangUp.run(); // Its answers may be stuck behind one that its host does not take.
                    await();
                }
                throw new IOException("the connection has ended");
            }
        }

        private boolean precedes(Turn other) {
            return tenure.equals(other.tenure) ? number < other.number : tenure.precedes(other.tenure);
        }

        void requireNewest() throws IOException {
            synchronized (Turns.this) {
                if (ended || tenures.isOver(tenure) || (newestServed != null && precedes(newestServed))) {
                    throw new IOException("a later connection has been served");
                }
            }
        }

        /** Call it before the driver gets an admitted write's last byte. */
        void beginWrite() throws IOException {
            if (source.wasCut(size)) {
                throw new IOException("the copy has lost blocks");
            }
            synchronized (Turns.this) {
                requireNewest();
                writer = this;
                unanswered++;
                wroteLast = tenure;
                wroteNs = System.nanoTime();
            }
        }

        void endWrite(long tookNs) {
            source.afterWrite(tookNs);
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

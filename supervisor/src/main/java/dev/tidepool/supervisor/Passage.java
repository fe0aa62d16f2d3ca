package dev.tidepool.supervisor;

import dev.tidepool.transport.system.FileExtents;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Carries one connection's NBD requests to the driver as its turn allows. One thread does that, and one the replies. */
final class Passage {
    private static final Logger LOG = LoggerFactory.getLogger(Passage.class);
    static final int REQUEST = 0x25609513;
    static final int REQUEST_BYTES = 28;
    static final int SIMPLE_REPLY = 0x67446698;
    static final int STRUCTURED_REPLY = 0x668E33EF;
    private static final int LAST_CHUNK_OF_DATA = 0x0001_0001;
    static final int READ = 0;
    static final int WRITE = 1;
    private static final int DISCONNECT = 2;
    private static final int TRIM = 4;
    private static final int WRITE_ZEROS = 6;
    private static final int BLOCK_STATUS = 7;

    /** The others are flush and cache. Whatever is not here counts as a write. */
    static final Set<Integer> HARMLESS = Set.of(READ, 3, 5, BLOCK_STATUS);

    private static final int NOT_PERMITTED = 1;
    static final int FAILED = 5;
    static final int INVALID = 22;
    private static final int NOT_SUPPORTED = 95;

    /** Lets a server refuse to zero blocks. One copy might and the other not, so the gate always does. */
    private static final int FAST_ZERO = 1 << 4;

    /** At a longer one an NBD server may hang up, while the writes before it are still under way. */
    static final int MAX_WRITE_BYTES = 32 << 20;

    /** A host that takes no replies could otherwise fill the heap. A further request waits in its socket. */
    static final int MAX_UNANSWERED = 256;

    /**
     * A driver may have to finish its requests before it starts a mirror, and a slow host would hold it up. This much fits the
     * socket between them, or takes a second at 16 Mbit/s. A further read waits in its socket, and a larger one goes alone.
     */
    static final int MAX_READ_BYTES = 2 << 20;

    /** The host's other requests wait for one such piece of a trim. Both copies sync each megabyte of it. */
    private static final int TRIM_PIECE_BYTES = 4 << 20;

    /** Stands for such a piece, which no host has asked for. NBD's commands have 16 bits. */
    private static final int PIECE = 1 << 16;

    private final NbdEnd host;
    private final NbdEnd driver;
    private final Turns.Turn turn;
    private final boolean structured;

    /** By cookie. */
    private final Map<Long, Request> unanswered = new ConcurrentHashMap<>();

    private final Semaphore room = new Semaphore(MAX_UNANSWERED);
    private final Semaphore roomToRead = new Semaphore(MAX_READ_BYTES);

    private final Deque<Trim> trims = new ArrayDeque<>();
    private final BlockingQueue<Integer> errorsOfPieces = new LinkedBlockingQueue<>();

    /** What is left of one. */
    private record Trim(long cookie, Turns.Image image, long from, long to) {}

    /** {@code call} is what the answer to a read waits for. */
    private record Request(int command, long length, long call, long givenNs) {
        static boolean reads(int command) {
            return command == READ || command == BLOCK_STATUS;
        }

        int weight() {
            return command == READ ? (int) Math.min(length, MAX_READ_BYTES) : 0;
        }

        boolean writes() {
            return !HARMLESS.contains(command);
        }
    }

    Passage(NbdEnd host, NbdEnd driver, Turns.Turn turn, boolean structured) {
        this.structured = structured;
        this.host = host;
        this.driver = driver;
        this.turn = turn;
    }

    /** Ends when the host is gone and its writes are answered. Only then may the driver's socket be closed. */
    void carry() throws IOException {
        Supervisor.THREADS.newThread(this::passReplies).start();
        try {
            var piece = new byte[NbdEnd.PIECE_BYTES];
            for (ByteBuffer head = host.take(REQUEST_BYTES); !isDisconnect(head); head = host.take(REQUEST_BYTES)) {
                pass(head, piece);
                while (!trims.isEmpty() && (host.in().available() == 0 || trims.size() > MAX_UNANSWERED)) {
                    trimPiece(trims.remove());
                }
            }
            while (!trims.isEmpty()) {
                trimPiece(trims.remove());
            }
            room.acquireUninterruptibly(MAX_UNANSWERED); // NBD has all answers sent before the end.
        } finally {
            turn.awaitWrites();
        }
    }

    static boolean isDisconnect(ByteBuffer bytes) {
        return bytes.limit() == REQUEST_BYTES && bytes.getInt(0) == REQUEST && bytes.getShort(6) == DISCONNECT;
    }

    private void pass(ByteBuffer head, byte[] piece) throws IOException {
        long cookie = head.getLong(8);
        int command = head.getShort(6);
        var request = new Request(
                command, Integer.toUnsignedLong(head.getInt(24)), Request.reads(command) ? turn.announceRead() : 0, 0);
        if (head.getInt(0) != REQUEST || unanswered.containsKey(cookie)) {
            throw new IOException("this is no request of NBD");
        }
        long left = request.command() == WRITE ? request.length() : 0;
        int error = objectionTo(request, head.getShort(4));
        if (error != 0) {
            host.in().skipNBytes(left);
            send(simpleReply(cookie, error));
            return;
        }
        long offset = head.getLong(16);
        Turns.Image image = command == TRIM ? turn.imageWith(offset, request.length()) : null;
        if (image != null) {
            turn.admit();
            trims.add(new Trim(cookie, image, offset, offset + request.length()));
            return;
        }
        room.acquireUninterruptibly();
        roomToRead.acquireUninterruptibly(request.weight());
        if (request.writes()) {
            turn.announceWrite();
        }
        turn.admit();
        if (Request.reads(command)) {
            passRead(head, request);
            return;
        }
        int held = head.capacity();
        head.get(0, piece, 0, held);
        // A host can be cut off in mid-write, so the write counts only when its last piece is here.
        while (true) {
            int count = (int) Math.min(left, piece.length - held);
            host.in().readFully(piece, held, count);
            held += count;
            left -= count;
            if (left == 0) {
                break;
            }
            turn.requireNewest();
            driver.out().write(piece, 0, held);
            held = 0;
        }
        if (request.writes()) {
            turn.beginWrite();
        }
        unanswered.put(cookie, new Request(command, request.length(), request.call(), System.nanoTime()));
        driver.out().write(piece, 0, held);
        driver.out().flush();
    }

    /** Waking a thread takes longer than all else. So for a lone read, this one takes the word, and cached blocks too. */
    private void passRead(ByteBuffer head, Request read) throws IOException {
        long cookie = head.getLong(8);
        long offset = head.getLong(16);
        boolean lone = unanswered.isEmpty() && host.in().available() == 0;
        var data = new byte[lone && read.length() <= FileExtents.MAX_READ_BYTES ? read.weight() : 0];
        Runnable takeWord = turn.callMirror(lone);
        try {
            if (data.length == 0 || !turn.readCached(offset, data)) {
                unanswered.put(cookie, read);
                driver.send(head);
                return;
            }
        } finally {
            takeWord.run();
        }
        if (!turn.isConfirmed(read.call())) {
            throw new IOException("the connection has ended");
        }
        ByteBuffer reply = structured
                ? ByteBuffer.allocate(28)
                        .putInt(STRUCTURED_REPLY)
                        .putInt(LAST_CHUNK_OF_DATA)
                        .putLong(cookie)
                        .putInt(Long.BYTES + data.length)
                        .putLong(offset)
                : simpleReply(cookie, 0);
        send(reply, ByteBuffer.wrap(data));
        room.release();
        roomToRead.release(read.weight());
    }

    /** Zeros are the same on both copies, keep their room, and are not sent in a copying. Holes need nothing. */
    private void trimPiece(Trim trim) throws IOException {
        long from = trim.image().dataFrom(trim.from());
        if (from < 0 || from >= trim.to()) {
            send(simpleReply(trim.cookie(), 0));
            return;
        }
        int length = (int) Math.min(TRIM_PIECE_BYTES, trim.to() - from);
        if (unanswered.containsKey(trim.cookie())) {
            throw new IOException("two requests have the same cookie");
        }
        turn.announceWrite();
        turn.beginWrite();
        unanswered.put(trim.cookie(), new Request(PIECE, length, 0, System.nanoTime()));
        driver.send(ByteBuffer.allocate(REQUEST_BYTES)
                .putInt(REQUEST)
                .putInt(WRITE_ZEROS)
                .putLong(trim.cookie())
                .putLong(from)
                .putInt(length));
        try {
            int error = errorsOfPieces.take();
            if (error == 0) {
                trims.addFirst(new Trim(trim.cookie(), trim.image(), from + length, trim.to()));
            } else {
                send(simpleReply(trim.cookie(), error));
            }
        } catch (InterruptedException e) {
            throw new InterruptedIOException();
        }
    }

    /** An error of NBD, or 0. */
    private int objectionTo(Request request, int flags) {
        if (!request.writes()) {
            return 0;
        }
        if (!turn.mayWrite()) {
            return NOT_PERMITTED;
        }
        if (request.command() == WRITE && request.length() > MAX_WRITE_BYTES) {
            return INVALID;
        }
        return (flags & FAST_ZERO) == 0 ? 0 : NOT_SUPPORTED;
    }

    private synchronized void send(ByteBuffer... reply) throws IOException {
        host.send(reply);
    }

    static ByteBuffer simpleReply(long cookie, int error) {
        return ByteBuffer.allocate(16).putInt(SIMPLE_REPLY).putInt(error).putLong(cookie);
    }

    private void passReplies() {
        var piece = new byte[NbdEnd.PIECE_BYTES];
        try {
            while (true) {
                passReply(piece);
            }
        } catch (IOException e) {
            LOG.debug("A connection to the driver has ended", e);
        } finally {
            turn.forgetWrites();
            errorsOfPieces.add(FAILED);
            room.release(MAX_UNANSWERED); // So a request that waits finds that its turn has ended.
            roomToRead.release(MAX_READ_BYTES);
        }
    }

    private void passReply(byte[] piece) throws IOException {
        ByteBuffer head = ByteBuffer.wrap(piece);
        driver.in().readFully(piece, 0, 16);
        boolean simple = head.getInt(0) == SIMPLE_REPLY;
        Request request = unanswered.get(head.getLong(8));
        if (request == null || (!simple && head.getInt(0) != STRUCTURED_REPLY)) {
            throw new IOException("the driver answers what was not asked");
        }
        if (Request.reads(request.command())) {
            turn.vouchFor(request.call());
        }
        boolean last = simple || (head.getShort(4) & 1) != 0;
        if (last) {
            unanswered.remove(head.getLong(8));
            if (request.writes()) {
                turn.endWrite(System.nanoTime() - request.givenNs());
            }
        }
        if (request.command() == PIECE) {
            driver.in().skipNBytes(simple ? 0 : driver.in().readInt());
            if (last) {
                errorsOfPieces.add(simple ? head.getInt(4) : head.getShort(6) < 0 ? FAILED : 0);
            }
            return;
        } else if (simple) {
            deliver(piece, 16, request.command() == READ && head.getInt(4) == 0 ? request.length() : 0);
        } else {
            driver.in().readFully(piece, 16, 4);
            int errorBytes = head.getShort(6) < 0 ? Integer.BYTES : 0;
            driver.in().readFully(piece, 20, errorBytes);
            // QEMU forgets the options for block status if its export is made anew among them. The guest connects
            // again.
            if (request.command() == BLOCK_STATUS && errorBytes != 0 && head.getInt(20) == INVALID) {
                turn.end();
            }
            deliver(piece, 20 + errorBytes, Integer.toUnsignedLong(head.getInt(16)) - errorBytes);
        }
        room.release(last ? 1 : 0);
        roomToRead.release(last ? request.weight() : 0);
    }

    /** Replies are read on after the host has gone, as only they prove that its writes have landed. */
    private synchronized void deliver(byte[] piece, int headBytes, long dataBytes) throws IOException {
        long left = dataBytes;
        for (int held = headBytes; held + left > 0; held = 0) {
            int count = (int) Math.min(left, piece.length - held);
            driver.in().readFully(piece, held, count);
            left -= count;
            try {
                host.out().write(piece, 0, held + count);
                host.out().flush();
            } catch (IOException gone) {
                turn.end();
            }
        }
    }
}

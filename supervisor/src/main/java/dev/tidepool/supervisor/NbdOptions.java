package dev.tidepool.supervisor;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;

/** Passes on the options with which an NBD connection begins, but none that would change the form of requests. */
final class NbdOptions {
    static final long OPTION_MAGIC = 0x49484156454F5054L;
    static final int ACK = 1;

    private static final long REPLY_MAGIC = 0x3E889045565A9L;
    static final int EXPORT_NAME = 1;
    static final int GO = 7;
    static final int STRUCTURED = 8;

    /** The others are to abort, to list, to ask about an export, and two for block status. */
    static final Set<Integer> KNOWN = Set.of(EXPORT_NAME, 2, 3, 6, GO, STRUCTURED, 9, 10);

    static final int INFO = 3;
    static final int UNSUPPORTED = 0x8000_0001;
    static final int NO_SUCH_EXPORT = 0x8000_0006;
    static final int REPLY_BYTES = 20;
    private static final long PAUSE_NS = 20_000_000;
    static final int READ_ONLY = 1 << 1;
    private static final int MANY_CONNECTIONS = 1 << 8;

    /** NBD's strings have at most 4 KiB. */
    private static final int MAX_BYTES = 1 << 16;

    /** Tidepool's own, from a relay to a gate. It has a {@link Tenure}, and its reply a {@link Tenure.Grant}. Release 0.8.0 lacks it. */
    static final int RESUME = 0x5450_0001;

    /** See {@link Turns.Turn#resume}. */
    interface Resumer {
        Tenure.Grant resume(Tenure shown) throws IOException;
    }

    private NbdOptions() {}

    /** Returns when requests begin, and says whether replies are structured. */
    static boolean negotiate(NbdEnd host, NbdEnd driver, String volume, boolean mayWrite, Resumer turn)
            throws IOException {
        boolean structured = false;
        while (true) {
            ByteBuffer head = takeHead(host);
            int option = head.getInt(8);
            ByteBuffer body = bounded(host, head.getInt(12));
            if (option == RESUME && body.capacity() == Tenure.BYTES) {
                host.send(
                        reply(option, ACK).putInt(Tenure.Grant.BYTES),
                        turn.resume(Tenure.in(body)).bytes());
                continue;
            }
            if (!KNOWN.contains(option)) {
                host.send(reply(option, UNSUPPORTED));
                continue;
            }
            driver.send(head, body);
            if (option == EXPORT_NAME) {
                host.send(limit(driver.take(134), 8, mayWrite));
                return structured;
            }
            ByteBuffer first = driver.take(REPLY_BYTES);
            // A driver may withdraw its export for a moment, and a guest would take that for good.
            while (first.getInt(12) == NO_SUCH_EXPORT && names(body, volume)) {
                bounded(driver, first.getInt(16));
                LockSupport.parkNanos(PAUSE_NS);
                driver.send(head, body);
                first = driver.take(REPLY_BYTES);
            }
            boolean accepted = passReplies(first, host, driver, mayWrite);
            structured |= accepted && option == STRUCTURED;
            if (accepted && option == GO) {
                return structured;
            }
        }
    }

    static ByteBuffer takeHead(NbdEnd client) throws IOException {
        ByteBuffer head = client.take(16);
        if (head.getLong(0) != OPTION_MAGIC) {
            throw new IOException("this is no option of NBD");
        }
        return head;
    }

    static ByteBuffer head(int option, ByteBuffer body) {
        return ByteBuffer.allocate(16).putLong(OPTION_MAGIC).putInt(option).putInt(body.capacity());
    }

    static boolean describesExport(int kind, ByteBuffer body) {
        return kind == INFO && body.capacity() == 12 && body.getShort(0) == 0;
    }

    static ByteBuffer reply(int option, int kind) {
        return ByteBuffer.allocate(REPLY_BYTES)
                .putLong(REPLY_MAGIC)
                .putInt(option)
                .putInt(kind);
    }

    private static boolean names(ByteBuffer option, String volume) {
        byte[] name = volume.getBytes(StandardCharsets.UTF_8);
        return option.capacity() >= Integer.BYTES + name.length
                && option.getInt(0) == name.length
                && option.slice(Integer.BYTES, name.length).equals(ByteBuffer.wrap(name));
    }

    /** Returns whether the option was accepted. */
    private static boolean passReplies(ByteBuffer first, NbdEnd host, NbdEnd driver, boolean mayWrite)
            throws IOException {
        for (ByteBuffer head = first; ; head = driver.take(REPLY_BYTES)) {
            int kind = head.getInt(12);
            ByteBuffer body = bounded(driver, head.getInt(16));
            host.send(head, describesExport(kind, body) ? limit(body, 10, mayWrite) : body);
            if (kind == ACK || kind < 0) {
                return kind == ACK;
            }
        }
    }

    /** A writer must not spread its requests over connections, as each would fence the others. */
    private static ByteBuffer limit(ByteBuffer export, int flagsAt, boolean mayWrite) {
        int flags = export.getShort(flagsAt);
        return export.putShort(flagsAt, (short) (mayWrite ? flags & ~MANY_CONNECTIONS : flags | READ_ONLY));
    }

    static ByteBuffer bounded(NbdEnd from, int count) throws IOException {
        if (count < 0 || count > MAX_BYTES) {
            throw new IOException("an option of NBD is too long");
        }
        return from.take(count);
    }
}

package dev.tidepool.transport.system;

import com.kenai.jffi.LastError;
import com.kenai.jffi.Library;
import com.kenai.jffi.MemoryIO;
import java.io.IOException;
import java.nio.charset.StandardCharsets;

/** The system calls in use. Constants and layouts in this package are those of Linux on x86-64 and on arm64. */
final class Libc {
    private static final Library LIBRARY = Library.getDefault();

    static final CFunction SOCKET = new CFunction(LIBRARY, "socket");
    static final CFunction BIND = new CFunction(LIBRARY, "bind");
    static final CFunction SETSOCKOPT = new CFunction(LIBRARY, "setsockopt");
    static final CFunction GETSOCKOPT = new CFunction(LIBRARY, "getsockopt");
    static final CFunction GETSOCKNAME = new CFunction(LIBRARY, "getsockname");
    static final CFunction RECVMMSG = new CFunction(LIBRARY, "recvmmsg");
    static final CFunction SENDMMSG = new CFunction(LIBRARY, "sendmmsg");
    static final CFunction POLL = new CFunction(LIBRARY, "poll");
    static final CFunction EVENTFD = new CFunction(LIBRARY, "eventfd");
    static final CFunction READ = new CFunction(LIBRARY, "read");
    static final CFunction WRITE = new CFunction(LIBRARY, "write");
    static final CFunction CLOSE = new CFunction(LIBRARY, "close");
    static final CFunction GETRANDOM = new CFunction(LIBRARY, "getrandom");
    private static final CFunction STRERROR = new CFunction(LIBRARY, "strerror");

    /** Flags of a new descriptor: it never blocks, and no child inherits it. */
    static final int NONBLOCK_CLOEXEC = 0x800 | 0x80000;

    static final int CLOSED = -1;
    static final int EAFNOSUPPORT = 97;
    private static final int EINTR = 4;
    private static final int EAGAIN = 11;

    private Libc() {}

    /** Returns the {@code int} that a call returned, unless it failed. */
    static int check(long result) throws IOException {
        if ((int) result < 0) {
            byte[] text = MemoryIO.getInstance().getZeroTerminatedByteArray(STRERROR.call(errno()));
            throw new IOException(new String(text, StandardCharsets.UTF_8));
        }
        return (int) result;
    }

    /** The same for a count, which is 0 if there was nothing yet or a signal came first. */
    static int count(long result) throws IOException {
        if ((int) result >= 0) {
            return (int) result;
        }
        int errno = errno();
        return errno == EAGAIN || errno == EINTR ? 0 : check(result);
    }

    /** Of this thread's last call. */
    static int errno() {
        return LastError.getInstance().get();
    }
}

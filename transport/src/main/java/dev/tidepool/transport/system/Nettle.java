package dev.tidepool.transport.system;

import com.kenai.jffi.Library;
import java.util.List;
import java.util.StringJoiner;

/** The system's cipher library. It takes a new key in a tenth of the JDK's time, and needs no warm-up. */
final class Nettle {
    /** Of Nettle 4, and of 3.6 to 3.10. */
    private static final List<String> NAMES = List.of("libnettle.so.9", "libnettle.so.8");

    private static final Library LIBRARY = load();

    /** Nettle 4 dropped that argument, and always writes the whole digest. */
    private static final boolean DIGEST_TAKES_LENGTH =
            (int) function("version_major").call(0) < 4;

    private Nettle() {}

    static CFunction function(String name) {
        return new CFunction(LIBRARY, "nettle_" + name, /* setsErrno= */ false);
    }

    /** {@code bytes} is the digest's whole length. */
    static void digest(CFunction function, long context, int bytes, long result) {
        if (DIGEST_TAKES_LENGTH) {
            function.call(context, bytes, result);
        } else {
            function.call(context, result);
        }
    }

    /** Versions before 3.8 index tables by the secret of GCM's hash, which other programs can read from the cache. */
    private static boolean isRecent(Library library) {
        return (int) new CFunction(library, "nettle_version_major", /* setsErrno= */ false).call(0) > 3
                || (int) new CFunction(library, "nettle_version_minor", /* setsErrno= */ false).call(0) >= 8;
    }

    private static Library load() {
        var errors = new StringJoiner("; ");
        for (String name : NAMES) {
            Library library = Library.getCachedInstance(name, Library.NOW | Library.LOCAL);
            if (library != null && isRecent(library)) {
                return library;
            }
            errors.add(library == null ? Library.getLastError() : name + " is older than 3.8");
        }
        throw new UnsatisfiedLinkError(
                "install Nettle 3.8 to 4, from the package libnettle8 or nettle (" + errors + ")");
    }
}

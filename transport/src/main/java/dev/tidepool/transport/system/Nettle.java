package dev.tidepool.transport.system;

import com.kenai.jffi.Library;

/** The system's cipher library. It takes a new key in a tenth of the JDK's time, and needs no warm-up. */
final class Nettle {
    private static final Library LIBRARY = load();

    private Nettle() {}

    static CFunction function(String name) {
        return new CFunction(LIBRARY, "nettle_" + name, /* setsErrno= */ false);
    }

    private static Library load() {
        Library library = Library.getCachedInstance("libnettle.so.8", Library.NOW | Library.LOCAL);
        if (library == null) {
            throw new UnsatisfiedLinkError("install Nettle 3.6 or a later 3.x, from the package libnettle8 or nettle ("
                    + Library.getLastError() + ")");
        }
        return library;
    }
}

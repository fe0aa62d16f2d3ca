package dev.tidepool.transport.system;

import com.kenai.jffi.Type;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Loads what this package calls, so that a machine that lacks some of it is told so in a sentence. */
public final class NativeLibraries {
    /** A class that failed to load tells why only once. */
    private static final @Nullable String PROBLEM = tryToLoad();

    private NativeLibraries() {}

    public static void require() throws IOException {
        if (PROBLEM != null) {
            throw new IOException(PROBLEM);
        }
    }

    private static @Nullable String tryToLoad() {
        String arch = System.getProperty("os.arch");
        if (!"Linux".equals(System.getProperty("os.name"))
                || !List.of("amd64", "aarch64").contains(arch)) {
            return "Tidepool needs Linux on x86-64 or arm64";
        }
        try {
            Type.SINT64.size();
        } catch (LinkageError e) {
            return "cannot unpack and load Java's bridge to C. Name a folder that may be written and holds programs, in"
                    + " -Djffi.extract.dir= ("
                    + String.valueOf(e.getMessage()).lines().findFirst().orElse("") + ")";
        }
        try {
            for (Class<?> binding : List.of(Libc.class, Nettle.class, AesGcm.class, HmacSha256.class, Sha256.class)) {
                MethodHandles.lookup().ensureInitialized(binding);
            }
            return null;
        } catch (LinkageError | IllegalAccessException e) {
            return "cannot load a system library: " + e.getMessage();
        }
    }
}

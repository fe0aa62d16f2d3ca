package dev.tidepool.topology;

import java.nio.charset.StandardCharsets;

/** The names that users give to volumes, servers and nodes: opaque text. */
public final class Names {
    /** Keeps a cell with no keys, and so a failover, within one datagram. */
    public static final int MAX_BYTES = 128;

    private static final String STAND_IN_PREFIX = "barred:";

    private Names() {}

    /** The name that takes a barred server's place in a volume that has no other copy. No server can have it. */
    public static String standInFor(String server) {
        boolean fits = server.getBytes(StandardCharsets.UTF_8).length <= MAX_BYTES - STAND_IN_PREFIX.length();
        return STAND_IN_PREFIX + (fits ? server : Long.toHexString(hash(server)));
    }

    public static boolean isStandIn(String name) {
        return name.startsWith(STAND_IN_PREFIX);
    }

    /** Returns the name, or says what is wrong with it. */
    public static String check(String what, String name) {
        int bytes = 0;
        while (bytes < name.length() && (char) (name.charAt(bytes) - ' ') <= '~' - ' ') {
            bytes++; // Printable ASCII, as nearly all names are.
        }
        for (int at = bytes; at < name.length(); ) {
            int point = name.codePointAt(at);
            if (Character.isISOControl(point) || Character.getType(point) == Character.SURROGATE) {
                throw new IllegalArgumentException("the " + what + " name holds a control character or broken text");
            }
            bytes += point < 0x80 ? 1 : point < 0x800 ? 2 : point < 0x10000 ? 3 : 4;
            at += Character.charCount(point);
        }
        if (bytes == 0 || bytes > MAX_BYTES) {
            throw new IllegalArgumentException(
                    "the " + what + " name must be 1 to " + MAX_BYTES + " bytes, not " + bytes);
        }
        return name;
    }

    /** The catalog's shard for a volume is this modulo the number of shards. */
    public static int shardKey(String volume) {
        return (int) (hash(volume) >>> 33);
    }

    /** A well-mixed hash that is stored and sent, so it never changes. FNV-1a, then MurmurHash3's finalizer. */
    public static long hash(String name) {
        long hash = 0xCBF29CE484222325L;
        for (int i = 0; i < name.length(); i++) {
            hash = (hash ^ name.charAt(i)) * 0x100000001B3L;
        }
        hash = (hash ^ (hash >>> 33)) * 0xFF51AFD7ED558CCDL;
        hash = (hash ^ (hash >>> 33)) * 0xC4CEB9FE1A85EC53L;
        return hash ^ (hash >>> 33);
    }
}

package dev.tidepool.roster;

import dev.tidepool.topology.Names;
import java.util.List;

/** What an operator wants of a storage server's copies. Supervisors act on it, and no cell does. */
public enum Cordon {
    NONE,
    /** It is no candidate for new copies. */
    CORDONED,
    /** It also gives up those that it has. */
    EVACUATED;

    static final List<Cordon> ALL = List.of(values());

    static String setting(String server) {
        return "server.cordon." + Long.toHexString(Names.hash(server));
    }
}

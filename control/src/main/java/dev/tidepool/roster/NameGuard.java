package dev.tidepool.roster;

import java.util.function.Consumer;

/** Finds out whether another process runs under this node's name. */
public interface NameGuard {
    /** {@code taken} runs once, when other nodes have told. While none can be reached, it waits. */
    void check(Consumer<Boolean> taken);
}

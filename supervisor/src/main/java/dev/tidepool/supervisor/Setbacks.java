package dev.tidepool.supervisor;

/** Hosts' writes wait for a copying that stalls. So each that fails in a row puts the next try off for longer. */
final class Setbacks {
    /** As long as a driver takes to give a stalled copying up, so hosts wait for less than half of the time. */
    private static final long FIRST_PAUSE_MS = 5 * Copy.RETRY_MS;

    private static final long MAX_PAUSE_MS = 60 * Copy.RETRY_MS;

    private final World world;
    private long pauseMs;

    Setbacks(World world) {
        this.world = world;
    }

    /** Returns the time of the next try. */
    long add(Link failed) {
        pauseMs = Math.min(MAX_PAUSE_MS, 2 * pauseMs + FIRST_PAUSE_MS);
        world.log("the copying to " + failed.peer + " has failed, so the next begins in " + pauseMs / 1_000 + " s");
        return world.nowMs() + pauseMs;
    }

    void clear() {
        pauseMs = 0;
    }
}

package dev.tidepool.sim.world;

/** A promise of progress that was not kept in the time allowed. It says nothing against any answer. */
public final class Delay extends AssertionError {
    private static final long serialVersionUID = 1;

    private static double slowdown = 1;

    public Delay(String message) {
        super(message);
    }

    /** For a copy of the product whose durations are up to this many times longer. Call it before the first run. */
    public static void allowFor(double factor) {
        slowdown = factor;
    }

    /** The time allowed for what takes the product itself at most this long. */
    public static long limit(long usualNs) {
        return (long) (usualNs * slowdown);
    }

    @SuppressWarnings("AnnotateFormatMethod")
    public static void unless(boolean inTime, String format, Object... arguments) {
        if (!inTime) {
            throw new Delay(String.format(format, arguments));
        }
    }
}

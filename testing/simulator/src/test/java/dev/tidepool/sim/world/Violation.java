package dev.tidepool.sim.world;

/** A broken promise. */
public final class Violation extends AssertionError {
    private static final long serialVersionUID = 1;

    public Violation(String message) {
        super(message);
    }

    @SuppressWarnings("AnnotateFormatMethod")
    public static void unless(boolean holds, String format, Object... arguments) {
        if (!holds) {
            throw new Violation(String.format(format, arguments));
        }
    }
}

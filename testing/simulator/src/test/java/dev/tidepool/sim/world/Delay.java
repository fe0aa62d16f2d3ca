package dev.tidepool.sim.world;

/** A promise of progress that was not kept in the time allowed. It says nothing against any answer. */
public final class Delay extends AssertionError {
    private static final long serialVersionUID = 1;

    public Delay(String message) {
        super(message);
    }

    @SuppressWarnings("AnnotateFormatMethod")
    public static void unless(boolean inTime, String format, Object... arguments) {
        if (!inTime) {
            throw new Delay(String.format(format, arguments));
        }
    }
}

package dev.tidepool.env;

/** Checks that stay on in production. A failure is a bug, and stops the process or the work on one cell; bad input must never cause one. */
public final class Invariant {
    private Invariant() {}

    public static void check(boolean holds, String otherwise) {
        if (!holds) {
            throw new AssertionError(otherwise);
        }
    }
}

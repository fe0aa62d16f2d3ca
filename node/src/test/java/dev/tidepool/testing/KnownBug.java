package dev.tidepool.testing;

import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.function.Executable;

/** Marks the last assertion of a test as an expected failure. The README's known issues describe each. */
public final class KnownBug {
    private KnownBug() {}

    /**
     * The test counts as skipped if {@code right} fails with {@code symptom} in its message, and fails on any other
     * error. It passes if {@code right} does, since a race may hide the bug.
     */
    public static void expect(String name, String symptom, Executable right) {
        try {
            right.execute();
        } catch (Throwable failure) {
            if (failure instanceof AssertionError
                    && String.valueOf(failure.getMessage()).contains(symptom)) {
                Assumptions.abort("known bug " + name + ": " + failure.getMessage());
            }
            throw new AssertionError(name + " failed for another reason than \"" + symptom + "\"", failure);
        }
    }
}

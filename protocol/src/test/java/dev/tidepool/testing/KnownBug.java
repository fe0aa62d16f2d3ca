package dev.tidepool.testing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.function.Executable;

/** Marks the last assertion of a test as an expected failure. docs/known-issues.md describes each. */
public final class KnownBug implements AfterAllCallback {
    private static final StackWalker STACK = StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);

    /** For each test class, whether each bug that it expects has shown. */
    private static final Map<Class<?>, Map<String, Boolean>> SHOWN = new ConcurrentHashMap<>();

    /**
     * The test counts as skipped if {@code right} fails with {@code symptom} in its message, and fails on any other
     * error. One case may miss the bug, but the class fails if all of its cases do.
     */
    public static void expect(String name, String symptom, Executable right) {
        Map<String, Boolean> shown =
                SHOWN.computeIfAbsent(STACK.getCallerClass().getNestHost(), unused -> new ConcurrentHashMap<>());
        try {
            right.execute();
            shown.putIfAbsent(name, false);
        } catch (Throwable failure) {
            shown.put(name, true);
            if (failure instanceof AssertionError
                    && String.valueOf(failure.getMessage()).contains(symptom)) {
                Assumptions.abort("known bug " + name + ": " + failure.getMessage());
            }
            throw new AssertionError(name + " failed for another reason than \"" + symptom + "\"", failure);
        }
    }

    @Override
    public void afterAll(ExtensionContext context) {
        Map<String, Boolean> shown = SHOWN.getOrDefault(context.getRequiredTestClass(), Map.of());
        assertThat(shown.keySet().stream().filter(name -> !shown.get(name)))
                .as("known bugs that no case showed: if one is fixed, assert that, and remove its known issue")
                .isEmpty();
    }
}

package dev.tidepool.sim;

import static org.junit.platform.engine.discovery.DiscoverySelectors.selectMethod;
import static org.junit.platform.launcher.EngineFilter.includeEngines;

import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.Optional;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;
import org.junit.platform.launcher.listeners.SummaryGeneratingListener;
import org.junit.platform.launcher.listeners.TestExecutionSummary.Failure;

/** Runs one of the modules' tests, for a planted bug whose window no seed finds. */
public final class Story {
    private Story() {}

    /** The test is named as {@code package.Class#method}, below {@code dev.tidepool}. */
    public static Optional<Throwable> firstFailure(String test) throws ClassNotFoundException {
        String[] parts = test.split("#", 2);
        Class<?> type = Class.forName("dev.tidepool." + parts[0]);
        Method method = Arrays.stream(type.getDeclaredMethods())
                .filter(each -> each.getName().equals(parts[1]))
                .findFirst()
                .orElseThrow(() -> new IllegalStateException("there is no test " + test));
        Thread thread = Thread.currentThread();
        ClassLoader before = thread.getContextClassLoader();
        thread.setContextClassLoader(type.getClassLoader()); // JUnit finds its engines there.
        try {
            var listener = new SummaryGeneratingListener();
            LauncherFactory.create()
                    .execute(
                            LauncherDiscoveryRequestBuilder.request()
                                    .selectors(selectMethod(type, method))
                                    .filters(includeEngines("junit-jupiter"))
                                    .build(),
                            listener);
            return listener.getSummary().getFailures().stream().findFirst().map(Failure::getException);
        } finally {
            thread.setContextClassLoader(before);
        }
    }
}

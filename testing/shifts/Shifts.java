import static org.junit.platform.engine.discovery.DiscoverySelectors.selectClasspathRoots;
import static org.junit.platform.engine.discovery.DiscoverySelectors.selectUniqueId;
import static org.junit.platform.launcher.EngineFilter.includeEngines;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Properties;
import java.util.Set;
import java.util.regex.Pattern;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.platform.engine.DiscoverySelector;
import org.junit.platform.engine.support.descriptor.ClassSource;
import org.junit.platform.engine.support.descriptor.MethodSource;
import org.junit.platform.launcher.Launcher;
import org.junit.platform.launcher.LauncherDiscoveryRequest;
import org.junit.platform.launcher.TestIdentifier;
import org.junit.platform.launcher.TestPlan;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;
import org.junit.platform.launcher.listeners.SummaryGeneratingListener;

/** Runs a module's seeded tests on many shifts in one JVM. The script beside it has the usage. */
final class Shifts {
    private static final Launcher LAUNCHER = LauncherFactory.create();
    private static boolean seeded;

    private record Turn(String id, String name, int shift, long spentMs) {}

    public static void main(String[] args) {
        int first = Integer.parseInt(args[0]);
        int end = first + Integer.parseInt(args[1]);
        var wanted = Pattern.compile(args[2]).asPredicate();
        noticeSeeds();

        // The test that has had the least time goes next, so a run that is cut short has covered the most.
        var turns = new PriorityQueue<>(Comparator.comparingLong(Turn::spentMs));
        TestPlan plan = LAUNCHER.discover(request(
                selectClasspathRoots(Set.of(Path.of("target/test-classes"))).get(0)));
        for (var root : plan.getRoots()) {
            for (var test : plan.getDescendants(root)) {
                String name = nameOf(test);
                if (name != null && wanted.test(name)) {
                    turns.add(new Turn(test.getUniqueId(), name, first, 0));
                }
            }
        }
        if (turns.isEmpty()) {
            throw new IllegalArgumentException("no test matches " + args[2]);
        }
        boolean passed = true;
        for (Turn turn; (turn = turns.poll()) != null; ) {
            long began = System.nanoTime();
            passed &= passes(turn);
            long spentMs = turn.spentMs + 1 + (System.nanoTime() - began) / 1_000_000;
            if (seeded && turn.shift + 1 < end) {
                turns.add(new Turn(turn.id, turn.name, turn.shift + 1, spentMs));
            }
        }
        System.exit(passed ? 0 : 1);
    }

    /** A class with parameters shows its methods only as it runs, so it runs whole. Any other class has no name here. */
    private static String nameOf(TestIdentifier test) {
        Object source = test.getSource().orElse(null);
        if (source instanceof MethodSource method) {
            return method.getJavaClass().getSimpleName() + "." + method.getMethodName();
        }
        return source instanceof ClassSource type && type.getJavaClass().isAnnotationPresent(ParameterizedClass.class)
                ? type.getJavaClass().getSimpleName()
                : null;
    }

    /** A test that never asks for the shift has no seed, and one run of it is enough. */
    private static void noticeSeeds() {
        var watched = new Properties() {
            @Override
            public String getProperty(String key) {
                seeded |= key.equals("shift");
                return super.getProperty(key);
            }
        };
        watched.putAll(System.getProperties());
        System.setProperties(watched);
    }

    private static boolean passes(Turn turn) {
        seeded = false;
        System.setProperty("shift", Integer.toString(turn.shift));
        var listener = new SummaryGeneratingListener();
        LAUNCHER.execute(request(selectUniqueId(turn.id)), listener);
        var summary = listener.getSummary();
        for (var failure : summary.getFailures()) {
            String why = String.valueOf(failure.getException()).replaceAll("\\s+", " ");
            var lines = Arrays.stream(failure.getException().getStackTrace())
                    .filter(frame -> frame.getClassName().endsWith("Test"))
                    .map(StackTraceElement::getLineNumber)
                    .toList();
            System.out.printf(
                    "FAILED %s %d at %s, %s: %.400s%n",
                    turn.name, turn.shift, lines, failure.getTestIdentifier().getDisplayName(), why);
        }
        System.out.printf(
                "%s %s %d, %d cases%n", seeded ? "RAN" : "UNSEEDED", turn.name, turn.shift, summary.getTestsStartedCount());
        return summary.getFailures().isEmpty();
    }

    private static LauncherDiscoveryRequest request(DiscoverySelector selector) {
        return LauncherDiscoveryRequestBuilder.request()
                .selectors(selector)
                .filters(includeEngines("junit-jupiter"))
                .build();
    }
}

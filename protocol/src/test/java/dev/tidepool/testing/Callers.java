package dev.tidepool.testing;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import dev.tidepool.driver.Driver;
import dev.tidepool.driver.Submitter;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.volumes.Volumes;
import org.junit.jupiter.api.function.Executable;

/**
 * What a test calls cells with, in a storage server's place. It takes the path that the product's callers take, as does
 * a {@link Volumes} with no protocol mode. A test builds a {@link Driver} only to play a node or an operator's tool.
 */
public final class Callers {
    private Callers() {}

    /** For what holds while callers propose, and is a known issue once members lead for them. */
    public static void expectThroughLeaders(String name, String symptom, Executable right) {
        if (Submitter.THROUGH_LEADERS) {
            KnownBug.expect(name, symptom, right);
        } else {
            assertDoesNotThrow(right);
        }
    }

    public static boolean goThroughLeaders() {
        return Submitter.THROUGH_LEADERS;
    }

    /** It never asks the catalog. */
    public static Submitter on(Rpc rpc) {
        return on(rpc, (lost, priority) -> {});
    }

    public static Submitter on(Rpc rpc, Driver.Locator locator) {
        return Volumes.forCaller(rpc, locator);
    }
}

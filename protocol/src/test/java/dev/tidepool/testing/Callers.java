package dev.tidepool.testing;

import dev.tidepool.caller.Caller;
import dev.tidepool.driver.Submitter;
import dev.tidepool.rpc.Rpc;

/** What a test calls cells with, in a storage server's place. It builds a {@code Driver} only to play a node or a tool. */
public final class Callers {
    private Callers() {}

    /** It never asks the catalog. */
    public static Submitter on(Rpc rpc) {
        return on(rpc, (lost, priority) -> {});
    }

    public static Submitter on(Rpc rpc, Submitter.Locator locator) {
        return new Caller(rpc, locator);
    }
}

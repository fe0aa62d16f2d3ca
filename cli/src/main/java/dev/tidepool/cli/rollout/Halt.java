package dev.tidepool.cli.rollout;

import java.time.Duration;

/** Why a rollout stops by itself. */
public final class Halt extends Exception {
    private static final long serialVersionUID = 1;

    Halt(String reason) {
        super(reason);
    }

    Halt(Duration waited, String obstacle) {
        this("after " + waited.toSeconds() + " s, " + obstacle);
    }
}

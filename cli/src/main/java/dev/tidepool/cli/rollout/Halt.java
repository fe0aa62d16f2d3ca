package dev.tidepool.cli.rollout;

/** Why a rollout stops by itself. */
public final class Halt extends Exception {
    private static final long serialVersionUID = 1;

    Halt(String reason) {
        super(reason);
    }
}

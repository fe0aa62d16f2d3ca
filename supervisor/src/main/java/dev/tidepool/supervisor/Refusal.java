package dev.tidepool.supervisor;

import java.io.IOException;

/** Why a guest's connection must end. No further try would do better, and the message is for its operator. */
final class Refusal extends IOException {
    private static final long serialVersionUID = 1;

    Refusal(String why) {
        super(why);
    }
}

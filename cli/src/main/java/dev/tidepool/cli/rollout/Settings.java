package dev.tidepool.cli.rollout;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The operator's choices.
 *
 * @param slack how many more members each cell must be able to lose during a step
 * @param timeoutSeconds for each wait of a step: for slack, for the command, and for its nodes
 * @param watchSeconds how long a stage is watched, or null if that follows the soak
 * @param release what the nodes must return with, if that is known
 */
public record Settings(
        int slack,
        int mostUnits,
        int timeoutSeconds,
        int soakSeconds,
        @Nullable Integer watchSeconds,
        @Nullable String release) {
    public static final Settings DEFAULT = new Settings(1, 1_000, 600, 10, null, null);

    private static final int SOAKS_PER_WATCH = 30;

    Duration timeout() {
        return Duration.ofSeconds(timeoutSeconds);
    }

    Duration soak() {
        return Duration.ofSeconds(soakSeconds);
    }

    Duration watch() {
        return watchSeconds == null ? soak().multipliedBy(SOAKS_PER_WATCH) : Duration.ofSeconds(watchSeconds);
    }
}

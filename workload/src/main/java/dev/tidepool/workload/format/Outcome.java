package dev.tidepool.workload.format;

import dev.tidepool.csv.Words;
import java.util.Map;

/** How an operation ended. */
public enum Outcome {
    /** It succeeded. */
    OK,
    /** It was answered, and its condition did not hold. */
    REFUSED,
    /** The sender gave up, and it certainly changed nothing. */
    FAILED,
    /** The sender gave up. It may have taken effect, or may still, at most once. */
    UNKNOWN;

    static final Map<String, Outcome> BY_WORD = Words.index(Outcome.class);

    private final String word = Words.of(this);

    public boolean isAnswer() {
        return this == OK || this == REFUSED;
    }

    @Override
    public String toString() {
        return word;
    }
}

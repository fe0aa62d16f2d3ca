package dev.tidepool.workload.verify;

import java.util.List;

/**
 * A reason why a history does not pass.
 *
 * @param evidence the few rows that show it, in the order in which the explanation mentions them
 */
public record Finding(Kind kind, String volume, String explanation, List<Entry> evidence) {
    /** The promise that was broken, gravest first. */
    public enum Kind {
        TWO_RECORDS("one record and one primary per epoch"),
        EPOCH_WENT_BACK("epochs only increase"),
        UNEARNED_EPOCH("each epoch comes from one valid request"),
        WRONG_OUTCOME("an operation succeeds exactly when its condition holds"),
        KEY_NOT_LINEARIZABLE("keys are linearizable"),
        NAME_NOT_LINEARIZABLE("a name that is created and deleted is linearizable"),
        NOT_THE_WORKLOAD("the history records the workload's events"),
        UNDECIDED("undecided");

        private final String promise;

        Kind(String promise) {
            this.promise = promise;
        }
    }

    @Override
    public String toString() {
        var text = new StringBuilder("volume " + volume + " [" + kind.promise + "]: " + explanation);
        evidence.forEach(entry -> text.append("\n    ").append(entry));
        return text.toString();
    }
}

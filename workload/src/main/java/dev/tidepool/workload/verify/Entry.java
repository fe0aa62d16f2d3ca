package dev.tidepool.workload.verify;

import dev.tidepool.workload.format.HistoryRow;
import dev.tidepool.workload.format.Op;
import dev.tidepool.workload.format.Operation;
import dev.tidepool.workload.format.Outcome;

/**
 * A history row and its line in the file.
 *
 * @param clockErrorUs how far the clock that timed it may have been from the true time
 */
public record Entry(HistoryRow row, long line, long clockErrorUs) {
    long earliestUs() {
        return row.startUs() - clockErrorUs;
    }

    /** Only an answer bounds when its operation took effect. */
    long latestUs() {
        return row.endUs() + clockErrorUs;
    }

    boolean isAnswer() {
        return row.outcome().isAnswer();
    }

    boolean isOk() {
        return row.outcome() == Outcome.OK;
    }

    VolumeRecord shown() {
        return new VolumeRecord(row.gotEpoch(), row.gotPrimary(), row.gotSecondary());
    }

    static String quoted(String value) {
        return value.isEmpty() ? "nothing" : "'" + value + "'";
    }

    @Override
    public String toString() {
        String arguments = switch (row.op()) {
            case READ, DELETE -> "";
            case CREATE -> row.value().isEmpty() ? " alone" : " with " + row.value();
            case PROMOTE, CHECK -> " at epoch " + row.epoch();
            case ATTACH -> " " + row.value() + " at epoch " + row.epoch();
            case GET -> " " + row.key();
            case PUT -> " " + row.key() + " = " + quoted(row.value()) + " at epoch " + row.epoch();
            case CAS -> " " + row.key() + " from " + quoted(row.expect()) + " to " + quoted(row.value());
        };
        String value = row.op() == Op.GET ? " " + quoted(row.gotValue()) : "";
        String answer = row.outcome() == Outcome.REFUSED && row.gotEpoch() == Operation.NO_EPOCH
                ? (row.op() == Op.CREATE ? " (exists)" : " (no such volume)")
                : value + " " + shown();
        return "line " + line + ": " + row.startUs() + ".." + row.endUs() + " us, " + row.server() + " " + row.op()
                + arguments + " -> " + row.outcome() + (isAnswer() ? answer : "");
    }
}

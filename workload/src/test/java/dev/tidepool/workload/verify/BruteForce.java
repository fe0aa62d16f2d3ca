package dev.tidepool.workload.verify;

import dev.tidepool.workload.format.HistoryRow;
import dev.tidepool.workload.format.Op;
import dev.tidepool.workload.format.Outcome;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The definition of linearizability, tried in every order. For histories of a dozen rows. */
final class BruteForce {
    private final List<HistoryRow> rows;
    private final long highestEpoch;
    private final Set<List<Object>> seen = new HashSet<>();

    private BruteForce(List<HistoryRow> rows) {
        this.rows = rows.stream().filter(row -> row.outcome() != Outcome.FAILED).toList();
        highestEpoch = rows.stream()
                .mapToLong(row -> Math.max(row.epoch(), row.gotEpoch()))
                .reduce(1, Math::max);
    }

    static boolean isLinearizable(List<HistoryRow> rows) {
        return new BruteForce(rows).search(Model.INITIAL, 0);
    }

    private boolean search(Model state, int done) {
        long firstEndUs = Long.MAX_VALUE;
        for (int i = 0; i < rows.size(); i++) {
            if ((done & (1 << i)) == 0 && rows.get(i).outcome().isAnswer()) {
                firstEndUs = Math.min(firstEndUs, rows.get(i).endUs());
            }
        }
        if (firstEndUs == Long.MAX_VALUE) {
            return true;
        }
        if (!seen.add(List.of(state, done))) {
            return false;
        }
        for (int i = 0; i < rows.size(); i++) {
            HistoryRow row = rows.get(i);
            if ((done & (1 << i)) == 0 && row.startUs() <= firstEndUs) {
                for (long rise = row.op() == Op.CREATE ? highestEpoch : 1; rise > 0; rise--) {
                    Model.Result result = state.apply(row, rise);
                    if (explains(result, row) && search(result.state(), done | (1 << i))) {
                        return true;
                    }
                }
            }
        }
        return false;
    }

    private static boolean explains(Model.Result result, HistoryRow row) {
        Model after = result.shown();
        return row.outcome() == Outcome.UNKNOWN
                || (result.ok() == (row.outcome() == Outcome.OK)
                        && after.epoch() == row.gotEpoch()
                        && after.primary().equals(row.gotPrimary())
                        && after.secondary().equals(row.gotSecondary())
                        && (row.op() != Op.GET
                                || !result.ok()
                                || after.valueOf(row.key()).equals(row.gotValue())));
    }
}

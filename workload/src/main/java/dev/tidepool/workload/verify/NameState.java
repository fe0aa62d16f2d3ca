package dev.tidepool.workload.verify;

import dev.tidepool.workload.format.HistoryRow;
import dev.tidepool.workload.format.Op;
import dev.tidepool.workload.format.Operation;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A name whose volumes come and go, and what each request does to it.
 *
 * @param record null while the name has no volume
 * @param deletedEpoch the last epoch of the name's latest deleted volume, or {@link #NEVER_DELETED}
 */
record NameState(@Nullable VolumeRecord record, long deletedEpoch, Map<String, String> keys) {
    static final long NEVER_DELETED = -1;

    private static final VolumeRecord NO_RECORD = new VolumeRecord(Operation.NO_EPOCH, "", "");

    /** The lowest epoch that any answer can show from now on. */
    long leastEpoch() {
        return record != null ? record.epoch() : Math.max(1, deletedEpoch + 1);
    }

    /** The state after an answered request, or null if it cannot get that answer here. */
    @Nullable
    NameState explain(Entry answer) {
        HistoryRow row = answer.row();
        NameState after = grant(row, row.gotEpoch());
        if (after == null) {
            VolumeRecord shown = record == null || row.op() == Op.CREATE ? NO_RECORD : record;
            return !answer.isOk() && answer.shown().equals(shown) ? this : null;
        }
        boolean fits = answer.isOk()
                && answer.shown().equals(row.op() == Op.DELETE ? record : after.record)
                && after.leastEpoch() >= leastEpoch()
                && (row.op() != Op.GET || valueOf(row.key()).equals(row.gotValue()));
        return fits ? after : null;
    }

    /** The state after the request, or null if it is refused. The store chooses the {@code firstEpoch} of a create. */
    @Nullable
    NameState grant(HistoryRow request, long firstEpoch) {
        if (record == null) {
            return request.op() == Op.CREATE
                    ? new NameState(
                            new VolumeRecord(firstEpoch, request.server(), request.value()), deletedEpoch, Map.of())
                    : null;
        }
        if (!record.permits(request)) {
            boolean isRepeat = request.op() == Op.PROMOTE
                    && request.epoch() > deletedEpoch
                    && record.equals(VolumeRecord.askedBy(request));
            return isRepeat ? this : null;
        }
        return switch (request.op()) {
            case PROMOTE, ATTACH -> new NameState(VolumeRecord.askedBy(request), deletedEpoch, keys);
            case PUT -> written(request);
            case CAS -> valueOf(request.key()).equals(request.expect()) ? written(request) : null;
            case DELETE -> new NameState(null, record.epoch(), Map.of());
            case READ, CHECK, GET, CREATE -> this;
        };
    }

    private NameState written(HistoryRow request) {
        var changed = new HashMap<>(keys);
        changed.put(request.key(), request.value());
        return new NameState(record, deletedEpoch, changed);
    }

    private String valueOf(String key) {
        return keys.getOrDefault(key, "");
    }

    @Override
    public String toString() {
        return (record == null ? "no volume" : record + (keys.isEmpty() ? "" : " with " + keys))
                + (deletedEpoch == NEVER_DELETED ? "" : ", after a deletion at epoch " + deletedEpoch);
    }
}

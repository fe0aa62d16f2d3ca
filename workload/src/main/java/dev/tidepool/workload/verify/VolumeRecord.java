package dev.tidepool.workload.verify;

import dev.tidepool.workload.format.HistoryRow;
import dev.tidepool.workload.format.Op;
import dev.tidepool.workload.format.Operation;

/** A volume's record, and the rules by which requests change it. No secondary is the empty string. */
record VolumeRecord(long epoch, String primary, String secondary) {
    /** The record that a promote or attach asks for. */
    static VolumeRecord askedBy(HistoryRow request) {
        return new VolumeRecord(
                request.epoch() + 1, request.server(), request.op() == Op.ATTACH ? request.value() : "");
    }

    /** Whether the request's condition on the record holds, leaving aside the repeat of a granted promote. */
    boolean permits(HistoryRow request) {
        boolean isCurrent = request.epoch() == epoch;
        boolean isPrimary = request.server().equals(primary);
        return switch (request.op()) {
            case PROMOTE -> isCurrent && (isPrimary || request.server().equals(secondary));
            case ATTACH -> isCurrent && isPrimary && !request.value().equals(primary);
            case CHECK, PUT -> isCurrent && isPrimary;
            case READ, GET, CAS, DELETE -> true;
            case CREATE -> false;
        };
    }

    @Override
    public String toString() {
        return "(epoch " + (epoch == Operation.NO_EPOCH ? "missing" : String.valueOf(epoch)) + ", primary "
                + (primary.isEmpty() ? "missing" : primary) + ", "
                + (secondary.isEmpty() ? "no secondary" : "secondary " + secondary) + ")";
    }
}

package dev.tidepool.workload.verify;

import dev.tidepool.workload.format.HistoryRow;
import dev.tidepool.workload.format.Op;
import java.util.HashMap;
import java.util.Map;

/** One name, written straight from the table of operations. It uses nothing of the verifier's. */
record Model(long epoch, String primary, String secondary, Map<String, String> keys, long deletedEpoch) {
    /** What "no such volume" and "exists" show. */
    static final Model NOTHING = new Model(-1, "", "", Map.of());

    static final Model INITIAL = new Model(1, "a", "b", Map.of());

    /** The state after a request, and whether it succeeded. */
    record Result(Model state, boolean ok, Model shown) {
        Result(Model state, boolean ok) {
            this(state, ok, state);
        }
    }

    Model(long epoch, String primary, String secondary, Map<String, String> keys) {
        this(epoch, primary, secondary, keys, -1);
    }

    boolean exists() {
        return epoch > 0;
    }

    /** A volume that is created starts {@code rise} above the name's last epoch. */
    Result apply(HistoryRow request, long rise) {
        if (!exists()) {
            return request.op() == Op.CREATE
                    ? new Result(
                            new Model(deletedEpoch + rise, request.server(), request.value(), Map.of(), deletedEpoch),
                            true)
                    : new Result(this, false);
        }
        String server = request.server();
        boolean current = request.epoch() == epoch;
        boolean currentPrimary = current && server.equals(primary);
        return switch (request.op()) {
            case PROMOTE ->
                current && (server.equals(primary) || server.equals(secondary))
                        ? new Result(new Model(epoch + 1, server, "", keys, deletedEpoch), true)
                        : new Result(
                                this,
                                epoch == request.epoch() + 1
                                        && server.equals(primary)
                                        && secondary.isEmpty()
                                        && request.epoch() > deletedEpoch);
            case ATTACH ->
                currentPrimary && !request.value().equals(server)
                        ? new Result(new Model(epoch + 1, server, request.value(), keys, deletedEpoch), true)
                        : new Result(this, false);
            case CREATE -> new Result(this, false, NOTHING);
            case DELETE -> new Result(new Model(-1, "", "", Map.of(), epoch), true, this);
            case READ, GET -> new Result(this, true);
            case CHECK -> new Result(this, currentPrimary);
            case PUT -> writeIf(currentPrimary, request);
            case CAS -> writeIf(valueOf(request.key()).equals(request.expect()), request);
        };
    }

    private Result writeIf(boolean condition, HistoryRow request) {
        if (!condition) {
            return new Result(this, false);
        }
        Map<String, String> changed = new HashMap<>(keys);
        changed.put(request.key(), request.value());
        return new Result(new Model(epoch, primary, secondary, changed, deletedEpoch), true);
    }

    String valueOf(String key) {
        return keys.getOrDefault(key, "");
    }
}

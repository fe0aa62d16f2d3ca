package dev.tidepool.sim.check;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.Transaction;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.wire.Bytes;
import dev.tidepool.workload.format.HistoryRow;
import dev.tidepool.workload.format.Op;
import dev.tidepool.workload.format.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a storage server asks about a volume, in the product's terms and in the verifier's.
 *
 * @param op null for an action that histories have no word for; it touches no key that the others use
 */
public record Question(
        Action action, @Nullable Op op, String server, long epoch, String key, String expect, String value) {
    private static final long NO_EPOCH = dev.tidepool.workload.format.Operation.NO_EPOCH;
    private static final long NS_PER_US = 1_000;
    private static final List<Bytes> TWINS = List.of(Bytes.utf8("left"), Bytes.utf8("right"));

    public static final Question READ = new Question(Transaction.READ, Op.READ, "anyone", NO_EPOCH, "", "", "");
    public static final Question DELETE = unworded(new Action.Delete());

    /** For a caller that goes by name. A cell alone cannot say that there is no such volume. */
    public static final Question DELETE_NAME = new Question(DELETE.action, Op.DELETE, "anyone", NO_EPOCH, "", "", "");
    /** Reads two keys that are only ever written together. */
    public static final Question READ_TWINS = unworded(new Transaction(List.of(), TWINS, List.of()));

    public static Question promote(String server, long epoch) {
        return new Question(new Action.Promote(server, epoch), Op.PROMOTE, server, epoch, "", "", "");
    }

    public static Question attach(String server, long epoch, String secondary) {
        return new Question(new Action.Attach(server, epoch, secondary), Op.ATTACH, server, epoch, "", "", secondary);
    }

    public static Question check(String server, long epoch) {
        return new Question(Transaction.check(server, epoch), Op.CHECK, server, epoch, "", "", "");
    }

    public static Question get(String key) {
        return new Question(Transaction.get(Bytes.utf8(key)), Op.GET, "anyone", NO_EPOCH, key, "", "");
    }

    public static Question put(String server, long epoch, String key, String value) {
        Action action = Transaction.put(server, epoch, Bytes.utf8(key), Bytes.utf8(value));
        return new Question(action, Op.PUT, server, epoch, key, "", value);
    }

    public static Question cas(String key, String expect, String value) {
        Action action = Transaction.cas(Bytes.utf8(key), Bytes.utf8(expect), Bytes.utf8(value));
        return new Question(action, Op.CAS, "anyone", NO_EPOCH, key, expect, value);
    }

    public static Question writeTwins(String value) {
        List<Transaction.Write> writes = TWINS.stream()
                .map(key -> new Transaction.Write(key, Bytes.utf8(value)))
                .toList();
        return unworded(new Transaction(List.of(), TWINS, writes));
    }

    /** Sets a key that no other question reads. */
    static Question writeUnread(String key, String value) {
        return unworded(new Transaction(
                List.of(), List.of(), List.of(new Transaction.Write(Bytes.utf8(key), Bytes.utf8(value)))));
    }

    /** A write that must commit, and then reads of all that a history has words for. */
    public static List<Question> closing(String uniqueValue) {
        var questions = new ArrayList<>(List.of(writeTwins(uniqueValue), READ));
        Traffic.KEYS.forEach(key -> questions.add(get(key)));
        return questions;
    }

    private static Question unworded(Action action) {
        return new Question(action, null, "", NO_EPOCH, "", "", "");
    }

    /** {@code shown} is null if there was no answer, or it had no record. */
    HistoryRow row(String volume, long startNs, long endNs, Outcome outcome, @Nullable VolumeRecord shown, String got) {
        VolumeRecord record = Objects.requireNonNullElse(shown, new VolumeRecord(NO_EPOCH, "", null));
        return new HistoryRow(
                op,
                volume,
                server,
                epoch,
                key,
                expect,
                value,
                startNs / NS_PER_US,
                startNs / NS_PER_US,
                endNs / NS_PER_US,
                outcome,
                record.epoch(),
                record.primary(),
                Objects.requireNonNullElse(record.secondary(), ""),
                got,
                1,
                0,
                0);
    }

    /** No two questions write the same value, so such an action stands for its request. */
    boolean writesKeys() {
        return action instanceof Transaction && !action.readOnly();
    }
}

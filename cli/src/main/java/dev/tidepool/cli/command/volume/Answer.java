package dev.tidepool.cli.command.volume;

import com.fasterxml.jackson.annotation.JsonValue;
import dev.tidepool.cell.Verdict;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.cli.console.Console;
import dev.tidepool.cli.console.Exit;
import dev.tidepool.client.Reply;
import dev.tidepool.csv.Words;
import dev.tidepool.roster.ServerSearch;
import dev.tidepool.wire.Bytes;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A reply as it is printed.
 *
 * @param values of the keys that were read; null for an absent one
 */
public record Answer(
        Ending outcome, @Nullable String reason, @Nullable VolumeRecord record, Map<String, @Nullable String> values) {
    enum Ending {
        OK(Exit.OK),
        REFUSED(Exit.REFUSED),
        NOT_APPLIED(Exit.NOT_APPLIED),
        UNKNOWN(Exit.UNKNOWN);

        private final int exitCode;

        Ending(int exitCode) {
            this.exitCode = exitCode;
        }

        @JsonValue
        @Override
        public String toString() {
            return Words.of(this);
        }
    }

    static Answer of(Reply reply, List<Bytes> reads) {
        if (reply instanceof Reply.NotApplied failed) {
            return new Answer(Ending.NOT_APPLIED, Words.of(failed.reason()), null, Map.of());
        }
        if (reply instanceof Reply.Unknown unknown) {
            return new Answer(Ending.UNKNOWN, Words.of(unknown.reason()), null, Map.of());
        }
        var answered = (Reply.Answered) reply;
        Map<String, @Nullable String> values = new LinkedHashMap<>();
        for (int i = 0; i < answered.values().size(); i++) {
            Bytes value = answered.values().get(i);
            values.put(reads.get(i).toString(), value.isEmpty() ? null : value.toString());
        }
        return reply instanceof Reply.Refused refused
                ? new Answer(
                        Ending.REFUSED,
                        refused.why() == Verdict.REFUSED ? null : Words.of(refused.why()),
                        answered.record(),
                        values)
                : new Answer(Ending.OK, null, answered.record(), values);
    }

    Answer showing(Map<Bytes, Bytes> keys) {
        Map<String, @Nullable String> shown = new LinkedHashMap<>();
        keys.forEach((key, value) -> shown.put(key.toString(), value.toString()));
        return new Answer(outcome, reason, record, shown);
    }

    boolean lacksMajority() {
        return Words.of(Reply.Reason.NO_MAJORITY).equals(reason)
                || Words.of(Reply.Reason.KEY_UNKNOWN).equals(reason);
    }

    /** Returns the exit code. */
    int print(Console console) {
        var text = new StringBuilder(outcome.toString());
        if (reason != null) {
            text.append(" (").append(reason).append(')');
        }
        if (Words.of(Reply.Reason.FULL).equals(reason)) {
            text.append(": a node of this volume has no room for more; `tidepool status` names it");
        }
        if (Words.of(Reply.Reason.NO_SUCH_SERVER).equals(reason)) {
            text.append(": no node in reach knows this storage server; ").append(ServerSearch.ADVICE);
        }
        if (record != null) {
            text.append(": ").append(describe(record));
        }
        values.forEach(
                (key, value) -> text.append('\n').append(key).append(value == null ? " is absent" : " = " + value));
        console.result(text.toString(), this);
        return outcome.exitCode;
    }

    public static String describe(VolumeRecord record) {
        return "epoch " + record.epoch() + ", primary " + record.primary()
                + (record.secondary() == null ? ", no secondary" : ", secondary " + record.secondary());
    }
}

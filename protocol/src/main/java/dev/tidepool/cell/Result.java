package dev.tidepool.cell;

import dev.tidepool.wire.Bytes;
import java.util.List;

/**
 * An action's answer.
 *
 * @param record as it was right after the action
 * @param values those of a transaction's reads, in order; empty for an absent key
 */
public record Result(Verdict verdict, VolumeRecord record, List<Bytes> values) {
    public int valueBytes() {
        int bytes = 0;
        for (int i = values.size(); i-- > 0; ) {
            bytes += 1 + values.get(i).size();
        }
        return bytes;
    }
}

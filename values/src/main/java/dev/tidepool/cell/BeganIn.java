package dev.tidepool.cell;

import dev.tidepool.wire.Bytes;
import dev.tidepool.wire.MalformedException;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import java.util.Map;
import java.util.TreeMap;

/** The key that holds an epoch above those of the name's earlier volumes. The catalog has one too, but can lose it. */
public final class BeganIn {
    public static final Bytes KEY = Bytes.utf8(CellState.SYSTEM_PREFIX + "began");

    /** What it can add to a volume's keys. */
    public static final int MAX_BYTES = 17;

    private BeganIn() {}

    /** 0 if the key is absent, or holds something else. */
    public static long epochIn(Keys keys) {
        Bytes value = keys.get(KEY);
        try {
            return value.isEmpty() ? 0 : value.reader().whole(WireReader::varint);
        } catch (MalformedException e) {
            return 0;
        }
    }

    /** Leaves the keys as they are if no volume can have come before that epoch, or the key does not fit. */
    public static Keys raised(Keys keys, long epoch) {
        if (epoch <= Math.max(1, epochIn(keys))) {
            return keys;
        }
        Bytes value = Bytes.wrap(new WireWriter().varint(epoch).toArray());
        Keys raised = keys.with(new TreeMap<>(Map.of(KEY, value)));
        return raised.sizeBytes() <= CellState.MAX_VOLUME_KEY_BYTES ? raised : keys;
    }
}

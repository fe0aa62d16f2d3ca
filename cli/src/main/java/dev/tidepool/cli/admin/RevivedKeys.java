package dev.tidepool.cli.admin;

import dev.tidepool.cell.BeganIn;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.GuardedKeys;
import dev.tidepool.cell.Keys;
import dev.tidepool.cell.LastServed;
import dev.tidepool.cell.RestoredFrom;
import dev.tidepool.wire.Bytes;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.TreeMap;

/** The three keys that change when a volume comes back. Its owner's keys never give way to them. */
public final class RevivedKeys {
    private static final Bytes FIRST_EPOCH = Bytes.utf8("first-epoch");

    private RevivedKeys() {}

    /** It is 0 if the keys have none, and -1 if they hold something else in its place. */
    public static long firstEpochIn(Keys keys) {
        LastServed served = LastServed.parse(keys.get(LastServed.KEY));
        if (served != null) {
            return served.firstEpoch();
        }
        String text = new String(keys.get(FIRST_EPOCH).toArray(), StandardCharsets.UTF_8);
        return text.isEmpty() ? 0 : text.matches("[1-8]?\\d{1,18}") ? Long.parseLong(text) : -1;
    }

    /** {@code firstEpoch} is that of the chosen copy, or 0 to go by the saved keys. */
    static Keys of(Keys saved, long firstEpoch, RestoredFrom mark) {
        // What was last served before the loss could overrule the choice of a copy. Other values are the owner's.
        boolean supervised = LastServed.parse(saved.get(LastServed.KEY)) != null;
        boolean marks = !hidesMark(saved);
        long first = firstEpoch != 0 ? firstEpoch : firstEpochIn(saved);
        // It keeps its room, as nothing else could show later who has missed writes.
        Keys keys = supervised
                ? put(saved, LastServed.KEY, LastServed.unserved(first).value())
                : saved;
        keys = marks ? put(keys, RestoredFrom.KEY, Bytes.EMPTY) : keys;
        keys = first > 0 ? put(keys, FIRST_EPOCH, Bytes.utf8(Long.toString(first))) : keys;
        if (supervised
                && keys.sizeBytes() + Keys.sizeOf(RestoredFrom.KEY, mark.value()) > CellState.MAX_VOLUME_KEY_BYTES) {
            keys = put(keys, GuardedKeys.LAST_CONNECTION, Bytes.EMPTY); // Without the mark, the volume is not served.
        }
        return marks ? put(keys, RestoredFrom.KEY, mark.value()) : keys;
    }

    /** Keys that leave no room for the mark are a mark themselves, as no creation comes with them. */
    public static boolean areFullCopyOf(Keys saved, Keys living) {
        return (living.sizeBytes() > CellState.MAX_VOLUME_KEY_BYTES - RestoredFrom.MAX_BYTES || hidesMark(living))
                && owners(saved).equals(owners(living));
    }

    private static boolean hidesMark(Keys keys) {
        Bytes value = keys.get(RestoredFrom.KEY);
        return !value.isEmpty() && RestoredFrom.parse(value) == null;
    }

    private static Keys owners(Keys keys) {
        return keys.with(new TreeMap<>(Map.of(
                FIRST_EPOCH,
                Bytes.EMPTY,
                LastServed.KEY,
                Bytes.EMPTY,
                RestoredFrom.KEY,
                Bytes.EMPTY,
                BeganIn.KEY,
                Bytes.EMPTY,
                GuardedKeys.LAST_CONNECTION,
                Bytes.EMPTY)));
    }

    /** Leaves the keys as they are if the pair does not fit. */
    private static Keys put(Keys keys, Bytes key, Bytes value) {
        Keys changed = keys.with(new TreeMap<>(Map.of(key, value)));
        return value.isEmpty() || changed.sizeBytes() <= CellState.MAX_VOLUME_KEY_BYTES ? changed : keys;
    }
}

package dev.tidepool.creation;

import dev.tidepool.cell.BeganIn;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.GuardedKeys;
import dev.tidepool.cell.Keys;
import dev.tidepool.cell.Transaction;
import dev.tidepool.topology.Names;
import dev.tidepool.wire.Bytes;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A volume to create.
 *
 * @param leastEpoch its first epoch, unless that is less than two above the last of an earlier volume of this name.
 *     A new volume may ask for at most 2^52
 * @param keys those that it has from its first moment, unless its heritage brings some
 */
public record NewVolume(
        String name, String primary, @Nullable String secondary, long leastEpoch, Heritage heritage, Keys keys) {
    /** It leaves room for the key in which a volume notes its first epoch. */
    private static final int MAX_KEY_BYTES = CellState.MAX_VOLUME_KEY_BYTES - BeganIn.MAX_BYTES;

    /** A shard's later volumes begin above a deleted one, and a JSON number may be rounded from 2^53 on. */
    public static final long MAX_FIRST_EPOCH = 1L << 52;

    /** A volume comes back whatever epoch it had. This leaves room for all that it could ever go through. */
    private static final long MAX_REVIVED_EPOCH = 1L << 62;

    public NewVolume {
        if (name == null || primary == null || heritage == null || keys == null) {
            throw new IllegalArgumentException("only the secondary of a new volume may be null");
        }
        checked(keys);
    }

    /** Throws {@link IllegalArgumentException} if they do not fit a new volume, or one is Tidepool's own. */
    public static Keys checked(Keys keys) {
        if (keys.sizeBytes() > MAX_KEY_BYTES) {
            throw new IllegalArgumentException("a new volume's keys and values may take " + MAX_KEY_BYTES
                    + " bytes, and these take " + keys.sizeBytes());
        }
        keys.forEach((key, value) -> {
            GuardedKeys.check(new Transaction.Write(key, value));
            if (key.equals(GuardedKeys.FIRST_EPOCH) || key.equals(GuardedKeys.LAST_CONNECTION)) {
                throw new IllegalArgumentException("only a volume's primary writes first-epoch and last-connection");
            }
        });
        return keys;
    }

    public NewVolume(String name, String primary, @Nullable String secondary, long leastEpoch, Heritage heritage) {
        this(name, primary, secondary, leastEpoch, heritage, Keys.NONE);
    }

    public NewVolume(String name, String primary, @Nullable String secondary, long leastEpoch) {
        this(name, primary, secondary, leastEpoch, Heritage.NONE);
    }

    public NewVolume(String name, String primary, @Nullable String secondary) {
        this(name, primary, secondary, 1);
    }

    /** The same with these keys too. All must pass {@link #checked}. */
    public NewVolume withKeys(Map<Bytes, Bytes> more) {
        return new NewVolume(name, primary, secondary, leastEpoch, heritage, keys.with(new TreeMap<>(more)));
    }

    /** Why no roster would let a caller create it, or null. */
    public @Nullable String flaw() {
        try {
            Names.check("volume", name);
            servers().forEach(server -> Names.check("server", server));
        } catch (IllegalArgumentException e) {
            return e.getMessage();
        }
        if (primary.equals(secondary)) {
            return "the primary and the secondary are both " + primary;
        }
        long most = heritage.equals(Heritage.NONE) ? MAX_FIRST_EPOCH : MAX_REVIVED_EPOCH;
        return leastEpoch < 1 || leastEpoch > most ? "the first epoch must be from 1 to " + most : null;
    }

    Keys firstKeys() {
        return heritage.keys().equals(Keys.NONE) ? keys : heritage.keys();
    }

    public List<String> servers() {
        return secondary == null ? List.of(primary) : List.of(primary, secondary);
    }
}

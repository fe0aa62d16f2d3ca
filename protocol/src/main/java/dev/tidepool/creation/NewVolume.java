package dev.tidepool.creation;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A volume to create.
 *
 * @param leastEpoch its first epoch, unless that is less than two above the last of an earlier volume of this name.
 *     A new volume may ask for at most 2^52
 */
public record NewVolume(
        String name, String primary, @Nullable String secondary, long leastEpoch, Heritage heritage) {
    public NewVolume {
        if (name == null || primary == null || heritage == null) {
            throw new IllegalArgumentException("only the secondary of a new volume may be null");
        }
    }

    public NewVolume(String name, String primary, @Nullable String secondary, long leastEpoch) {
        this(name, primary, secondary, leastEpoch, Heritage.NONE);
    }

    public NewVolume(String name, String primary, @Nullable String secondary) {
        this(name, primary, secondary, 1);
    }

    public List<String> servers() {
        return secondary == null ? List.of(primary) : List.of(primary, secondary);
    }
}

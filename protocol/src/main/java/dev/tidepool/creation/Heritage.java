package dev.tidepool.creation;

import dev.tidepool.cell.Amend;
import dev.tidepool.cell.Keys;

/**
 * What a restored or recovered volume takes over.
 *
 * @param horizon a keyed request first tried before this, in microseconds since 1970, ends as unknown
 * @param replaces a sealed cell that may be stripped of the name, or 0
 * @param source the cell that its contents come from. A replacement keeps that cell's identity
 */
public record Heritage(Keys keys, long horizon, long replaces, long source) {
    public static final Heritage NONE = restored(Keys.NONE, 0);

    /** In one call of {@code Creator.createAll}, since each may take two amendments, and the shard's era one. */
    public static final int MAX_REPLACEMENTS = (Amend.MAX_AMENDMENTS - 1) / 2;

    /** Of a volume that is made only if its name is free. */
    public static Heritage restored(Keys keys, long horizon) {
        return new Heritage(keys, horizon, 0, 0);
    }
}

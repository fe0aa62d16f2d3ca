package dev.tidepool.creation;

import dev.tidepool.cell.Amend;
import dev.tidepool.cell.Keys;

/**
 * What a restored or recovered volume takes over.
 *
 * @param horizon a keyed request first tried before this, in microseconds since 1970, ends as unknown
 * @param replaces a sealed cell that may be stripped of the name, or 0
 */
public record Heritage(Keys keys, long horizon, long replaces) {
    public static final Heritage NONE = new Heritage(Keys.NONE, 0, 0);

    /** In one call of {@link Creator#createAll}, since each takes two amendments. */
    public static final int MAX_REPLACEMENTS = Amend.MAX_AMENDMENTS / 2;
}

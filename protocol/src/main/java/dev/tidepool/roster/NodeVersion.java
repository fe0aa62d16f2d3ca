package dev.tidepool.roster;

import org.jspecify.annotations.Nullable;

/**
 * The program that a node runs.
 *
 * @param protocol the highest {@link Protocol} level that it has
 */
public record NodeVersion(String release, int protocol) {
    public static final NodeVersion OWN = new NodeVersion("0.9.0", Protocol.LATEST);

    /** The roster setting that holds a node's version is named by this and the node's id. */
    static final String SETTING_PREFIX = "version.";

    public boolean hasLatest() {
        return protocol >= Protocol.LATEST;
    }

    /** Undoes {@link #toString}. Null for any other text. */
    public static @Nullable NodeVersion parse(@Nullable String text) {
        if (OWN.toString().equals(text)) {
            return OWN; // Thousands of nodes share it.
        }
        if (text == null || !text.matches("[0-9]{1,9} .+")) {
            return null;
        }
        int space = text.indexOf(' ');
        return new NodeVersion(text.substring(space + 1), Integer.parseInt(text.substring(0, space)));
    }

    /** The form that is gossiped and stored. */
    @Override
    public String toString() {
        return protocol + " " + release;
    }
}

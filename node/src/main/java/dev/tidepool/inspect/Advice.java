package dev.tidepool.inspect;

import org.jspecify.annotations.Nullable;

/**
 * One thing that an operator should know, and what to do about it. The terminal and the page show the same words.
 *
 * @param command for a shell; the text ends by introducing it
 */
public record Advice(
        Level level, String title, String text, @Nullable String command) {
    /** The most pressing first. */
    public enum Level {
        /** Volumes stall, or data is at risk. */
        URGENT,
        WARNING
    }

    static Advice urgent(String title, String text) {
        return new Advice(Level.URGENT, title, text, null);
    }

    static Advice warning(String title, String text) {
        return new Advice(Level.WARNING, title, text, null);
    }

    Advice run(String shellLine) {
        return new Advice(level, title, text, shellLine);
    }
}

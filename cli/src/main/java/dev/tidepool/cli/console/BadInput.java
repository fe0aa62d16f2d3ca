package dev.tidepool.cli.console;

import dev.tidepool.csv.BadInputException;
import java.util.function.Supplier;

/** The libraries refuse a bad argument with {@link IllegalArgumentException}; where it is the user's, they are told. */
public final class BadInput {
    private BadInput() {}

    public static <T> T guard(Supplier<T> usesInput) {
        try {
            return usesInput.get();
        } catch (IllegalArgumentException e) {
            throw new BadInputException(String.valueOf(e.getMessage()), e);
        }
    }
}

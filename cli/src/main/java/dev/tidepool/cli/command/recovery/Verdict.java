package dev.tidepool.cli.command.recovery;

import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.cli.admin.Copies;
import java.util.Locale;

/**
 * What becomes of one name. The text, the JSON, the plan and the exit code all come from it.
 *
 * @param last the newest record that any source has as granted, with epoch 0 if there is none
 * @param copies who gets the volume if its name is free
 * @param reason what the operator must know, or empty
 */
record Verdict(Kind kind, VolumeRecord last, Copies copies, String reason) {
    enum Kind {
        PROVEN,
        OPERATORS_WORD,
        ALREADY_BACK,
        /** It was deleted, and a later volume has its name. */
        SUPERSEDED,
        DELETED,
        LEFT_OUT,
        OPEN,
        CONFLICT;

        boolean revives() {
            return this == PROVEN || this == OPERATORS_WORD;
        }

        boolean isUndone() {
            return this == OPEN || this == CONFLICT;
        }

        String label() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    Verdict as(Kind other, String why) {
        return new Verdict(other, last, other.isUndone() ? copies.doubted(why) : copies, why);
    }
}

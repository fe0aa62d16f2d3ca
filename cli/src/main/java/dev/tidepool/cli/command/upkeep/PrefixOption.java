package dev.tidepool.cli.command.upkeep;

import dev.tidepool.cli.console.BadInput;
import dev.tidepool.csv.BadInputException;
import dev.tidepool.topology.Names;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** What a credential or a token may reach. */
final class PrefixOption {
    @Option(
            names = "--prefix",
            paramLabel = "TEXT",
            description =
                    "A reader or provisioner needs it, and reaches only volumes whose names begin so, such as acme/. With '' it reaches all.")
    private @Nullable String prefix;

    /** Nobody gets at every volume because an option was forgotten. */
    String chosenFor(String role, boolean takesOne) {
        if (takesOne && prefix == null) {
            throw new BadInputException(
                    "a " + role + " needs --prefix, such as acme/; give --prefix '' if it may reach every volume");
        }
        if (prefix == null || prefix.isEmpty()) {
            return "";
        }
        if (!takesOne) {
            throw new BadInputException("only a reader or a provisioner can have a prefix");
        }
        String given = prefix;
        return BadInput.guard(() -> Names.check("volume", given));
    }
}

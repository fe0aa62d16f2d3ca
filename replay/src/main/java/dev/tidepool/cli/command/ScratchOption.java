package dev.tidepool.cli.command;

import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The {@code --scratch} option. */
final class ScratchOption {
    @Option(
            names = "--scratch",
            paramLabel = "DIR",
            defaultValue = "${env:TMPDIR:-${sys:java.io.tmpdir}}",
            description = "Where the nodes keep their data until the end. Default: ${DEFAULT-VALUE}.")
    private Path folder = Path.of("");

    Path folder() {
        return folder;
    }
}

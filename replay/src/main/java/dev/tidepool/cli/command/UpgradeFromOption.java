package dev.tidepool.cli.command;

import dev.tidepool.cli.local.EarlierRelease;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The {@code --upgrade-from} option. */
final class UpgradeFromOption {
    @Option(
            names = "--upgrade-from",
            paramLabel = "CHECKOUT",
            description = "Create the volumes on the earlier release in this folder, and upgrade before playing.")
    private @Nullable Path checkout;

    @Nullable
    EarlierRelease release() throws IOException, InterruptedException {
        return checkout == null ? null : EarlierRelease.in(checkout);
    }
}

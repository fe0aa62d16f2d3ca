package dev.tidepool.cli.command;

import dev.tidepool.cli.console.BadInput;
import dev.tidepool.csv.BadInputException;
import dev.tidepool.server.gateway.Gateway;
import dev.tidepool.transport.AddressBook;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.File;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How a node serves HTTP and gRPC. */
final class ApiOptions {
    @Option(names = "--no-api", description = "Serve no HTTP or gRPC, and so no metrics or status page.")
    private boolean off;

    @Option(
            names = "--api-bind",
            paramLabel = "HOST:PORT",
            description = "Where it serves HTTP and gRPC, over TCP. Default: where it listens over UDP.")
    private @Nullable String bind;

    @Option(
            names = "--api-security",
            paramLabel = "MODE",
            defaultValue = "${env:TIDEPOOL_API_SECURITY:-AUTO}",
            description =
                    "When to use TLS. AUTO: always, but on loopback it also answers probes without. STRICT: always. "
                            + "PROXIED: never, as that is a proxy's job. Only PROXIED takes a token without TLS. "
                            + "Default: $TIDEPOOL_API_SECURITY, or AUTO.")
    private Gateway.Security security = Gateway.Security.AUTO;

    @Option(
            names = "--tls-cert",
            paramLabel = "FILE",
            description = "Its certificate chain, as PEM. Default: one from the cluster's own authority.")
    private @Nullable File certificate;

    @Option(names = "--tls-key", paramLabel = "FILE", description = "That certificate's key, as unencrypted PEM.")
    private @Nullable File key;

    boolean isOff() {
        return off;
    }

    /** Checks the options. */
    Gateway.Config config(Path clusterFile, String address, String listenOn) {
        if ((certificate == null) != (key == null)) {
            throw new BadInputException("--tls-cert and --tls-key go together");
        }
        return BadInput.guard(() -> new Gateway.Config(
                clusterFile,
                AddressBook.resolve(Objects.requireNonNullElse(bind, listenOn)),
                AddressBook.parse(address).getHostString(),
                security,
                certificate == null ? null : SslContextBuilder.forServer(certificate, key)));
    }
}
